#include "cluster/cluster_record.h"
#include "cluster/coordinator_keys.h"
#include "format/zone_header.h"
#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

using testing::Each;
using testing::HasSubstr;

class UpgradeTest : public RebuildTest {
 protected:
  UpgradeTest() : RebuildTest({.cluster_version = 1, .controller_count = 2}) { append_chunks(3); }

  // Returns an empty string if it succeeds.
  std::string finalize_upgrade() {
    const Result<uint32_t> version = run_task(cluster.get_admin_client().finalize_upgrade());
    return version ? "" : version.error().message;
  }

  pb::ClusterRecord read_record() { return decode_cluster_record(read_value(kClusterKey)).value(); }
  uint32_t read_enabled_version() { return decode_cluster_version(read_record().cluster_version()).number; }

  std::vector<uint32_t> read_root_versions() {
    std::vector<uint32_t> numbers;
    for (const pb::RangeRoot& root : cluster.read_roots())
      numbers.push_back(decode_cluster_version(root.cluster_version()).number);
    return numbers;
  }

  static bool has_versioned_zone(const Node* target) {
    const SimulatedMedia& drive = target->drives.front();
    for (ZoneId zone_id = 0; zone_id < drive.get_state().zones.size(); ++zone_id) {
      const Result<pb::ZoneHeader> header = decode_zone_header(drive.read_durable_bytes(zone_id).view());
      if (header && header->cluster_version() == kMaxClusterVersion) return true;
    }
    return false;
  }

  // Registers as release 0.3.0 does. The controller's probe of the address is answered by a running gateway.
  Task<Result<void>> register_old_gateway() {
    const pb::ClusterStatus status = (co_await cluster.get_admin_client().get_status()).value();
    const auto gateway = std::ranges::find(status.nodes(), "gateway", &pb::ClusterStatus::Node::role);
    pb::RegisterNodeRequest request;
    request.set_name("old-gateway");
    request.set_boot_id(gateway->boot_id());
    request.set_address(gateway->address());
    pb::LeaderRecord leader;
    leader.ParseFromString(read_value(kLeaderKey));
    SimulatedTransport transport(cluster.get_network(), cluster.get_client_process(), "old-gateway");
    ZS_CO_TRY(co_await call_rpc(transport, leader.address(), kRegisterNode, request, 5s));
    co_return {};
  }

  const std::span<Node* const> targets = cluster.get_nodes(Role::kTarget);
};

TEST_F(UpgradeTest, FinalizationReachesEtcdTheDrivesAndEveryRange) {
  simulator.run_for(5s);
  EXPECT_TRUE(pb::ClusterRecord().ParseFromString(read_value(kClusterKey)));
  EXPECT_FALSE(cluster.read_roots().at(0).has_cluster_version());
  EXPECT_TRUE(std::ranges::none_of(targets, has_versioned_zone));

  ASSERT_EQ(finalize_upgrade(), "");
  EXPECT_FALSE(pb::ClusterRecord().ParseFromString(read_value(kClusterKey)));  // As release 0.3.0 reads it.
  EXPECT_THAT(read_root_versions(), Each(kMaxClusterVersion));
  EXPECT_GE(cluster.read_roots().at(0).cluster_version().finalization_time_ms(),
            read_record().cluster_version().finalization_time_ms());
  EXPECT_GT(read_record().cluster_version().finalization_time_ms(), 0);
  simulator.run_for(1s);
  EXPECT_TRUE(std::ranges::all_of(targets, has_versioned_zone));
  EXPECT_EQ(finalize_upgrade(), "");
  append_chunks(3);
  expect_complete_trip();
}

TEST_F(UpgradeTest, FeaturesWaitUntilARebuildWouldFindTheVersion) {
  for (Node* target : targets.subspan(2)) target->process.crash_process();
  EXPECT_THAT(finalize_upgrade(), HasSubstr("three failure domains"));
  EXPECT_EQ(get_announced_version(read_record()).number, kMaxClusterVersion);
  EXPECT_EQ(read_enabled_version(), 1);
  EXPECT_THAT(read_root_versions(), Each(1));

  for (Node* controller : cluster.get_nodes(Role::kController)) controller->process.crash_process();
  start_nodes(cluster.get_nodes(Role::kController));
  start_nodes(targets.subspan(2));
  simulator.run_for(5s);
  EXPECT_THAT(read_root_versions(), Each(kMaxClusterVersion));
}

