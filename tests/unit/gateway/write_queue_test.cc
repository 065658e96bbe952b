#include <gmock/gmock.h>

#include "gateway/grant_server.h"
#include "support/write_queue_fixture.h"

namespace zonestore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kChunkBytes = 64 << 10;

// The window has room for one write, so they get their grants one at a time.
class WriteQueueTest : public testing::Test, protected WriteQueueFixture {
 protected:
  WriteQueueTest() {
    queue.set_window_bytes(kChunkBytes);
    runtime.run_for(1s);
    send_payload(0);
  }

  static pb::WriteTicket make_ticket(uint64_t write_id, uint64_t credential_hash = 0) {
    return make_write_ticket(write_id, credential_hash, kChunkBytes, /*may_be_shed=*/false);
  }

  pb::PollGrantsResponse poll_grants(uint64_t sender_id, const std::vector<pb::WriteTicket>& tickets = {},
                                     const std::vector<uint64_t>& cancelled_ids = {}) {
    pb::PollGrantsRequest request;
    request.set_sender_id(sender_id);
    request.mutable_new_tickets()->Add(tickets.begin(), tickets.end());
    request.mutable_cancelled_write_ids()->Add(cancelled_ids.begin(), cancelled_ids.end());
    return runtime.run_task(server.poll_grants(request)).value();
  }

  // Starts a write that needs no wait. It runs until `running` is reset.
  void send_payload(uint64_t write_id, uint64_t payload_bytes = kChunkBytes) {
    auto admission = queue.admit_write({.id = write_id, .size{payload_bytes}}, reserved, running);
    ASSERT_TRUE(admission.is_ready());
    EXPECT_TRUE(admission.take_value());
  }

  GrantServer server{runtime, queue};
  WriteWindow::Turn running;
};

