#include "cluster/coordinator_keys.h"
#include "cluster/node_id.h"
#include "controller/cluster_creation.h"
#include "unit/controller/controller_fixture.h"

namespace zonestore {
namespace {

using testing::Contains;
using testing::ElementsAre;
using MembershipTest = ControllerFixture;

TEST_F(MembershipTest, ReplicasAreLostOnlyAfterRestartGracePeriod) {
  start_cluster({});
  const pb::Replica replica = make_replica("target-1");
  EXPECT_EQ(get_view().get_replica_state(replica), ReplicaState::kHealthy);
  kill_node("target-1");
  runtime_.run_for(19s);
  EXPECT_EQ(get_view().get_replica_state(replica), ReplicaState::kUnreachable);
  runtime_.run_for(2s);
  EXPECT_EQ(get_view().get_replica_state(replica), ReplicaState::kLost);
  EXPECT_THAT(get_problem_codes(), ElementsAre("target_lost"));

  start_target("target-1").report.mutable_drives(1)->set_drive_id(1);
  runtime_.run_for(1s);
  EXPECT_EQ(get_view().get_replica_state(replica), ReplicaState::kHealthy);
  EXPECT_EQ(get_view().get_replica_state(make_replica("target-1", 1)), ReplicaState::kLost);
  EXPECT_EQ(get_view().find_target(replica.target_id())->free_zone_count, 2 * shape_.zones_per_drive);
}

TEST_F(MembershipTest, SpellingsOfOneFailureDomainCountAsOne) {
  start_cluster({.target_count = 3});
  for (const char* name : {"target-1", "target-2"}) kill_node(name);
  const std::array spellings{"zürich-1", "Zürich-1", "zürich-1 ", "\tZÜRICH - 1", "zürich-1\u00a0"};
  for (size_t index = 0; index < spellings.size(); ++index)
    start_target(fmt::format("new-{}", index), spellings.at(index));
  // The second controller loads the spellings that etcd stores.
  for (int start_count = 0; start_count < 2; ++start_count) {
    runtime_.run_for(10s);
    EXPECT_THAT(get_problem_codes(), Contains("too_few_failure_domains"));
    for (const auto& [target_id, target] : get_view().get_targets()) {
      EXPECT_EQ(target.failure_domain == "zürich-1", target.name.starts_with("new-")) << target.name;
    }
    kill_node("controller-0");
    start_controller("controller-0");
  }

  kill_node("new-1");
  start_target("new-1", "zürich-2");
  runtime_.run_for(10s);
  EXPECT_THAT(get_problem_codes(), testing::Not(Contains("too_few_failure_domains")));
}

TEST_F(MembershipTest, TargetWithTerabytesIsAwaitedForTenMinutesByANewController) {
  start_cluster({.zones_per_drive = 1'000'000});
  for (pb::DriveReport& drive : *targets_.at("target-1")->report.mutable_drives()) {
    drive.set_free_zone_count(0);
    drive.set_write_count(1);
  }
  runtime_.run_for(1s);
  kill_node("target-1");
  runtime_.run_for(5s);
  kill_node("controller-0");
  start_controller("controller-0");
  runtime_.run_for(9min);
  EXPECT_EQ(get_view().get_replica_state(make_replica("target-1")), ReplicaState::kUnreachable);
  runtime_.run_for(70s);
  EXPECT_EQ(get_view().get_replica_state(make_replica("target-1")), ReplicaState::kLost);
}

TEST_F(MembershipTest, KeepsHighestWriteCountAcrossControllerRestart) {
  start_cluster({});
  for (const uint64_t write_count : {70, 50}) {
    targets_["target-1"]->report.mutable_drives(0)->set_write_count(write_count);
    runtime_.run_for(1s);
  }
  kill_node("target-1");
  runtime_.run_for(2s);
  kill_node("controller-0");
  start_controller("controller-0");
  Membership& membership = start_target("target-1").get_membership();
  runtime_.run_for(1s);
  EXPECT_EQ(membership.get_identity().reported_drives.at(make_replica("target-1").drive_id()).write_count(), 70);
}

TEST_F(MembershipTest, ReleasesStaleDriveOnlyAfterRepair) {
  start_cluster({});
  FakeTarget& target = *targets_["target-1"];
  const auto is_released = [&] { return !target.get_membership().get_directives().released_drive_ids().empty(); };
  workload_.topology_version = 0;
  target.report.mutable_drives(0)->set_state(pb::DRIVE_STATE_STALE);
  EXPECT_FALSE(wait_until(is_released, 10s));
  EXPECT_EQ(get_view().get_replica_state(make_replica("target-1")), ReplicaState::kLost);

  workload_ = {.under_replicated_segments = 5};
  EXPECT_FALSE(wait_until(is_released, 10s));
  EXPECT_EQ(get_status().under_replicated_segments(), 5);

  workload_ = {};
  EXPECT_TRUE(wait_until(is_released, 5s));
}

TEST_F(MembershipTest, HealthIsDegradedWhileReportsPredateTopology) {
  start_cluster({});
  workload_.topology_version = 0;
  start_target("target-6");
  runtime_.run_for(2s);
  EXPECT_THAT(get_problem_codes(), ElementsAre("reports_pending"));
  EXPECT_EQ(get_status().health(), "degraded");
}

TEST_F(MembershipTest, ReportsMissingCapacityAndFailureDomains) {
  workload_.keys["key"] = {.index_bytes = uint64_t{680} << 20};
  start_cluster({.target_count = 4, .zones_per_drive = 100});
  kill_node("target-0");
  runtime_.run_for(1s);
  EXPECT_THAT(get_status().problems(0).remedy(), testing::HasSubstr("add 200 MiB"));
  kill_node("target-1");
  runtime_.run_for(1s);
  EXPECT_THAT(get_problem_codes(), Contains("too_few_failure_domains"));
}

TEST_F(MembershipTest, RejectsChangeOfFailureDomain) {
  start_cluster({});
  kill_node("target-1");
  const FakeTarget& target = start_target("target-1", "another-rack");
  runtime_.run_for(1s);
  EXPECT_EQ(target.registration_error.value_or(Error()).code, ErrorCode::kInvalidArgument);
}

TEST_F(MembershipTest, AcceptsChangeOfFailureDomainUntilThereAreThree) {
  ASSERT_TRUE(runtime_.run_task(create_cluster(runtime_, coordinator_)));
  start_controller("controller-0");
  start_gateway("gateway-0");
  start_target("target-0", "rack-0");
  for (const char* name : {"target-1", "target-2"}) start_target(name, "rack-1");
  runtime_.run_for(3s);
  ASSERT_EQ(get_node_state("target-2"), "up");
  kill_node("target-2");
  start_target("target-2", "rack-2");
  EXPECT_TRUE(wait_until([&] { return get_status().health() == "ok"; }, 5s));
}

TEST_F(MembershipTest, SecondProcessWithSameNameWaitsForFirstToExit) {
  start_cluster({});
  FakeGateway duplicate(make_environment("duplicate"), {.name = "gateway-1", .boot_id = 7}, workload_);
  const auto is_registered = [&] { return duplicate.get_membership().get_identity().node_id != 0; };
  EXPECT_FALSE(wait_until(is_registered, 3s));
  kill_node("gateway-1");
  EXPECT_TRUE(wait_until(is_registered, 1s));
}

TEST_F(MembershipTest, DepartureMovesRangesWithoutFailover) {
  start_cluster({.gateway_count = 2, .range_count = 8});
  EXPECT_TRUE(runtime_.run_task(gateways_["gateway-1:0"]->get_membership().leave_cluster(1s)));
  EXPECT_EQ(count_ranges("gateway-0"), 8);
  EXPECT_EQ(get_status().failover_count(), 0);
  EXPECT_TRUE(runtime_.run_task(gateways_["gateway-0:0"]->get_membership().leave_cluster(1s)));
}

TEST_F(MembershipTest, DrainsAndUndrainsGateway) {
  start_cluster({.range_count = 3});
  EXPECT_TRUE(has_error(runtime_.run_task(admin_.drain_node("gateway-9")), ErrorCode::kNotFound));
  ASSERT_TRUE(runtime_.run_task(admin_.drain_node("gateway-1")));
  EXPECT_TRUE(wait_until([&] { return get_node_state("gateway-1") == "drained"; }, 1s));
  kill_node("gateway-1");
  start_gateway("gateway-1");
  EXPECT_FALSE(wait_until([&] { return count_ranges("gateway-1") > 0; }, 5s));
  ASSERT_TRUE(runtime_.run_task(admin_.undrain_node("gateway-1")));
  EXPECT_TRUE(wait_until([&] { return count_ranges("gateway-1") == 1; }, 2s));
}

TEST_F(MembershipTest, RemovesTargetOnlyAfterItIsDrained) {
  start_cluster({});
  EXPECT_TRUE(has_error(runtime_.run_task(admin_.remove_node("target-1")), ErrorCode::kInvalidArgument));
  workload_.draining_segments = 3;
  ASSERT_TRUE(runtime_.run_task(admin_.drain_node("target-1")));
  EXPECT_FALSE(wait_until([&] { return runtime_.run_task(admin_.remove_node("target-1")).has_value(); }, 3s));
  EXPECT_EQ(get_view().get_replica_state(make_replica("target-1")), ReplicaState::kDraining);

  workload_.draining_segments = 0;
  ASSERT_TRUE(wait_until([&] { return get_node_state("target-1") == "drained"; }, 1s));
  ASSERT_TRUE(runtime_.run_task(admin_.remove_node("target-1")));
  runtime_.run_for(2s);
  EXPECT_EQ(get_view().get_targets().size(), 5);
  EXPECT_EQ(get_status().health(), "ok");
}

TEST_F(MembershipTest, RemovalOfADrainedTargetOutlastsAFailover) {
  start_cluster({.gateway_count = 1});
  ASSERT_TRUE(runtime_.run_task(admin_.drain_node("target-1")));
  ASSERT_TRUE(wait_until([&] { return get_node_state("target-1") == "drained"; }, 2s));
  kill_node("gateway-0");
  ASSERT_TRUE(wait_until([&] { return get_node_state("target-1") == "draining"; }, 2s));
  const auto restart_later = [&]() -> Task<Result<void>> {
    co_await runtime_.sleep_for(1s);
    start_gateway("gateway-0");
    co_return {};
  };
  std::vector<Task<Result<void>>> tasks;
  tasks.push_back(admin_.remove_node("target-1"));
  tasks.push_back(restart_later());
  EXPECT_TRUE(runtime_.run_task(when_all(std::move(tasks)))[0]);
}

TEST_F(MembershipTest, RemovalThatTimesOutReturnsTheRefusal) {
  start_cluster({.gateway_count = 1, .controller_count = 3});
  ASSERT_TRUE(runtime_.run_task(admin_.drain_node("target-1")));
  ASSERT_TRUE(wait_until([&] { return get_node_state("target-1") == "drained"; }, 2s));
  kill_node("gateway-0");
  runtime_.run_for(5s);
  for (Duration timeout = 1s; timeout < 2s; timeout += 100ms) {
    AdminClient admin(make_environment(fmt::format("admin-{}", timeout / 1ms)), timeout);
    const Result<void> removed = runtime_.run_task(admin.remove_node("target-1"));
    ASSERT_FALSE(removed);
    EXPECT_THAT(removed.error().message, testing::StartsWith("node=target-1 may still be needed"));
  }
}

TEST_F(MembershipTest, RefusesADrainThatWouldStopWrites) {
  start_cluster({.target_count = 3});
  EXPECT_TRUE(has_error(runtime_.run_task(admin_.drain_node("target-0")), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(runtime_.run_task(admin_.drain_node("target-1", make_replica("target-1").drive_id())));
  EXPECT_TRUE(has_error(runtime_.run_task(admin_.drain_node("target-1", make_replica("target-1", 1).drive_id())),
                        ErrorCode::kInvalidArgument));
  EXPECT_NE(get_status().health(), "unavailable");
}

TEST_F(MembershipTest, RefusesADrainAfterWhichTheDataWouldNotFit) {
  workload_.keys["key"] = {.index_bytes = uint64_t{290} << 20};
  start_cluster({.target_count = 3, .zones_per_drive = 100});
  const uint64_t drive_id = make_replica("target-0").drive_id();
  const Result<void> refused = runtime_.run_task(admin_.drain_node("target-0", drive_id));
  ASSERT_TRUE(has_error(refused, ErrorCode::kInvalidArgument));
  EXPECT_THAT(refused.error().message, testing::HasSubstr("507"));
  start_target("target-3");
  runtime_.run_for(2s);
  EXPECT_TRUE(runtime_.run_task(admin_.drain_node("target-0", drive_id)));
}

// The parameter is the nodes that stop just before the drain.
class DrainCapacityTest : public MembershipTest, public testing::WithParamInterface<std::vector<std::string>> {};

INSTANTIATE_TEST_SUITE_P(StoppedNodes, DrainCapacityTest,
                         testing::ValuesIn(std::vector<std::vector<std::string>>{
                             {"target-0"}, {"gateway-0"}, {"gateway-0", "controller-0"}}));

TEST_P(DrainCapacityTest, RefusesADrainThatWouldNotFit) {
  workload_.keys["key"] = {.index_bytes = uint64_t{600} << 20};
  start_cluster({.gateway_count = 1, .target_count = 4, .zones_per_drive = 100});
  for (const auto& [name, target] : targets_) {
    for (pb::DriveReport& drive : *target->report.mutable_drives()) drive.set_free_zone_count(20);
  }
  start_controller("controller-1");
  runtime_.run_for(2s);
  for (const std::string& name : GetParam()) kill_node(name);
  runtime_.run_for(4s);
  if (GetParam().back() == "gateway-0") {
    workload_.keys.clear();  // The new owner has not yet counted its data.
    start_gateway("gateway-0");
    runtime_.run_for(400ms);
  }
  const Result<void> refused = runtime_.run_task(admin_.drain_node("target-0"));
  ASSERT_TRUE(has_error(refused, ErrorCode::kInvalidArgument));
  EXPECT_THAT(refused.error().message, testing::HasSubstr("507"));
}

TEST_F(MembershipTest, DrainCountsTheMissingCopiesOfARangeInTransition) {
  workload_.keys["key"] = {.index_bytes = uint64_t{450} << 20};
  start_cluster({.gateway_count = 1, .target_count = 4, .zones_per_drive = 100});
  kill_node("target-0");
  workload_.missing_bytes = uint64_t{150} << 20;
  runtime_.run_for(4s);
  kill_node("gateway-0");
  workload_.keys.clear();
  workload_.missing_bytes = 0;
  start_gateway("gateway-0");
  runtime_.run_for(400ms);
  EXPECT_TRUE(has_error(runtime_.run_task(admin_.drain_node("target-0")), ErrorCode::kInvalidArgument));
}

TEST_F(MembershipTest, RefusesOneOfTwoConcurrentDrains) {
  start_cluster({.target_count = 4});
  std::vector<Task<Result<void>>> drains;
  for (const char* name : {"target-0", "target-1"}) drains.push_back(admin_.drain_node(name));
  const std::vector<Result<void>> results = runtime_.run_task(when_all(std::move(drains)));
  EXPECT_NE(results[0].has_value(), results[1].has_value());
}

TEST_F(MembershipTest, DrainWithAnUnknownOutcomeCountsForTheNextOne) {
  start_cluster({.target_count = 4});
  coordinator_.drop_next_write_reply(make_node_key(compute_node_id("target-0")));
  const auto drain_later = [&]() -> Task<Result<void>> {
    co_await runtime_.sleep_for(2ms);
    co_return co_await admin_.drain_node("target-1");
  };
  std::vector<Task<Result<void>>> drains;
  drains.push_back(admin_.drain_node("target-0"));
  drains.push_back(drain_later());
  EXPECT_TRUE(has_error(runtime_.run_task(when_all(std::move(drains)))[1], ErrorCode::kInvalidArgument));
}

TEST_F(MembershipTest, DrainDoesNotCountOnATargetThatNoGatewayReaches) {
  start_cluster({.target_count = 4});
  partition_nodes("gateway", "target-3");
  for (const auto& [name, gateway] : gateways_) gateway->get_membership().report_unresponsive_peer("target-3");
  ASSERT_TRUE(
      wait_until([&] { return get_view().get_replica_state(make_replica("target-3")) != ReplicaState::kHealthy; }, 5s));
  ASSERT_EQ(get_node_state("target-3"), "unreachable");
  EXPECT_TRUE(has_error(runtime_.run_task(admin_.drain_node("target-0")), ErrorCode::kInvalidArgument));
}

TEST_F(MembershipTest, ReplacedControllerStoresNoDrain) {
  start_cluster({.target_count = 4});
  ASSERT_TRUE(coordinator_.get_state().commit_transaction({.writes = {{kTermKey, "2"}}}));
  pb::AdministerNodeRequest request;
  request.set_node_name("target-0");
  request.set_action(pb::ADMIN_ACTION_DRAIN);
  const std::string key = make_node_key(compute_node_id("target-0"));
  const int64_t revision = coordinator_.get_entry(key).revision;
  const auto reply =
      runtime_.run_task(call_rpc(*transports_.at("admin"), "controller-0", kAdministerNode, request, 1s));
  EXPECT_TRUE(has_error(reply, ErrorCode::kNotOwner));
  EXPECT_EQ(coordinator_.get_entry(key).revision, revision);
}

TEST_F(MembershipTest, RoutesNameTheirOwnerInTheNextTerm) {
  start_cluster({.controller_count = 2});
  const std::string owner_name = get_view().find_route("")->owner_name;
  ASSERT_NE(owner_name, "");
  kill_node(get_active_controller());
  runtime_.run_for(5s);
  EXPECT_EQ(get_view().find_route("")->owner_name, owner_name);
}

TEST_F(MembershipTest, DrainsOneDrive) {
  start_cluster({});
  const pb::Replica replica = make_replica("target-1");
  ASSERT_TRUE(runtime_.run_task(admin_.drain_node("target-1", replica.drive_id())));
  runtime_.run_for(10ms);
  EXPECT_EQ(get_view().get_replica_state(replica), ReplicaState::kDraining);
  EXPECT_EQ(get_view().get_replica_state(make_replica("target-1", 1)), ReplicaState::kHealthy);
  EXPECT_THAT(targets_["target-1"]->get_membership().get_directives().draining_drive_ids(),
              ElementsAre(replica.drive_id()));
}

TEST_F(MembershipTest, SumsGcSummariesOfAllThreads) {
  workload_.gc.set_reclaimable_bytes(7);
  start_cluster({.thread_count = 2});
  const pb::ClusterSpace& space = gateways_["gateway-2:1"]->get_membership().get_directives().space();
  EXPECT_EQ(space.gc().reclaimable_bytes(), 42);
  EXPECT_EQ(space.free_zone_count(), 12 * shape_.zones_per_drive);
}

}  // namespace
}  // namespace zonestore
