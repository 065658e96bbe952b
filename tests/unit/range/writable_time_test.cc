#include "range/writable_time.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

constexpr int64_t kRetainedMs = 1'000'000;

TEST(WritableTimeTest, CutoffSkipsOutages) {
  WritableTime time;
  time.add_interval(1000, 2000, kRetainedMs);
  time.add_interval(2000, 3000, kRetainedMs);
  time.add_interval(9000, 9500, kRetainedMs);
  EXPECT_EQ(time.find_cutoff_ms(400), 9100);
  EXPECT_EQ(time.find_cutoff_ms(2000), 1500);
  EXPECT_EQ(time.find_cutoff_ms(2501), std::nullopt);
}

TEST(WritableTimeTest, RefusalsAreStoredUntilTheCutoffPassesThem) {
  WritableTime time;
  time.add_interval(1000, 2000, kRetainedMs);
  time.record_refusal("trip", 1500, /*is_storable=*/true);
  WritableTime loaded;
  loaded.load_message(time.to_message());
  EXPECT_EQ(loaded.get_refusal_time_ms("trip"), 1500);
  EXPECT_EQ(loaded.get_refusal_time_ms("other"), 0);
  loaded.add_interval(2000, 1500 + kRetainedMs, kRetainedMs);
  EXPECT_EQ(loaded.get_refusal_time_ms("trip"), 0);
}

TEST(WritableTimeTest, RefusalThatCannotBeKeptDiscardsTheTime) {
  WritableTime time;
  time.add_interval(1000, 2000, kRetainedMs);
  time.record_refusal("trip", 1500, /*is_storable=*/false);
  EXPECT_EQ(time.to_message().ByteSizeLong(), 0);
  for (int index = 0; index < 1024; ++index) time.record_refusal(std::to_string(index), 2000, /*is_storable=*/true);
  EXPECT_EQ(time.find_cutoff_ms(1), std::nullopt);
}

TEST(WritableTimeTest, MergedRangesKeepOnlyTheirCommonTime) {
  WritableTime left;
  WritableTime right;
  left.add_interval(1000, 5000, kRetainedMs);
  right.add_interval(0, 2000, kRetainedMs);
  right.add_interval(4000, 6000, kRetainedMs);
  WritableTime merged;
  merged.load_message(left.to_message());
  merged.load_message(right.to_message());
  EXPECT_EQ(merged.find_cutoff_ms(2000), 1000);
  EXPECT_EQ(merged.find_cutoff_ms(2001), std::nullopt);
}

TEST(WritableTimeTest, FrequentOutagesNeitherGrowTheStateNorAdvanceTheCutoff) {
  constexpr int64_t kDurationMs = 100'000;
  WritableTime time;
  for (int64_t end_ms = 1000; end_ms <= 2'000'000; end_ms += 1000) {
    time.add_interval(end_ms - 500, end_ms, kDurationMs);
    ASSERT_LE(time.to_message().start_ms_size(), 64);
    if (end_ms < 4 * kDurationMs) continue;
    const int64_t cutoff_ms = time.find_cutoff_ms(kDurationMs).value_or(-1);
    ASSERT_LE(cutoff_ms, end_ms - (2 * kDurationMs) + 500);
    ASSERT_GE(cutoff_ms, end_ms - (4 * kDurationMs));
  }
}

}  // namespace
}  // namespace zonestore
