#include "controller/target_map.h"

#include <algorithm>
#include <bit>

#include "controller/cluster_summary.h"

namespace zonestore {
namespace {

// Every gateway thread receives each update, so smaller relative changes of free space are not published.
constexpr uint32_t kFreeSpaceResolution = 16;

void publish_free_space(MapLog& map, uint32_t target_id, NodeEntry& node) {
  uint32_t free_zone_count = 0;
  for (const pb::DriveReport& drive : node.drives) {
    if (node.is_drive_writable(drive)) free_zone_count += drive.free_zone_count();
  }
  const auto [lower, higher] = std::minmax(free_zone_count, node.published_free_zone_count);
  if (higher - lower > lower / kFreeSpaceResolution) node.published_free_zone_count = free_zone_count;
  pb::MapEntry entry;
  entry.mutable_free_space()->set_target_id(target_id);
  entry.mutable_free_space()->set_free_zone_count(node.published_free_zone_count);
  entry.mutable_free_space()->mutable_donor_drive_ids()->Add(node.donor_drive_ids.begin(), node.donor_drive_ids.end());
  entry.mutable_free_space()->set_missing_zone_count(std::bit_floor(node.missing_zone_count));
  map.publish_entry(std::move(entry));
}

pb::MapEntry make_target_entry(uint32_t target_id, const NodeEntry& node, pb::TargetState target_state) {
  pb::MapEntry entry;
  pb::MapEntry::Target& target = *entry.mutable_target();
  target.set_target_id(target_id);
  target.set_name(node.record.name());
  target.set_address(node.record.addresses(0));
  target.set_failure_domain(node.failure_domain);
  target.set_boot_id(node.record.boot_id());
  target.set_state(target_state);
  target.set_zone_capacity_bytes(count_writable_zones(node).zone_capacity_bytes);
  target.set_is_draining(node.record.is_draining());
  target.set_is_evacuated(node.record.is_evacuated());
  target.set_is_declared_lost(node.record.is_declared_lost());
  *target.mutable_declared_lost_drive_ids() = node.record.declared_lost_drive_ids();
  for (const pb::DriveReport& drive : node.drives) {
    if (node.is_drive_writable(drive)) {
      target.add_healthy_drive_ids(drive.drive_id());
      target.set_total_zone_count(target.total_zone_count() + drive.total_zone_count());
    } else if (drive.state() == pb::DRIVE_STATE_HEALTHY) {
      target.add_draining_drive_ids(drive.drive_id());
    }
  }
  return entry;
}

}  // namespace

Duration get_restart_grace_period(const ClusterState& state, uint32_t node_id) {
  constexpr Duration kProcessRestartTime = 20s;
  constexpr Duration kServerRebootTime = 10min;
  constexpr uint64_t kNominalCopyBytesPerSecond = uint64_t{1} << 30;
  if (state.config.restart_grace_period) return *state.config.restart_grace_period;
  uint64_t used_bytes = 0;
  // Unlike the last report, the watermarks survive a change of the controller.
  for (const auto& [drive_id, drive] : state.nodes.at(node_id).drive_watermarks)
    used_bytes += (drive.total_zone_count() - drive.free_zone_count()) * drive.zone_capacity_bytes();
  return std::clamp<Duration>(used_bytes / kNominalCopyBytesPerSecond * 1s, kProcessRestartTime, kServerRebootTime);
}

bool has_exceeded_grace_period(const ClusterState& state, const Member& member) {
  if (member.liveness == Liveness::kUp && !member.is_out_of_service()) return false;
  return state.nodes.at(member.id.node_id).record.has_exceeded_grace_period() ||
         (member.is_out_of_service() && member.down_duration >= get_restart_grace_period(state, member.id.node_id));
}

bool is_target_joining(const ClusterState& state, uint32_t target_id) {
  return state.halt_reason.empty() && state.joined_target_ids && !state.joined_target_ids->contains(target_id);
}

pb::TargetState get_target_state(const ClusterState& state, uint32_t target_id) {
  // A target that has returned is not up before etcd says so, or the next controller would not await its new records.
  const pb::NodeRecord& record = state.nodes.at(target_id).record;
  if (record.is_declared_lost() || record.has_exceeded_grace_period()) return pb::TARGET_STATE_LOST;
  const Member& member = state.members.at({.node_id = target_id});
  if (member.is_out_of_service()) {
    return has_exceeded_grace_period(state, member) ? pb::TARGET_STATE_LOST : pb::TARGET_STATE_DOWN;
  }
  // A controller of 0.2.0 may have let an unlisted target store replicas, whose repair must not await the join.
  if (is_target_joining(state, target_id))
    return has_only_unusable_drives(state, target_id) ? pb::TARGET_STATE_LOST : pb::TARGET_STATE_DOWN;
  return member.report_count == 0 ? pb::TARGET_STATE_UNKNOWN : pb::TARGET_STATE_UP;
}

bool is_target_reporting(const ClusterState& state, uint32_t target_id) {
  const Member& member = state.members.at({.node_id = target_id});
  return member.liveness == Liveness::kUp && !member.is_unheard && member.report_count > 0;
}

bool has_only_unusable_drives(const ClusterState& state, uint32_t target_id) {
  return is_target_reporting(state, target_id) &&
         std::ranges::all_of(state.nodes.at(target_id).drives, [](const pb::DriveReport& drive) {
           return drive.state() == pb::DRIVE_STATE_FOREIGN || drive.state() == pb::DRIVE_STATE_FAILED;
         });
}

bool is_drive_serving(const ClusterState& state, uint32_t target_id, uint64_t drive_id) {
  return is_target_reporting(state, target_id) &&
         std::ranges::any_of(state.nodes.at(target_id).drives, [&](const pb::DriveReport& drive) {
           return drive.drive_id() == drive_id && drive.state() == pb::DRIVE_STATE_HEALTHY;
         });
}

void publish_target(ClusterState& state, uint32_t node_id) {
  NodeEntry& node = state.nodes.at(node_id);
  if (!node.is_target()) return;
  const pb::TargetState target_state = get_target_state(state, node_id);
  node.published_state = {node.revision, target_state};
  state.map.publish_entry(make_target_entry(node_id, node, target_state));
  if (target_state == pb::TARGET_STATE_UP) publish_free_space(state.map, node_id, node);
}

void publish_targets(ClusterState& state) {
  for (const auto& [node_id, node] : state.nodes) {
    if (node.is_target() && node.published_state != std::pair(node.revision, get_target_state(state, node_id)))
      publish_target(state, node_id);
  }
}

}  // namespace zonestore