TEST_F(UpgradeTest, StoppedStandbyThatWasDowngradedPreventsIt) {
  const pb::ClusterStatus status = run_task(cluster.get_admin_client().get_status()).value();
  Node* standby = cluster.get_nodes(Role::kController).at(status.controller_name() == "controller-0" ? 1 : 0);
  const std::string key = kControllerKeyPrefix + standby->process.get_name();
  standby->process.crash_process();
  ASSERT_TRUE(cluster.get_coordinator_store().commit_transaction({.writes = {{key, read_value(key)}}}));
  EXPECT_THAT(finalize_upgrade(), HasSubstr(standby->process.get_name()));
  start_nodes({&standby, 1});
  EXPECT_EQ(finalize_upgrade(), "");
}

TEST_F(UpgradeTest, RegisteredOldNodePreventsIt) {
  ASSERT_TRUE(run_task(register_old_gateway()));
  EXPECT_THAT(finalize_upgrade(), HasSubstr("old-gateway"));
  EXPECT_EQ(get_announced_version(read_record()).number, 1);
}

TEST_F(UpgradeTest, OldNodeWhoseRegistrationOverlapsItIsRefused) {
  bool is_registering = false;
  cluster.get_coordinator_store().get_read_delay = [&](const std::string& key) -> Duration {
    return key.starts_with(kNodeKeyPrefix) && !std::exchange(is_registering, true) ? 1s : 0s;
  };
  std::optional<Result<void>> registration;
  TaskScope scope;
  start_task(scope, [&]() -> Task<> { registration = co_await register_old_gateway(); });
  ASSERT_TRUE(simulator.run_until([&] { return is_registering; }, 5s));
  EXPECT_EQ(finalize_upgrade(), "");
  ASSERT_TRUE(simulator.run_until([&] { return registration.has_value(); }, 5s));
  EXPECT_TRUE(has_error(registration.value_or(Result<void>()), ErrorCode::kInvalidArgument));
}

TEST_F(UpgradeTest, RebuildKeepsTheOldVersion) {
  lose_coordinator();
  expect_rebuild();
  expect_complete_trip();
  EXPECT_EQ(get_announced_version(read_record()).number, 1);
  EXPECT_THAT(read_root_versions(), Each(1));
}

TEST_F(UpgradeTest, RebuildTakesTheHighestVersionOnTheDrives) {
  for (Node* target : targets.first(2)) target->process.crash_process();
  ASSERT_EQ(finalize_upgrade(), "");
  append_chunks(3);
  lose_coordinator();
  start_nodes(targets.first(2));
  expect_rebuild();
  EXPECT_EQ(read_enabled_version(), kMaxClusterVersion);
  EXPECT_GT(read_record().cluster_version().finalization_time_ms(), 0);
  EXPECT_THAT(read_root_versions(), Each(kMaxClusterVersion));
  expect_complete_trip();
  simulator.run_for(2s);
  EXPECT_TRUE(std::ranges::all_of(targets, has_versioned_zone));
}

TEST_F(UpgradeTest, DrivesRepeatAFinalizationThatEtcdHasLost) {
  const std::string old_record = read_value(kClusterKey);
  ASSERT_EQ(finalize_upgrade(), "");
  for (Node* controller : cluster.get_nodes(Role::kController)) controller->process.crash_process();
  ASSERT_TRUE(cluster.get_coordinator_store().commit_transaction({.writes = {{kClusterKey, old_record}}}));
  start_nodes(cluster.get_nodes(Role::kController));
  simulator.run_for(5s);
  EXPECT_EQ(read_enabled_version(), kMaxClusterVersion);
}

TEST_F(UpgradeTest, RangeOfALaterVersionIsNotRecovered) {
  for (Node& node : cluster.get_nodes()) {
    if (node.role != Role::kTarget) node.process.crash_process();
  }
  pb::RangeRoot root = cluster.read_roots().at(0);
  raise_cluster_version(root, {.number = kMaxClusterVersion + 1});
  ASSERT_TRUE(cluster.get_coordinator_store().commit_transaction(
      {.writes = {{make_root_key(root.range_id()), root.SerializeAsString()}}}));
  for (const Role role : {Role::kController, Role::kGateway}) start_nodes(cluster.get_nodes(role));
  EXPECT_NE(append_chunk().outcome, Outcome::kSucceeded);
  EXPECT_GT(cluster.read_roots().at(0).epoch(), root.epoch());
  EXPECT_EQ(cluster.read_roots().at(0).sequence(), root.sequence());
}

}  // namespace
}  // namespace zonestore::simulation
