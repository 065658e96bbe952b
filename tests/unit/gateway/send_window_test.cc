#include <gtest/gtest.h>

#include <array>

#include "gateway/send_window.h"
#include "protocol/write_grant.h"
#include "runtime/task_scope.h"
#include "support/manual_runtime.h"

namespace zonestore {
namespace {

// A sender with an endless backlog, and an owner that serves 2,000 requests per second in arrival order.
class SendWindowTest : public testing::Test {
 protected:
  SendWindowTest() { window_.set_limit_bytes(20 * kCost); }

  void start_requests(uint64_t credential_hash, int count) {
    for (; count > 0; --count) scope_.spawn(send_requests(credential_hash));
  }

  Task<> send_requests(uint64_t credential_hash) {
    while (true) {
      SendWindow::Slot slot(window_, credential_hash, kCost, runtime_.get_time(), /*waits_at_owner=*/false);
      if (!slot.is_admitted()) co_await slot.served.wait();
      const TimePoint send_time = runtime_.get_time();
      idle_time_ = std::max(idle_time_, send_time) + 500us;
      co_await runtime_.sleep_until(idle_time_ + 2ms);
      max_latency_ = std::max(max_latency_, runtime_.get_time() - send_time);
      ++served_counts_.at(credential_hash);
    }
  }

  static constexpr uint64_t kCost = get_request_cost(/*payload_bytes=*/0);

  ManualRuntime runtime_;
  SendWindow window_;
  TimePoint idle_time_;
  Duration max_latency_{};
  std::array<double, 2> served_counts_{};
  TaskScope scope_;
};

TEST_F(SendWindowTest, KeepsTheBacklogAtTheSender) {
  start_requests(/*credential_hash=*/0, /*count=*/1000);
  runtime_.run_for(1s);
  EXPECT_NEAR(served_counts_[0], 2000, 20);
  EXPECT_LE(max_latency_, 12ms);
}

TEST_F(SendWindowTest, ServesCredentialsEquallyWhateverTheirBacklogs) {
  start_requests(/*credential_hash=*/0, /*count=*/1000);
  start_requests(/*credential_hash=*/1, /*count=*/50);
  runtime_.run_for(1s);
  EXPECT_NEAR(served_counts_[0], 1000, 20);
  EXPECT_NEAR(served_counts_[1], 1000, 20);
}

}  // namespace
}  // namespace zonestore
