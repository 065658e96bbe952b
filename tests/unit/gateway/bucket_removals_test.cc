#include "gateway/bucket_removals.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace zonestore {
namespace {

TEST(BucketRemovalsTest, DistinguishesNamesThatShareAKey) {
  BucketRemovals written("");
  written.add_removal("first", 2000);
  written.add_removal("second", 1000);
  const BucketRemovals removals(written.format_value());
  EXPECT_EQ(removals.find_time_ms("second"), 1000);
  EXPECT_EQ(removals.find_time_ms("third"), 0);
  EXPECT_EQ(removals.find_latest_time_ms(), 2000);
}

TEST(BucketRemovalsTest, BoundedValueNeverReportsARemovalTooEarly) {
  constexpr int kNameCount = 200;
  std::string value;
  for (int number = 1; number <= kNameCount; ++number) {
    BucketRemovals removals(value);
    removals.add_removal(std::to_string(number), number);
    value = removals.format_value();
  }
  EXPECT_EQ(std::ranges::count(value, '\n'), BucketRemovals::kMaxRemovalCount);
  for (int number = 1; number <= kNameCount; ++number)
    EXPECT_GE(BucketRemovals(value).find_time_ms(std::to_string(number)), number);
}

}  // namespace
}  // namespace zonestore
