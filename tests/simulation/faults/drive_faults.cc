#include <algorithm>
#include <ranges>

#include "cluster/placeable_space.h"
#include "format/zone_header.h"
#include "simulation/faults/fault_injector.h"
#include "target/target_node.h"

namespace zonestore::simulation {

SimulatedMedia& FaultInjector::draw_drive(Node& target) {
  const size_t index = random_.draw_integer(0, target.drives.size() - 1);
  simulator_.write_trace(TraceLevel::kEvents, "fault affects {} drive={}", target.process.get_name(), index);
  return target.drives[index];
}

std::optional<ZoneId> FaultInjector::draw_written_zone(const SimulatedMedia& drive) {
  const ZoneTable& table = drive.get_zone_table();
  const bool includes_full_zones = random_.draw_boolean();
  std::vector<ZoneId> zone_ids;
  for (ZoneId zone_id = 0; zone_id < table.get_geometry().zone_count; ++zone_id) {
    const ZoneInfo zone = table.get_zone_info(zone_id);
    if (zone.is_active() || (includes_full_zones && zone.state == ZoneState::kFull)) zone_ids.push_back(zone_id);
  }
  if (zone_ids.empty()) return std::nullopt;
  const ZoneId zone_id = random_.draw_element(zone_ids);
  simulator_.write_trace(TraceLevel::kEvents, "fault affects zone_id={}", zone_id);
  return zone_id;
}

Node& FaultInjector::draw_damaged_target() {
  if (damaged_targets_.size() == kMaxDamagedTargetCount) return *random_.draw_element(damaged_targets_);
  return *damaged_targets_.emplace_back(&cluster_.draw_node(Role::kTarget));
}

Node& FaultInjector::draw_silently_damaged_target() {
  if (silently_damaged_target_ == nullptr || config_.has_two_silent_losses)
    silently_damaged_target_ = &draw_damaged_target();
  return *silently_damaged_target_;
}

void FaultInjector::slow_drive() {
  DriveFaults& faults = draw_drive(cluster_.draw_node(Role::kTarget)).get_faults();
  faults.is_paused = random_.draw_boolean();
  faults.max_latency = random_.draw_duration(2ms, 500ms);
  faults.max_finish_latency = 900ms;
  schedule_undo([&faults] {
    faults.is_paused = false;
    faults.max_latency = DriveFaults().max_latency;
    faults.max_finish_latency = DriveFaults().max_finish_latency;
  });
}

void FaultInjector::fail_drive_commands() {
  // A read error makes a replica count as damaged.
  const bool fails_reads = random_.draw_boolean(0.3);
  DriveFaults& faults =
      draw_drive(fails_reads ? draw_damaged_target() : cluster_.draw_node(Role::kTarget)).get_faults();
  double& probability = fails_reads ? faults.read_failure_probability : faults.append_failure_probability;
  probability = random_.draw_value({0.02, 0.1, 0.5});
  schedule_undo([&probability] { probability = 0; });
}

void FaultInjector::finish_active_zone() {
  SimulatedMedia& drive = draw_drive(cluster_.draw_node(Role::kTarget));
  if (const auto zone_id = draw_written_zone(drive)) drive.force_zone_state(*zone_id, ZoneState::kFull);
}

void FaultInjector::fail_drive() {
  Node& target = draw_damaged_target();
  SimulatedMedia& drive = draw_drive(target);
  drive.get_faults().is_failed = random_.draw_boolean();
  drive.get_faults().flush_failure_probability = 0.5;
  // The operator reseats or replaces the drive.
  schedule_undo([this, &target, &drive] {
    cluster_.cut_power(target);
    drive.get_faults() = {};
    if (random_.draw_boolean()) replace_content(target, drive, std::nullopt);
    start_node(target);
  });
}

void FaultInjector::replace_content(Node& target, SimulatedMedia& drive,
                                    std::optional<SimulatedMedia::Snapshot> image) {
  if (&target == lost_target_) image.reset();
  simulator_.write_trace(TraceLevel::kEvents, "{} a drive of {}", image ? "roll back" : "wipe",
                         target.process.get_name());
  target.process.crash_process();
  durability_.replace_drive(drive, [&] { image ? drive.restore_snapshot(*std::move(image)) : drive.wipe_content(); });
  start_drive_polls();
}

void FaultInjector::wipe_drives() {
  Node& target = draw_damaged_target();
  for (uint64_t count = random_.draw_integer(1, 3); count > 0; --count) {
    replace_content(target, draw_drive(target), std::nullopt);
  }
  schedule_restart(target);
}

// At most one target per run never returns, and only if the others have the capacity to repair its data.
void FaultInjector::lose_target() {
  constexpr double kMinRemainingSegmentCount = 44;
  if (lost_target_ != nullptr) return;
  Node& target = draw_damaged_target();
  std::map<size_t, size_t> remaining_zone_counts;
  for (const Node* other : cluster_.get_nodes(Role::kTarget)) {
    if (other == &target) continue;
    remaining_zone_counts[other->failure_domain] += other->drives.size() * other->drives[0].get_state().zones.size();
  }
  if (compute_placeable_space(remaining_zone_counts) < kMinRemainingSegmentCount) return;
  lost_target_ = &target;
  for (SimulatedMedia& drive : target.drives) replace_content(target, drive, std::nullopt);
  pending_undos_.emplace(next_undo_id_++, [this] {
    cluster_.get_client_process().deliver_input([this] { operator_scope_.spawn(run_operator()); });
  });
}

// The image is from before a restart of the target, so the drive's generation exposes it.
void FaultInjector::roll_back_drive() {
  Node& target = draw_damaged_target();
  SimulatedMedia& drive = draw_drive(target);
  if (foreign_drives_.contains(&drive)) return;
  target.process.crash_process();
  start_node(target);
  schedule_step(random_.draw_duration(100ms, 8s), [this, &target, &drive, image = drive.take_snapshot()]() mutable {
    if (!target.process.is_running() || !target.target->is_ready()) return;
    replace_content(target, drive, std::move(image));
    schedule_restart(target);
  });
}

// The image may be newer than anything that the target has reported about the drive.
void FaultInjector::roll_back_drive_undetectably() {
  Node& target = draw_silently_damaged_target();
  SimulatedMedia& drive = draw_drive(target);
  if (foreign_drives_.contains(&drive)) return;
  schedule_step(random_.draw_duration(1ms, 8s), [this, &target, &drive, image = drive.take_snapshot()]() mutable {
    replace_content(target, drive, std::move(image));
    schedule_restart(target);
  });
}

// A target gets a copy of another target's drive, until the operator wipes it.
void FaultInjector::insert_foreign_drive() {
  Node& target = draw_damaged_target();
  const Node& source = cluster_.draw_node(Role::kTarget);
  if (std::ranges::count(damaged_targets_, &source) > 0) return;
  SimulatedMedia& drive = draw_drive(target);
  replace_content(target, drive, source.drives.front().take_snapshot());
  start_node(target);
  foreign_drives_.insert(&drive);
  schedule_undo([this, &target, &drive] {
    foreign_drives_.erase(&drive);
    replace_content(target, drive, std::nullopt);
    start_node(target);
  });
}

void FaultInjector::corrupt_zones() {
  // Damage to a zone's last records looks like a torn write.
  SimulatedMedia& drive = draw_drive(draw_silently_damaged_target());
  for (uint64_t count = random_.draw_log_uniform(1, 8); count > 0; --count) {
    const auto zone_id = draw_written_zone(drive);
    if (!zone_id) continue;
    durability_.declare_zone_damaged(drive, *zone_id);
    drive.inject_bit_rot(*zone_id);
  }
}

void FaultInjector::corrupt_open_members() {
  Node& target = draw_silently_damaged_target();
  for (SimulatedMedia& drive : target.drives) {
    for (ZoneId zone_id = 0; zone_id < drive.get_zone_table().get_geometry().zone_count; ++zone_id) {
      if (!drive.get_zone_table().get_zone_info(zone_id).is_active()) continue;
      const Result<pb::ZoneHeader> header = decode_zone_header(drive.read_durable_bytes(zone_id).view());
      if (!header || !header->replica().has_coding()) continue;
      simulator_.write_trace(TraceLevel::kEvents, "bit rot affects {} zone_id={}", target.process.get_name(), zone_id);
      durability_.declare_zone_damaged(drive, zone_id);
      drive.inject_bit_rot(zone_id);
    }
  }
}

void FaultInjector::replace_unidentifiable_drives() {
  for (Node* target : damaged_targets_) {
    for (SimulatedMedia& drive : target->drives) {
      if (target->get_reported_state(drive) != pb::DRIVE_STATE_FOREIGN) continue;
      const ZoneTable& table = drive.get_zone_table();
      const auto has_header = [&](ZoneId zone_id) {
        const ZoneInfo zone = table.get_zone_info(zone_id);
        return zone.state != ZoneState::kEmpty && !zone.is_defective() &&
               decode_zone_header(drive.read_durable_bytes(zone_id).view()).has_value();
      };
      if (std::ranges::any_of(std::views::iota(ZoneId{0}, table.get_geometry().zone_count), has_header)) continue;
      simulator_.schedule_event(0s, [this, target, &drive] {
        replace_content(*target, drive, std::nullopt);
        start_node(*target);
      });
    }
  }
}

void FaultInjector::disable_zone() {
  // More would destroy the whole reserve of a full target, which then cannot even log a delete.
  constexpr int kMaxDisabledZoneCount = 4;
  if (++disabled_zone_count_ > kMaxDisabledZoneCount) return;
  SimulatedMedia& drive = draw_drive(draw_damaged_target());
  const auto zone_id = draw_written_zone(drive);
  if (!zone_id) return;
  durability_.declare_zone_damaged(drive, *zone_id);
  drive.force_zone_state(*zone_id, random_.draw_value({ZoneState::kOffline, ZoneState::kReadOnly}));
}

}  // namespace zonestore::simulation
