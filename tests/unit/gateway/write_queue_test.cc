#include "gateway/write_queue.h"

#include <gmock/gmock.h>

#include <deque>

#include "support/manual_runtime.h"

namespace zonestore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each write fills the window, so they get their grants one at a time.
class WriteQueueTest : public testing::Test {
 protected:
  static pb::WriteTicket make_ticket(uint64_t write_id, uint64_t credential_hash = 0) {
    return make_write_ticket(write_id, credential_hash, kMaxWindowBytes);
  }

  pb::PollGrantsResponse poll_grants(uint64_t sender_id, const std::vector<pb::WriteTicket>& tickets = {},
                                     const std::vector<uint64_t>& cancelled_ids = {}) {
    pb::PollGrantsRequest request;
    request.set_sender_id(sender_id);
    request.mutable_new_tickets()->Add(tickets.begin(), tickets.end());
    request.mutable_cancelled_write_ids()->Add(cancelled_ids.begin(), cancelled_ids.end());
    return runtime.run_task(queue.poll_grants(request)).value();
  }

  // Ends the write in progress, and starts one with the payload of `write_id`.
  void send_payload(uint64_t write_id) {
    running.emplace(queue, make_ticket(write_id), /*has_payload=*/true);
    EXPECT_TRUE(running->has_turn());
  }

  ManualRuntime runtime;
  CreditIssuer credits;
  ArrivalTimes arrival_times;
  WriteQueue queue{runtime, credits, arrival_times};
  std::optional<WriteQueue::Entry> running{std::in_place, queue, make_ticket(0), /*has_payload=*/true};
};

TEST_F(WriteQueueTest, RetryThroughAnotherSenderKeepsItsPosition) {
  EXPECT_THAT(poll_grants(/*sender_id=*/1, {make_ticket(10)}).granted_write_ids(), IsEmpty());
  poll_grants(/*sender_id=*/1, {make_ticket(20)}, /*cancelled_ids=*/{10});
  const pb::PollGrantsResponse response = poll_grants(/*sender_id=*/2, {make_ticket(10)});
  ASSERT_EQ(response.retries_size(), 1);
  EXPECT_EQ(response.retries(0).age_ms(), 2 * kMaxGrantPollWait / 1ms);
  running.reset();
  EXPECT_THAT(poll_grants(/*sender_id=*/2).granted_write_ids(), ElementsAre(10));
  send_payload(10);
  EXPECT_THAT(poll_grants(/*sender_id=*/1).granted_write_ids(), IsEmpty());
  running.reset();
  EXPECT_THAT(poll_grants(/*sender_id=*/1).granted_write_ids(), ElementsAre(20));
}

TEST_F(WriteQueueTest, CredentialsTakeTurnsAcrossSenders) {
  poll_grants(/*sender_id=*/1, {make_ticket(10), make_ticket(11)});
  poll_grants(/*sender_id=*/2, {make_ticket(20, /*credential_hash=*/1)});
  running.reset();
  EXPECT_THAT(poll_grants(/*sender_id=*/1).granted_write_ids(), ElementsAre(10));
  send_payload(10);
  running.reset();
  EXPECT_THAT(poll_grants(/*sender_id=*/2).granted_write_ids(), ElementsAre(20));
}

TEST_F(WriteQueueTest, StoppedSenderDelaysOthersForAtMostASecond) {
  std::vector<pb::WriteTicket> tickets;
  while (tickets.size() < 100) tickets.push_back(make_ticket(100 + tickets.size()));
  poll_grants(/*sender_id=*/1, tickets);
  running.reset();
  const TimePoint deadline = runtime.get_time() + 1s;
  pb::PollGrantsResponse response = poll_grants(/*sender_id=*/2, {make_ticket(20)});
  while (response.granted_write_ids().empty() && runtime.get_time() < deadline) response = poll_grants(/*sender_id=*/2);
  EXPECT_THAT(response.granted_write_ids(), ElementsAre(20));
}

TEST_F(WriteQueueTest, PayloadsBeyondTheBufferAreDroppedAtOnce) {
  std::deque<WriteQueue::Entry> entries;
  std::vector<uint64_t> dropped_ids;
  TaskScope scope;
  for (const uint64_t write_id : {10, 11, 12}) {
    scope.spawn([&, write_id]() -> Task<> {
      const Result<void> turn =
          co_await entries.emplace_back(queue, make_ticket(write_id), /*has_payload=*/true).wait_for_turn();
      if (!turn && has_missed_turn(turn.error())) dropped_ids.push_back(write_id);
    });
  }
  runtime.run_for(1ms);
  EXPECT_THAT(dropped_ids, ElementsAre(12));
}

}  // namespace
}  // namespace zonestore
