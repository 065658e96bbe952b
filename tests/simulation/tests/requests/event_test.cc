#include "protocol/events.h"
#include "simulation/tests/rebuild_fixture.h"
#include "simulation/workload/event_workload.h"

namespace zonestore::simulation {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class EventTest : public RebuildTest {
 protected:
  explicit EventTest(const ClusterConfig& config = {}) : RebuildTest(config) {}

  void put_objects(int first_index, int end_index) {
    for (int index = first_index; index < end_index; ++index) {
      const uint64_t id = client.allocate_id();
      const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 8)};
      const ObjectName name{kMainBucket, fmt::format("{:08x}/object", index * 0x9e3779b1U)};
      run_task(retry_until_definite("put an object", 10s, [&] { return client.execute_request(name, request); }));
    }
  }

  void restart_owner() {
    Node& owner = get_gateway(/*is_owner=*/true);
    owner.process.crash_process();
    owner.process.start_process();
    simulator.run_for(5s);
  }

  uint64_t get_backlog_count() {
    const pb::ClusterStatus status = run_task(cluster.get_admin_client().get_status()).value();
    return status.event_backlogs().empty() ? 0 : status.event_backlogs(0).event_count();
  }

  EventWorkload events{*this, kMainBucket};
};

TEST_F(EventTest, BacklogSurvivesTheLogTheCheckpointAndARebuild) {
  run_task(events.subscribe());
  events.start_outage(1h);
  put_objects(0, 20);
  restart_owner();
  put_objects(10, 30);
  restart_owner();
  put_objects(20, 40);
  lose_coordinator();
  expect_rebuild();
  simulator.run_for(5s);
  EXPECT_EQ(get_backlog_count(), 60);
  run_task(events.wait_for_all_events());
  EXPECT_THAT(events.get_checker().get_events(), SizeIs(40));
  EXPECT_THAT(events.get_checker().get_dropped_events(), IsEmpty());

  events.start_outage(1h);
  restart_owner();
  EXPECT_EQ(get_backlog_count(), 0);
}

TEST_F(EventTest, BacklogMayUseTheSpaceOfGarbage) {
  run_task(events.subscribe());
  events.start_outage(1h);
  // Every zone then holds a live object, so GC frees none until it has to.
  for (int index = 0; index < 1200; ++index) {
    put_object("garbage", kChunkSize / 2);
    put_object(fmt::format("live{}{:x<900}", index, ""), 8);
  }
  run_task(events.wait_for_all_events());
  EXPECT_THAT(events.get_checker().get_dropped_events(), IsEmpty());
}

class SplitEventTest : public EventTest {
 protected:
  SplitEventTest()
      : EventTest({.geometry{.zone_count = 256, .zone_capacity_bytes = 256 << 10},
                   .controller{.balancer{.split_index_bytes = 64 << 10,
                                         .merge_index_bytes = 32 << 10,
                                         .required_segments_per_range = 16,
                                         .min_segments_per_range = 16}}}) {}
};

TEST_F(SplitEventTest, LimitHoldsForAllRangesTogether) {
  constexpr uint64_t kLimit = 1000;
  pb::EventSettings settings;
  settings.set_max_backlog_count(kLimit);
  run_task(events.subscribe(settings));
  events.start_outage(1h);
  put_objects(0, kLimit);
  simulator.run_for(10s);
  ASSERT_GT(cluster.read_roots().size(), 1);
  EXPECT_EQ(get_backlog_count(), kLimit);
  put_objects(kLimit, kLimit + 100);
  restart_owner();
  EXPECT_EQ(get_backlog_count(), kLimit);
  run_task(events.wait_for_all_events());
  EXPECT_THAT(events.get_checker().get_events(), SizeIs(kLimit));
  EXPECT_THAT(events.get_checker().get_dropped_events(), Not(IsEmpty()));
}

// The model has no closing by a timeout, so these tests observe it only through its event.
class IdleTripTest : public EventTest {
 protected:
  static constexpr Duration kCloseAfter = 150s;
  static constexpr Duration kMaxDelay = 12s;  // A pass, and the time that failovers do not count.

