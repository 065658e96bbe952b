#include "maintenance/window_sizer.h"

#include <gtest/gtest.h>

#include "runtime/task_scope.h"
#include "support/manual_runtime.h"

namespace zonestore {
namespace {

// The window is always full, and the drives commit 2,000 writes per second in arrival order.
class WindowSizerTest : public testing::Test {
 protected:
  static constexpr uint64_t kCost = get_request_cost(64 << 10);

  void fill_window() {
    while (admitted_bytes_ + kCost <= sizer_.get_window_bytes()) {
      admitted_bytes_ += kCost;
      scope_.spawn(commit_write());
    }
  }

  Task<> commit_write() {
    const TimePoint send_time = runtime_.get_time();
    idle_time_ = std::max(idle_time_, send_time) + 500us;
    co_await runtime_.sleep_until(idle_time_ + base_latency_);
    const TimePoint now = runtime_.get_time();
    max_latency_ = std::max(max_latency_, now - send_time);
    ++served_count_;
    sizer_.record_response(now, kCost, now - send_time);
    admitted_bytes_ -= kCost;
    fill_window();
  }

  void measure_one_second() {
    fill_window();
    runtime_.run_for(2s);
    served_count_ = 0;
    max_latency_ = {};
    runtime_.run_for(1s);
  }

  ManualRuntime runtime_;
  WindowSizer sizer_;
  uint64_t admitted_bytes_ = 0;
  TimePoint idle_time_;
  Duration base_latency_ = 2ms;
  Duration max_latency_{};
  double served_count_ = 0;
  TaskScope scope_;
};

TEST_F(WindowSizerTest, KeepsTheDrivesQueueShortAtTheirFullRate) {
  measure_one_second();
  EXPECT_NEAR(served_count_, 2000, 20);
  EXPECT_LT(max_latency_, 35ms);  // kMaxWindowBytes would take 192 ms.
  EXPECT_TRUE(sizer_.is_congested(runtime_.get_time()));
}

TEST_F(WindowSizerTest, ReachesTheFullRateOfDistantDrives) {
  base_latency_ = 60ms;
  measure_one_second();
  EXPECT_NEAR(served_count_, 2000, 20);
}

}  // namespace
}  // namespace zonestore
