#include "format/zone_header.h"
#include "simulation/faults/fault_injector.h"

namespace zonestore::simulation {
namespace {

constexpr Duration kMaxSlowStartLatency = 100ms;

void set_drive_latency(Node& node, Duration max_latency) {
  for (SimulatedMedia& drive : node.drives) drive.get_faults().max_latency = max_latency;
}

// Returns the ids of the segments to which the target is appending log records.
std::set<SegmentId> list_open_log_segments(const Node& target) {
  std::set<SegmentId> segment_ids;
  for (const SimulatedMedia& drive : target.drives) {
    for (ZoneId zone_id = 0; zone_id < drive.get_zone_table().get_geometry().zone_count; ++zone_id) {
      if (!drive.get_zone_table().get_zone_info(zone_id).is_active()) continue;
      const Result<pb::ZoneHeader> header = decode_zone_header(drive.read_durable_bytes(zone_id).view());
      if (header && header->has_replica() && header->replica().kind() == pb::SEGMENT_KIND_LOG)
        segment_ids.insert(header->replica().segment_id());
    }
  }
  return segment_ids;
}

// Returns the other holders of one such segment.
std::set<const Node*> draw_log_partners(SimulatedCluster& cluster, const Node& target) {
  const std::set<SegmentId> open_ids = list_open_log_segments(target);
  if (open_ids.empty()) return {};
  std::vector segment_ids(open_ids.begin(), open_ids.end());
  const SegmentId segment_id = cluster.get_simulator().get_random().draw_element(segment_ids);
  std::set<const Node*> partners;
  for (const Node* other : cluster.get_nodes(Role::kTarget)) {
    if (other != &target && list_open_log_segments(*other).contains(segment_id)) partners.insert(other);
  }
  return partners;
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
  // In the worst order, which is rare among random ones, only the intact replicas of a rolled-back log are late.
  std::set<const Node*> late_nodes;
  for (uint64_t count = random_.draw_integer(0, 2); count > 0; --count) {
    Node& target = draw_silently_damaged_target();
    if (late_nodes.empty() && random_.draw_boolean()) late_nodes = draw_log_partners(cluster_, target);
    for (SimulatedMedia& drive : target.drives) {
      if (auto image = outage_images_.extract(&drive)) replace_content(target, drive, std::move(image.mapped()));
    }
  }
  const Duration max_delay = random_.draw_duration(1s, kMaxBootDelay);
  for (Node& node : cluster_.get_nodes()) {
    if (random_.draw_boolean(0.3)) set_drive_latency(node, random_.draw_duration(2ms, kMaxSlowStartLatency));
    const bool is_late =
        late_nodes.empty() ? random_.draw_boolean(node.role == Role::kTarget ? 0.5 : 0.2) : late_nodes.contains(&node);
    const Duration delay(random_.draw_integer(0, (is_late ? max_delay : 1s).count()));
    simulator_.schedule_event(delay, [this, &node] { start_node(node); });
    simulator_.schedule_event(max_delay, [this, &node] {
      set_drive_latency(node, DriveFaults().max_latency);
      // The requests that end a drain may all have failed during the outage.
      if (config_.has_type("drain") && node.role != Role::kController) cluster_.request_drain(node, false);
    });
  }
  return max_delay;
}

}  // namespace zonestore::simulation
