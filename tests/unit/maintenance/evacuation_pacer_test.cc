#include "maintenance/evacuation_pacer.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

class EvacuationPacerTest : public testing::Test {
 protected:
  void record_starts(int count, Duration interval, double gained_zone_count = 1) {
    for (; count > 0; --count) pacer_.record_start(now_ += interval, gained_zone_count);
  }
  double get_offset_after(Duration delay) const { return pacer_.get_pressure_offset(now_ + delay); }

 private:
  EvacuationPacer pacer_;
  TimePoint now_;
};

TEST_F(EvacuationPacerTest, EarlyStartNeedsMorePressureAndLateStartLess) {
  EXPECT_EQ(get_offset_after(1h), 0);
  record_starts(200, 1s);
  EXPECT_GT(get_offset_after(500ms), 0.2);
  EXPECT_NEAR(get_offset_after(1s), 0, 0.01);
  EXPECT_LT(get_offset_after(2s), -0.2);
}

TEST_F(EvacuationPacerTest, IntervalIsProportionalToTheLastGain) {
  record_starts(200, 1s);
  record_starts(1, 1s, /*gained_zone_count=*/3);
  EXPECT_NEAR(get_offset_after(3s), 0, 0.01);
}

TEST_F(EvacuationPacerTest, RateRecoversSoonAfterAnIdleDay) {
  record_starts(200, 1s);
  record_starts(1, 24h);
  record_starts(15, 1s);
  EXPECT_LT(get_offset_after(1s), 0.05);
}

}  // namespace
}  // namespace zonestore
