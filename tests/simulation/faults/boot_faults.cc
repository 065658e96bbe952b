#include "simulation/faults/fault_injector.h"

namespace zonestore::simulation {
namespace {

constexpr Duration kMaxSlowStartLatency = 100ms;

void set_drive_latency(Node& node, Duration max_latency) {
  for (SimulatedMedia& drive : node.drives) drive.get_faults().max_latency = max_latency;
}

}  // namespace

// The target registers long before it has mounted its drives, and serves long before it has inspected their zones.
void FaultInjector::restart_target_slowly() {
  Node& target = cluster_.draw_node(Role::kTarget);
  cluster_.cut_power(target);
  set_drive_latency(target, random_.draw_duration(2ms, kMaxSlowStartLatency));
  start_node(target);
  schedule_undo([&target] { set_drive_latency(target, DriveFaults().max_latency); });
}

// Each drive's image is from a random time of the round.
void FaultInjector::schedule_outage_snapshot() {
  schedule_step(random_.draw_duration(500ms, 4s), [this] {
    for (Node* target : cluster_.get_nodes(Role::kTarget)) {
      for (SimulatedMedia& drive : target->drives) {
        if (foreign_drives_.contains(&drive) || (outage_images_.contains(&drive) && random_.draw_boolean())) continue;
        outage_images_.insert_or_assign(&drive, drive.take_snapshot());
      }
    }
    schedule_outage_snapshot();
  });
}

Duration FaultInjector::inject_outage() {
  simulator_.write_trace(TraceLevel::kEvents, "fault outage");
  for (Node& node : cluster_.get_nodes()) cluster_.cut_power(node);
  for (uint64_t count = random_.draw_integer(0, 2); count > 0; --count) {
    Node& target = draw_silently_damaged_target();
    for (SimulatedMedia& drive : target.drives) {
      if (auto image = outage_images_.extract(&drive)) replace_content(target, drive, std::move(image.mapped()));
    }
  }
  const Duration max_delay = random_.draw_duration(1s, kMaxBootDelay);
  for (Node& node : cluster_.get_nodes()) {
    if (random_.draw_boolean(0.3)) set_drive_latency(node, random_.draw_duration(2ms, kMaxSlowStartLatency));
    const bool is_late = random_.draw_boolean(node.role == Role::kTarget ? 0.5 : 0.2);
    const Duration delay(random_.draw_integer(0, (is_late ? max_delay : 1s).count()));
    simulator_.schedule_event(delay, [this, &node] { start_node(node); });
    simulator_.schedule_event(max_delay, [&node] { set_drive_latency(node, DriveFaults().max_latency); });
  }
  return max_delay;
}

}  // namespace zonestore::simulation