TEST_F(WriteQueueTest, RetryThroughAnotherSenderKeepsItsPosition) {
  EXPECT_THAT(poll_grants(/*sender_id=*/1, {make_ticket(10)}).granted_write_ids(), IsEmpty());
  poll_grants(/*sender_id=*/1, {make_ticket(20)}, /*cancelled_ids=*/{10});
  poll_grants(/*sender_id=*/2, {make_ticket(10)});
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

TEST_F(WriteQueueTest, TicketGetsNoGrantUntilGcHasFreedZones) {
  running.reset();
  set_zones_above_reserve(0);
  EXPECT_THAT(poll_grants(/*sender_id=*/1, {make_ticket(10)}).granted_write_ids(), IsEmpty());
  set_zones_above_reserve(5);
  EXPECT_THAT(poll_grants(/*sender_id=*/1).granted_write_ids(), ElementsAre(10));
}

TEST_F(WriteQueueTest, TicketIsRefusedAfterASecondWithoutFreeZones) {
  running.reset();
  set_zones_above_reserve(0);
  const TimePoint start_time = runtime.get_time();
  pb::PollGrantsResponse response = poll_grants(/*sender_id=*/1, {make_ticket(10)});
  while (response.refused_write_ids().empty() && runtime.get_time() < start_time + 2s) response = poll_grants(1);
  EXPECT_THAT(response.refused_write_ids(), ElementsAre(10));
  EXPECT_NEAR(to_seconds(runtime.get_time() - start_time), to_seconds(kMaxQueueDelay), 0.02);
}

TEST_F(WriteQueueTest, WriteWithoutAPayloadDoesNotWaitForTheWindow) {
  poll_grants(/*sender_id=*/1, {make_ticket(10)});
  WriteWindow::Turn turn;
  EXPECT_TRUE(queue.admit_write({.id = 20, .size{.metadata_bytes = 100}}, reserved, turn).is_ready());
}

// One write is served every 10 ms.
class WriteSheddingTest : public WriteQueueTest {
 protected:
  static constexpr Duration kServiceTime = 10ms;

  struct Outcome {
    bool is_shed = false;
    Duration wait{};
  };

  // The backlog takes 3 s, and has begun long enough ago for its rate to be known.
  WriteSheddingTest() {
    running.reset();
    for (uint64_t write_id = 100; write_id < 420; ++write_id) {
      scope.spawn(run_in_background({.id = write_id}));
      runtime.run_for(1us);
    }
    runtime.run_for(20 * kServiceTime);
  }

  Task<Outcome> run_write(PendingWrite write) {
    const TimePoint start_time = runtime.get_time();
    write.size = {kChunkBytes};
    WriteWindow::Turn turn;
    Result<Semaphore::Permit> claim;
    do {
      claim = co_await queue.admit_write(write, reserved, turn);
    } while (!claim && has_missed_turn(claim.error()));
    const Outcome outcome{has_error(claim, ErrorCode::kOverloaded), runtime.get_time() - start_time};
    if (claim) co_await runtime.sleep_for(service_time);
    co_return outcome;
  }
  Task<> run_in_background(PendingWrite write) { co_await run_write(write); }

  Duration service_time = kServiceTime;
  TaskScope scope;
};

TEST_F(WriteSheddingTest, WriteThatCannotBeServedInTimeIsRefusedAtOnce) {
  const Outcome outcome = runtime.run_task(run_write({.id = 1, .may_be_shed = true}));
  EXPECT_TRUE(outcome.is_shed);
  EXPECT_LE(outcome.wait, 25ms);
}

TEST_F(WriteSheddingTest, WriteIsRefusedAtMostOncePerSecond) {
  ASSERT_TRUE(runtime.run_task(run_write({.id = 1, .may_be_shed = true})).is_shed);
  runtime.run_for(300ms);
  const Outcome outcome = runtime.run_task(run_write({.id = 1, .may_be_shed = true}));
  EXPECT_TRUE(outcome.is_shed);
  EXPECT_NEAR(to_seconds(outcome.wait), 0.7, 0.03);
}

TEST_F(WriteSheddingTest, WriteThatCanBeServedInTimeIsNotRefused) {
  runtime.run_for(2100ms);
  const Outcome outcome = runtime.run_task(run_write({.id = 1, .may_be_shed = true}));
  EXPECT_FALSE(outcome.is_shed);
  EXPECT_GT(outcome.wait, 800ms);
}

TEST_F(WriteSheddingTest, BriefSlowdownCausesNoRefusal) {
  runtime.run_for(2500ms);
  service_time = 5 * kServiceTime;
  scope.spawn([this]() -> Task<> {
    co_await runtime.sleep_for(200ms);
    service_time = kServiceTime;
  });
  EXPECT_FALSE(runtime.run_task(run_write({.id = 1, .may_be_shed = true})).is_shed);
}

TEST_F(WriteSheddingTest, BacklogOfAnotherCredentialCausesNoRefusal) {
  const Outcome outcome = runtime.run_task(run_write({.id = 1, .credential_hash = 1, .may_be_shed = true}));
  EXPECT_FALSE(outcome.is_shed);
  EXPECT_LE(outcome.wait, 2 * kServiceTime);
}

// Its client has timed out just before the admission, or has sent it twice.
TEST_F(WriteSheddingTest, RetryOfAnAdmittedWriteKeepsItsPosition) {
  runtime.run_for(20 * kServiceTime);
  EXPECT_LE(runtime.run_task(run_write({.id = 130})).wait, 2 * kServiceTime);
}

// Each sender thread of five times production sends one payload without a grant.
TEST_F(WriteQueueTest, PayloadsAtTheOwnerDoNotGrowWithTheSenderCount) {
  constexpr uint64_t kSenderCount = 3840;
  uint64_t dropped_count = 0;
  TaskScope scope;
  for (uint64_t write_id = 1; write_id <= kSenderCount; ++write_id) {
    scope.spawn([&, write_id]() -> Task<> {
      WriteWindow::Turn turn;
      const auto claim = co_await queue.admit_write({.id = write_id, .size{kChunkBytes}}, reserved, turn);
      if (!claim && has_missed_turn(claim.error())) ++dropped_count;
    });
  }
  runtime.run_for(1ms);
  EXPECT_EQ((kSenderCount - dropped_count) * kChunkBytes, WriteQueue::kMaxWaitingPayloadBytes);
}

}  // namespace
}  // namespace zonestore
