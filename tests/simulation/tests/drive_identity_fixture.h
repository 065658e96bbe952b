#pragma once

#include "cluster/coordinator_keys.h"
#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {

class DriveIdentityTest : public RebuildTest {
 protected:
  using Image = SimulatedMedia::Snapshot;

  explicit DriveIdentityTest(size_t target_count = 6, size_t drive_count = 1,
                             uint32_t cluster_version = kMaxClusterVersion)
      : RebuildTest({.cluster_version = cluster_version,
                     .target_count = target_count,
                     .failure_domain_count = target_count,
                     .drive_count = drive_count}) {
    options.target_timeout = 5s;
    append_chunks(3);
  }

  // Stops the target, exchanges the contents of its last drive, and returns the previous ones.
  Image exchange_drive(Node& target, std::optional<Image> image = {}) {
    target.process.crash_process();
    SimulatedMedia& drive = target.drives.back();
    Image previous = drive.take_snapshot();
    durability.replace_drive(drive, [&] { image ? drive.restore_snapshot(*std::move(image)) : drive.wipe_content(); });
    return previous;
  }

  // The same, and then it starts the target.
  Image restart_with_drive(Node& target, std::optional<Image> image = {}) {
    Image previous = exchange_drive(target, std::move(image));
    restart_target(target);
    return previous;
  }

  void restart_target(Node& target) {
    target.process.crash_process();
    target.process.start_process();
    simulator.run_for(3s);
  }

  // Like lose_coordinator(), but `change_drives` runs while every node is stopped.
  void lose_coordinator_and(const std::function<void()>& change_drives, CoordinatorStore::Snapshot snapshot = {},
                            bool starts_gateways = true) {
    for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
    change_drives();
    replace_coordinator(cluster, std::move(snapshot));
    for (Node& node : cluster.get_nodes()) {
      if (starts_gateways || node.role != Role::kGateway) node.process.start_process();
    }
    simulator.run_for(5s);
  }

  // The first target returns with an empty drive, and the second one without its last three chunks.
  void replace_and_roll_back_drives_during_power_loss() {
    const Image copy = targets[1]->drives.back().take_snapshot();
    append_chunks(3);
    for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
    exchange_drive(*targets[0]);
    exchange_drive(*targets[1], copy);
    for (Node& node : cluster.get_nodes()) node.process.start_process();
  }

  std::string expect_refusal() {
    const Result<RebuildReport> report = command.run_command(options);
    EXPECT_TRUE(has_error(report, ErrorCode::kInvalidArgument));
    return report ? "" : report.error().message;
  }

  void expect_healthy_cluster() {
    simulator.run_for(5s);
    run_task(wait_for_redundancy(120s));
    EXPECT_EQ(read_value(kHaltKey), "");
    for (const Node* target : targets) {
      for (const SimulatedMedia& drive : target->drives)
        EXPECT_EQ(target->get_reported_state(drive), pb::DRIVE_STATE_HEALTHY) << target->process.get_name();
    }
    expect_complete_trip();
    append_chunks(1);
  }

  static bool has_contents(const Node& target, const Image& image) {
    return target.drives.back().get_state().completed_sequence == image.completed_sequence;
  }

  const std::vector<Node*> targets = cluster.get_nodes(Role::kTarget);
};

class ThreeTargetIdentityTest : public DriveIdentityTest {
 protected:
  ThreeTargetIdentityTest() : DriveIdentityTest(/*target_count=*/3) {}
};

class TwoDriveIdentityTest : public DriveIdentityTest {
 protected:
  TwoDriveIdentityTest() : DriveIdentityTest(/*target_count=*/3, /*drive_count=*/2) {}
};

class FourTargetIdentityTest : public DriveIdentityTest {
 protected:
  FourTargetIdentityTest() : DriveIdentityTest(/*target_count=*/4) {}
};

}  // namespace zonestore::simulation
