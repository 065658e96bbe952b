#include "simulation/runner/lasting_harness.h"

#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

// Longer than any backoff of the controller, so that only a loss fails the final reads.
constexpr Duration kFinalReadTimeout = 20min;
constexpr int kFlippedBitCount = 4;
constexpr uint64_t kMinDamagedZoneBytes = 384 << 10;  // A zone of superblocks has less.

}  // namespace

void LastingHarness::fill_cluster(uint64_t fill_bytes) {
  run_task(create_bucket(kMainBucket));
  retrying_client.set_core_complete(true);
  run_task(steady_workload.fill_cluster(fill_bytes));
}

void LastingHarness::start_clients(Task<> task) {
  cluster.get_client_process().deliver_input([&] { clients_.spawn(std::move(task)); });
}

void LastingHarness::restart_nodes(const std::vector<Node*>& nodes, Duration downtime) {
  retrying_client.set_core_complete(false);
  for (Node* node : nodes) {
    if (node->role == Role::kGateway) liveness.record_gateway_restart();
    node->process.crash_process();
  }
  simulator.run_for(downtime);
  for (Node* node : nodes) node->process.start_process();
  retrying_client.set_core_complete(true);
}

void LastingHarness::damage_logs_and_cut_power(Node& target) {
  retrying_client.set_core_complete(false);
  // The power loss may finish open zones, so the damage comes first.
  for (SimulatedMedia& drive : target.drives) {
    const ZoneTable& table = drive.get_zone_table();
    for (ZoneId zone_id = 0; zone_id < table.get_geometry().zone_count; ++zone_id) {
      const uint64_t written_bytes = table.get_written_bytes(zone_id);
      if (!table.get_zone_info(zone_id).is_active() || written_bytes < kMinDamagedZoneBytes) continue;
      durability.declare_zone_damaged(drive, zone_id);
      // A bit in the padding of a block damages nothing.
      for (int count = 0; count < kFlippedBitCount; ++count)
        drive.corrupt_byte(zone_id, simulator.get_random().draw_integer(written_bytes / 2, written_bytes - 1));
    }
  }
  for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
  for (Node& node : cluster.get_nodes()) node.process.start_process();
}

void LastingHarness::set_read_time(Duration time_per_mebibyte) {
  for (Node* target : cluster.get_nodes(Role::kTarget)) {
    for (SimulatedMedia& drive : target->drives) drive.get_faults().read_time_per_mebibyte = time_per_mebibyte;
  }
}

void LastingHarness::heal_and_read() {
  simulator.write_trace(TraceLevel::kEvents, "phase: heal everything");
  liveness.stop_polls();
  faults.heal_faults();
  set_read_time(0s);
  retrying_client.set_core_complete(true);
  steady_workload.stop_clients();
  run_task(clients_.join_tasks());
  cluster.get_client_process().deliver_input([&] { clients_.cancel_tasks(); });
  run_task(read_all_objects(kFinalReadTimeout));
  check_history();
}

}  // namespace zonestore::simulation
