#include "bench/content.h"

#include <gtest/gtest.h>

#include "base/crc.h"

namespace zonestore::bench {
namespace {

class ContentTest : public testing::TestWithParam<uint64_t> {
 protected:
  const ContentPool pool_{1000, 5000};
  const Content content_{.id = 7, .block_bytes = GetParam()};
};

INSTANTIATE_TEST_SUITE_P(BlockSizes, ContentTest, testing::Values(16, 17, 1000, 5000));

TEST_P(ContentTest, ReportsCrcOfPayload) {
  for (const uint64_t block_count : {1, 3}) {
    const Payload payload = pool_.make_payload(content_, 2, block_count);
    EXPECT_EQ(payload.bytes.size(), block_count * GetParam());
    EXPECT_EQ(payload.crc32c, compute_crc32c(payload.bytes));
  }
}

TEST_P(ContentTest, AcceptsEveryRange) {
  const std::string bytes = pool_.make_payload(content_, 0, 3).bytes.to_string();
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    ASSERT_TRUE(pool_.verify_bytes(content_, offset, bytes.substr(offset, 37))) << offset;
  }
}

TEST_P(ContentTest, RejectsEveryChangedByte) {
  std::string bytes = pool_.make_payload(content_, 0, 2).bytes.to_string();
  for (char& byte : bytes) {
    byte ^= 1;
    ASSERT_FALSE(pool_.verify_bytes(content_, 0, bytes));
    byte ^= 1;
  }
}

TEST_P(ContentTest, RejectsBlockOfAnotherOffsetOrObject) {
  const std::string block = pool_.make_payload(content_, 0).bytes.to_string();
  EXPECT_FALSE(pool_.verify_bytes(content_, GetParam(), block));
  EXPECT_FALSE(pool_.verify_bytes({.id = 8, .block_bytes = GetParam()}, 0, block));
}

TEST_P(ContentTest, IdentifiesOnlyWholeObjects) {
  const std::string block = pool_.make_payload(content_, 0).bytes.to_string();
  EXPECT_EQ(pool_.identify_content(block), content_.id);
  EXPECT_EQ(pool_.identify_content(block + block), std::nullopt);
  EXPECT_EQ(pool_.identify_content("short"), std::nullopt);
}

}  // namespace
}  // namespace zonestore::bench
