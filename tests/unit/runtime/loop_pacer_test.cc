#include "runtime/loop_pacer.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

class LoopPacerTest : public testing::Test {
 protected:
  // Returns the period after a second in which the thread ran once per millisecond.
  Duration measure_period(Duration run_time, Duration wait_time) {
    for (int count = 0; count < 1000; ++count) {
      now += 1ms;
      statistics = {statistics.run_time + run_time, statistics.wait_time + wait_time, statistics.run_count + 1};
      if (pacer.needs_sample(now)) pacer.add_sample(now, statistics);
    }
    return pacer.get_period();
  }

  TimePoint now = TimePoint(1h);
  SchedulerStatistics statistics;
  LoopPacer pacer;
};

TEST_F(LoopPacerTest, PeriodFollowsTheWaitForAProcessor) {
  const Duration short_period = measure_period(500us, 70us);
  EXPECT_GT(short_period, 0us);
  const Duration long_period = measure_period(500us, 400us);
  EXPECT_GT(long_period, short_period);
  EXPECT_LT(long_period, 2ms);
  EXPECT_EQ(measure_period(900us, 10us), 0us);
}

TEST_F(LoopPacerTest, DoesNotPaceAMostlyIdleLoopOnABusyMachine) { EXPECT_EQ(measure_period(100us, 800us), 0us); }

}  // namespace
}  // namespace zonestore
