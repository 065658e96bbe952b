#include "simulation/tests/high_fill_fixture.h"

namespace zonestore::simulation {
namespace {

// Every segment needs all three drives. Their latency makes reading them take as long as on larger drives.
class StaleDriveWaitTest : public HighFillTest {
 protected:
  StaleDriveWaitTest()
      : HighFillTest(make_small_config(/*target_count=*/3, {.zone_count = 1024, .zone_capacity_bytes = 256 << 10},
                                       /*gateway_count=*/1)) {}

  // Returns the time from the return of a stale drive to the next successful write.
  Duration measure_write_wait(double fill_fraction) {
    Node& target = *cluster.get_nodes(Role::kTarget).back();
    SimulatedMedia& drive = target.drives.front();
    run_task(fill_cluster(fill_fraction));
    target.process.crash_process();
    SimulatedMedia::Snapshot image = drive.take_snapshot();
    target.process.start_process();
    simulator.run_for(5s);
    run_task(wait_for_redundancy(60s));
    for (Node* node : cluster.get_nodes(Role::kTarget)) set_drive_latency(*node, 100ms);
    target.process.crash_process();
    durability.replace_drive(drive, [&] { drive.restore_snapshot(std::move(image)); });
    target.process.start_process();
    const Duration start_time = simulator.get_time();
    const Response response = run_task(retry_until_definite("write an object", 60s, [&] {
      return client.execute_request({kMainBucket, "new"},
                                    {.kind = RequestKind::kPut, .writer_id = client.allocate_id()});
    }));
    EXPECT_EQ(response.outcome, Outcome::kSucceeded);
    EXPECT_EQ(simulator.get_violation().value_or(""), "");
    return simulator.get_time() - start_time;
  }
};

TEST_F(StaleDriveWaitTest, WritesResumeWithinTenSecondsIfLittleIsStored) {
  EXPECT_LE(to_seconds(measure_write_wait(0.01)), to_seconds(kMaxWait));
}

// journal/bugs/writes-wait-for-a-stale-drive.md
TEST_F(StaleDriveWaitTest, WritesResumeWithinTenSecondsAtAHighFill) {
  const Duration write_wait = measure_write_wait(0.75);
  RecordProperty("write_wait_ms", std::to_string(write_wait / 1ms));
  EXPECT_LE(to_seconds(write_wait), to_seconds(kMaxWait));
}

class UsedStaleDriveTest : public HighFillTest {
 protected:
  UsedStaleDriveTest()
      : HighFillTest(make_small_config(/*target_count=*/3, {.zone_count = 256, .zone_capacity_bytes = 256 << 10},
                                       /*gateway_count=*/1)) {}
};

// The image has few free zones, so writes and repair need the resets that its readmission postpones.
TEST_F(UsedStaleDriveTest, WritesWaitAtMostTenSecondsForItsDeadZones) {
  Node& target = *cluster.get_nodes(Role::kTarget).back();
  SimulatedMedia& drive = target.drives.front();
  run_task(fill_cluster(0.5));
  run_task(overwrite_objects(15s, 10ms));
  target.process.crash_process();
  SimulatedMedia::Snapshot image = drive.take_snapshot();
  target.process.start_process();
  simulator.run_for(5s);
  run_task(overwrite_objects(5s, 10ms));
  run_task(wait_for_redundancy(60s));
  target.process.crash_process();
  durability.replace_drive(drive, [&] { drive.restore_snapshot(std::move(image)); });
  target.process.start_process();
  run_task(overwrite_objects(20s, 100ms));
  EXPECT_LE(to_seconds(longest_wait), to_seconds(kMaxWait));
  EXPECT_EQ(no_space_count, 0);
  EXPECT_EQ(simulator.get_violation().value_or(""), "");
}

}  // namespace
}  // namespace zonestore::simulation
