#include <gtest/gtest.h>

#include <deque>

#include "gateway/credit_queue.h"
#include "runtime/task_scope.h"
#include "support/manual_runtime.h"

namespace zonestore {
namespace {

constexpr uint64_t kCost = get_request_cost(64 << 10);

// Senders with endless backlogs, and an owner that serves 2,000 requests per second in arrival order.
class CreditTest : public testing::Test {
 protected:
  void start_requests(size_t sender_index, uint64_t credential_hash, int count) {
    for (; count > 0; --count) scope_.spawn(send_requests(sender_index, credential_hash));
  }

  Task<> send_requests(size_t sender_index, uint64_t credential_hash) {
    CreditQueue& queue = queues_[sender_index];
    while (true) {
      queue.expire_credit(runtime_.get_time(), queues_.size());
      CreditQueue::Ticket ticket(queue, credential_hash, kCost, runtime_.get_time(), /*waits_at_owner=*/false);
      if (!ticket.is_admitted()) co_await ticket.served.wait();
      const TimePoint send_time = runtime_.get_time();
      idle_time_ = std::max(idle_time_, send_time) + 500us;
      co_await runtime_.sleep_until(idle_time_ + base_latency_);
      const TimePoint now = runtime_.get_time();
      max_latency_ = std::max(max_latency_, now - send_time);
      ++served_counts_.at(credential_hash);
      issuer_.record_response(now, kCost, now - send_time);
      queue.set_credit(now, issuer_.issue_credit(now, sender_index));
    }
  }

  void measure_one_second() {
    runtime_.run_for(2s);
    served_counts_ = {};
    max_latency_ = {};
    runtime_.run_for(1s);
  }

  ManualRuntime runtime_;
  CreditIssuer issuer_;
  std::deque<CreditQueue> queues_{96};
  TimePoint idle_time_;
  Duration base_latency_ = 2ms;
  Duration max_latency_{};
  std::array<double, 2> served_counts_{};
  TaskScope scope_;
};

TEST_F(CreditTest, KeepsTheOwnersQueueShortAtItsFullRate) {
  for (size_t sender_index = 0; sender_index < 12; ++sender_index) start_requests(sender_index, 0, 100);
  measure_one_second();
  EXPECT_NEAR(served_counts_[0], 2000, 20);
  EXPECT_LT(max_latency_, 35ms);  // kMaxWindowBytes would take 192 ms.
  EXPECT_TRUE(issuer_.is_congested(runtime_.get_time()));
}

TEST_F(CreditTest, GivesALoneSenderTheFullRateOfADistantOwner) {
  base_latency_ = 60ms;
  start_requests(0, 0, 1000);
  measure_one_second();
  EXPECT_NEAR(served_counts_[0], 2000, 20);
}

TEST_F(CreditTest, GivesABusySenderTheFullRateBesideManyOccasionalSenders) {
  base_latency_ = 10ms;
  start_requests(0, 0, 1000);
  scope_.spawn([this]() -> Task<> {
    for (size_t request_index = 0;; ++request_index) {
      issuer_.issue_credit(runtime_.get_time(), request_index % queues_.size());
      co_await runtime_.sleep_for(5ms);
    }
  });
  measure_one_second();
  EXPECT_NEAR(served_counts_[0], 2000, 20);
}

TEST_F(CreditTest, ServesCredentialsEquallyWhateverTheirBacklogs) {
  start_requests(0, 0, 1000);
  start_requests(0, 1, 50);
  measure_one_second();
  EXPECT_NEAR(served_counts_[0], 1000, 20);
  EXPECT_NEAR(served_counts_[1], 1000, 20);
}

}  // namespace
}  // namespace zonestore
