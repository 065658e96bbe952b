#include "maintenance/conversion_pool.h"

#include <gmock/gmock.h>

namespace zonestore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr CodingPolicy kPolicy{.data_count = 3, .parity_count = 2};

// Odd ids are young, and even ones old. A lower id has older data.
ConversionPool make_pool(SegmentId segment_count) {
  ConversionPool pool;
  for (SegmentId id = 1; id <= segment_count; ++id) {
    pool.add_segment({.segment_id = id,
                      .age_class = id % 2 == 0 ? AgeClass::kOld : AgeClass::kYoung,
                      .data_time_ms = static_cast<int64_t>(id),
                      .zone_count = 1,
                      .record_count = 60},
                     kPolicy);
  }
  return pool;
}

TEST(ConversionPoolTest, GroupsTheOldestSegmentsOfOneAgeClass) {
  ConversionPool pool = make_pool(9);
  EXPECT_THAT(pool.find_group(kPolicy, [](SegmentId) { return 1; }), ElementsAre(1, 3, 5));
  EXPECT_THAT(pool.find_group(kPolicy, [](SegmentId) { return 0.8; }), ElementsAre(1, 3, 5, 7));
  EXPECT_THAT(pool.find_group(kPolicy, [](SegmentId id) { return id == 1 ? 0 : 1; }), ElementsAre(2, 4, 6));
  EXPECT_THAT(pool.find_group(kPolicy, [](SegmentId id) { return id > 5 ? 1 : 0; }), IsEmpty());
}

TEST(ConversionPoolTest, OnlyWholeOutputsFreeZones) {
  EXPECT_EQ(make_pool(4).count_freed_zones(kPolicy), 0);
  EXPECT_EQ(make_pool(5).count_freed_zones(kPolicy), 9 - 5);
}

}  // namespace
}  // namespace zonestore
