#include "s3/handlers/conditions.h"

#include <gtest/gtest.h>

#include <string>

#include "s3/timestamp.h"

namespace zonestore {
namespace {

// The object has no `shares_modified_second`, like every object of version 0.2.0.
struct DateConditionTest : testing::Test {
  DateConditionTest() { object.set_modified_ms(120'900); }

  Result<bool> evaluate_conditions(const ReadConditions& conditions, int64_t finalization_time_ms) const {
    return evaluate_read_conditions(conditions, {}, object, {kMaxClusterVersion, finalization_time_ms});
  }

  pb::ObjectInfo object;
  const std::string date = format_http_time(120);
};

TEST_F(DateConditionTest, DateFromBeforeTheUpgradeValidatesNoCachedCopy) {
  EXPECT_EQ(evaluate_conditions({.if_modified_since = date}, /*finalization_time_ms=*/200'000).value(), true);
  EXPECT_FALSE(matches_if_range(date, {}, object, {kMaxClusterVersion, 200'000}));
}

TEST_F(DateConditionTest, ObjectFromBeforeTheUpgradeIsUnmodifiedForOtherConditions) {
  const std::string later_date = format_http_time(121);
  EXPECT_EQ(evaluate_conditions({.if_modified_since = later_date}, /*finalization_time_ms=*/200'000).value(), false);
  EXPECT_TRUE(evaluate_conditions({.if_unmodified_since = date}, /*finalization_time_ms=*/200'000).has_value());
}

TEST_F(DateConditionTest, DateFromAfterTheUpgradeValidatesACachedCopy) {
  for (const int64_t finalization_time_ms : {0, 100'000}) {
    EXPECT_EQ(evaluate_conditions({.if_modified_since = date}, finalization_time_ms).value(), false);
    EXPECT_TRUE(matches_if_range(date, {}, object, {kMaxClusterVersion, finalization_time_ms}));
  }
}

}  // namespace
}  // namespace zonestore
