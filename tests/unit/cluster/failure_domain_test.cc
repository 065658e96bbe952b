#include "cluster/failure_domain.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

TEST(FailureDomainNameTest, IgnoresCaseWhiteSpaceAndComposition) {
  for (const char* name : {"Zürich-1", "ZÜRICH-1\t", "zu\u0308rich -1", "\ufeffzürich\u00a0-\u200b1\u2028"})
    EXPECT_EQ(normalize_failure_domain(name), "zürich-1") << name;
}

TEST(FailureDomainNameTest, KeepsOtherDifferences) {
  for (const char* name : {"", "zurich-1", "zürich_1", "機架1", "rack\xff"})
    EXPECT_EQ(normalize_failure_domain(name), name);
}

}  // namespace
}  // namespace zonestore
