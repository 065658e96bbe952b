#include "s3/admission.h"

#include <gtest/gtest.h>

#include <list>

#include "support/manual_runtime.h"

namespace zonestore {
namespace {

class AdmissionTest : public testing::Test {
 protected:
  Task<Result<void>> simulate_client(Duration delay) {
    co_await runtime_.sleep_for(delay);
    co_return {};
  }

  // Holds a reservation while its client transfers `bytes_per_step` every 100 ms.
  Task<> run_transfer(uint64_t body_size, uint64_t bytes_per_step) {
    AdmissionTicket ticket(controller_);
    EXPECT_TRUE(ticket.reserve_body(body_size));
    while (co_await ticket.wait_for_client(simulate_client(100ms))) ticket.record_progress(bytes_per_step);
    ++eviction_count_;
  }

  bool admit_request(uint64_t body_size) {
    AdmissionTicket ticket(controller_);
    const bool is_admitted = ticket.check_request_limit() && ticket.reserve_body(body_size);
    run_ready_tasks();
    return is_admitted;
  }

  ManualRuntime runtime_;
  AdmissionController controller_{runtime_,
                                  {.max_active_requests = 2,
                                   .max_small_body_size = 100,
                                   .small_body_budget_bytes = 200,
                                   .large_body_budget_bytes = 1000,
                                   .stream_window_bytes = 1000,
                                   .min_progress_bytes = 100}};
  int eviction_count_ = 0;
  TaskScope transfers_;
};

TEST_F(AdmissionTest, EvictsOnlySlowClientAndOnlyUnderPressure) {
  transfers_.spawn(run_transfer(100, 50));
  transfers_.spawn(run_transfer(100, 1));
  runtime_.run_for(500ms);
  EXPECT_FALSE(admit_request(100));
  runtime_.run_for(5s);
  EXPECT_EQ(eviction_count_, 0);
  EXPECT_TRUE(admit_request(100));
  EXPECT_EQ(eviction_count_, 1);
}

TEST_F(AdmissionTest, LargeTransfersDoNotDisplaceSmallOnes) {
  transfers_.spawn(run_transfer(1'000'000, 1000));
  runtime_.run_for(5s);
  EXPECT_FALSE(admit_request(101));
  EXPECT_TRUE(admit_request(100));
  EXPECT_EQ(eviction_count_, 0);
}

TEST_F(AdmissionTest, OneCredentialCannotUseUpALimit) {
  for (const uint64_t body_size : {0, 4 << 20}) {
    AdmissionController controller(runtime_, {});
    std::list<AdmissionTicket> tickets;
    const auto hold_ticket = [&](std::string_view access_key_id) {
      AdmissionTicket& ticket = tickets.emplace_back(controller);
      if (ticket.check_request_limit() && ticket.set_credential(access_key_id) && ticket.reserve_body(body_size))
        return true;
      tickets.pop_back();
      return false;
    };
    while (hold_ticket("greedy")) continue;
    EXPECT_GE(tickets.size(), body_size == 0 ? 3800 : 240);
    EXPECT_TRUE(hold_ticket("vehicle"));
    tickets.clear();
    EXPECT_TRUE(hold_ticket("greedy"));
  }
}

TEST_F(AdmissionTest, CountsOnlyRequestsThatWaitForCluster) {
  for (int index = 0; index < 10; ++index) transfers_.spawn(run_transfer(1, 0));
  runtime_.run_for(1s);
  const AdmissionTicket first(controller_);
  EXPECT_TRUE(admit_request(0));
  const AdmissionTicket second(controller_);
  EXPECT_FALSE(admit_request(0));
  transfers_.cancel_tasks();
  EXPECT_FALSE(admit_request(0));
}

TEST_F(AdmissionTest, HeldMutationsDoNotDisplaceReads) {
  // The sizes reach the request limit, the small budget and the large budget.
  for (const auto& [body_size, expected_count] : {std::pair(1024, 3584), {128 << 10, 1793}, {4 << 20, 225}}) {
    AdmissionController controller(runtime_, {});
    std::list<AdmissionTicket> tickets;
    const auto admit_ticket = [&](AdmissionTicket& ticket) {
      return ticket.check_request_limit() && ticket.set_credential("shared") && ticket.reserve_body(body_size);
    };
    do {
      tickets.emplace_back(controller).mark_mutation();
    } while (admit_ticket(tickets.back()));
    tickets.pop_back();
    EXPECT_EQ(tickets.size(), expected_count);
    EXPECT_TRUE(admit_ticket(tickets.emplace_back(controller))) << "body_size=" << body_size;
  }
}

TEST(FollowerLimitTest, OneCredentialLeavesFollowersToOthers) {
  ManualRuntime runtime;
  AdmissionController controller(runtime, {.max_follower_count = 160});
  std::list<AdmissionTicket> tickets;
  const auto count_admitted = [&](std::string_view access_key_id) {
    for (int count = 0;; ++count) {
      AdmissionTicket& ticket = tickets.emplace_back(controller);
      if (!ticket.set_credential(access_key_id) || !ticket.admit_follower()) return count;
    }
  };
  EXPECT_EQ(count_admitted("first"), 150);
  EXPECT_EQ(count_admitted("second"), 10);
  EXPECT_EQ(count_admitted("third"), 0);
  tickets.clear();
  EXPECT_EQ(count_admitted("third"), 150);
}

}  // namespace
}  // namespace zonestore