  explicit IdleTripTest(const ClusterConfig& config = {.target_count = 3, .failure_domain_count = 3})
      : EventTest(config) {
    pb::EventSettings settings;
    settings.set_close_after_ms(kCloseAfter / 1ms);
    run_task(events.subscribe(settings));
    simulator.run_for(2 * kCloseAfter);
    append_chunks(1);
  }

  bool is_closed() const {
    const auto& keys = events.get_checker().get_events();
    return keys.contains(trip.key) && keys.at(trip.key).back().type() == pb::EVENT_TYPE_CLOSED_BY_TIMEOUT;
  }

  void expect_closing_after(Duration duration) {
    const auto has_closed = [this] { return is_closed(); };
    EXPECT_FALSE(simulator.run_until(has_closed, duration - 1s));
    EXPECT_TRUE(simulator.run_until(has_closed, kMaxDelay));
  }
};

TEST_F(IdleTripTest, EachAppendRestartsTheTimeout) {
  for (int count = 0; count < 3; ++count) {
    simulator.run_for(kCloseAfter - 2s);
    append_chunks(1);
  }
  expect_closing_after(kCloseAfter);
}

TEST_F(IdleTripTest, ActiveTripCausesOneScanPerTimeout) {
  int scan_count = 0;
  simulator.on_probe = [&](Process&, std::string_view name) {
    scan_count += name == "lifecycle.trips_scanned" ? 1 : 0;
  };
  for (int count = 0; count < 100; ++count) {
    simulator.run_for(kCloseAfter / 20);
    append_chunks(1);
  }
  simulator.on_probe = nullptr;
  EXPECT_THAT(scan_count, testing::AllOf(testing::Ge(4), testing::Le(6 * cluster.read_roots().size())));
}

TEST_F(IdleTripTest, OutageOfATargetDoesNotCount) {
  simulator.run_for(kCloseAfter / 2);
  Node& target = *cluster.get_nodes(Role::kTarget).front();
  target.process.crash_process();
  simulator.run_for(2 * kCloseAfter);
  target.process.start_process();
  expect_closing_after((kCloseAfter / 2) - 1s);
}

TEST_F(IdleTripTest, PauseOfAllGatewaysDoesNotCount) {
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.pause_process();
  simulator.run_for(2 * kCloseAfter);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.resume_process();
  expect_closing_after(kCloseAfter);
}

TEST_F(IdleTripTest, MovesOfTheRangeDoNotRestartTheTimeout) {
  for (int count = 0; count < 4; ++count) {
    Node& owner = get_gateway(/*is_owner=*/true);
    cluster.shut_down_node(owner);
    simulator.run_for(5s);
    owner.process.start_process();
    simulator.run_for(5s);
  }
  expect_closing_after(kCloseAfter - 40s);
}

TEST_F(IdleTripTest, CrashOfAnIdleOwnerForgetsAtMostThirtySeconds) {
  simulator.run_for(kCloseAfter - 5s);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.crash_process();
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.start_process();
  simulator.run_for(35s + kMaxDelay);
  EXPECT_TRUE(is_closed());
}

// With a second range, only that one might refuse writes.
class SingleRangeIdleTripTest : public IdleTripTest {
 protected:
  SingleRangeIdleTripTest() : IdleTripTest({.gateway_count = 1, .target_count = 3, .failure_domain_count = 3}) {}
};

TEST_F(SingleRangeIdleTripTest, FullClusterDoesNotCount) {
  int object_count = 0;
  for (int refusal_count = 0; refusal_count < 3; ++object_count) {
    const uint64_t id = client.allocate_id();
    const Request request{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, kChunkSize)};
    const Response response = run_task(client.execute_request({kMainBucket, std::to_string(object_count)}, request));
    refusal_count = response.has_error(ErrorCode::kNoSpace) ? refusal_count + 1 : 0;
  }
  simulator.run_for(2 * kCloseAfter);
  for (int index = 0; index < object_count; ++index) delete_object(std::to_string(index));
  simulator.run_for(kCloseAfter / 3);
  EXPECT_FALSE(is_closed());
  EXPECT_TRUE(simulator.run_until([this] { return is_closed(); }, kCloseAfter));
}

}  // namespace
}  // namespace zonestore::simulation
