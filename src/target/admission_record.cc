#include "target/admission_record.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "cluster/cluster_record.h"
#include "cluster/coordinator_keys.h"
#include "cluster/node_id.h"
#include "cluster/target_list.h"
#include "protocol/controller.pb.h"

namespace zonestore {
namespace {

// Absent drives stay listed, so that they can return, up to this count.
constexpr int kMaxListedDriveCount = 256;

}  // namespace

Task<Result<void>> AdmissionRecord::read_keys(Coordinator& coordinator, std::string target_name) {
  key = kDriveGenerationsKeyPrefix + target_name;
  ZS_CO_ASSIGN(const CoordinatorEntry cluster_entry, co_await coordinator.read_key(kClusterKey));
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator.read_key(key));
  ZS_CO_ASSIGN(const CoordinatorEntry halt, co_await coordinator.read_key(kHaltKey));
  ZS_CO_ASSIGN(const CoordinatorEntry rebuild, co_await coordinator.read_key(kRebuildKey));
  if (rebuild.revision != 0) {
    ZS_CO_ASSIGN(const CoordinatorEntry targets, co_await coordinator.read_key(kRebuildTargetsKey));
    if (!rebuild_targets.ParseFromString(targets.value))
      co_return make_error(ErrorCode::kCorruption, "etcd key={} is malformed", kRebuildTargetsKey);
  }
  ZS_CO_ASSIGN(const StoredTargetList stored, co_await read_target_list(coordinator));
  target_list = stored.record.list();
  const uint32_t target_id = compute_node_id(target_name);
  has_joined =
      has_target(target_list, target_id) && !absl::c_linear_search(stored.record.joining_target_ids(), target_id);
  ZS_CO_ASSIGN(const CoordinatorEntry later_cluster_entry, co_await coordinator.read_key(kClusterKey));
  if (later_cluster_entry.revision != cluster_entry.revision)
    co_return make_error(ErrorCode::kConflict, "etcd key={} has just changed", kClusterKey);
  ZS_CO_ASSIGN(const pb::ClusterRecord cluster, decode_cluster_record(cluster_entry.value));
  if (!generations.ParseFromString(entry.value))
    co_return make_error(ErrorCode::kCorruption, "etcd key={} is malformed", key);
  announced_version = get_announced_version(cluster);
  cluster_id = cluster.cluster_id();
  revision = entry.revision;
  cluster_revision = cluster_entry.revision;
  // A rebuild by version 0.2.0 has no id.
  rebuild_id = cluster.rebuild_id() != 0 ? cluster.rebuild_id() : rebuild.revision;
  known_rebuild_ids.insert(cluster.previous_rebuild_ids().begin(), cluster.previous_rebuild_ids().end());
  if (cluster.rebuild_id() != 0) known_rebuild_ids.insert(cluster.rebuild_id());
  rebuild_epoch = cluster.rebuild_epoch();
  rebuild_sequence = cluster.rebuild_sequence();
  has_halt_key = halt.revision != 0;
  if (rebuild_id == 0 && generations.drives().empty()) {
    // A restored snapshot may predate this target. The controller's restart then has begun a further term.
    ZS_CO_ASSIGN(const CoordinatorEntry leader_entry, co_await coordinator.read_key(kLeaderKey));
    pb::LeaderRecord leader;
    is_certainly_new_target = leader.ParseFromString(leader_entry.value) && leader.term() <= 1;
  }
  co_return {};
}

AdmissionRecord::DriveList::const_iterator AdmissionRecord::find_listed_drive(uint64_t drive_id) const {
  return std::ranges::find(generations.drives(), drive_id, &pb::DriveGenerations::Drive::drive_id);
}

pb::DriveGenerations::Drive& AdmissionRecord::get_listed_drive(uint64_t drive_id) {
  const auto index = static_cast<int>(find_listed_drive(drive_id) - generations.drives().begin());
  if (index < generations.drives_size()) return *generations.mutable_drives(index);
  if (generations.drives_size() >= kMaxListedDriveCount) unlist_drive(generations.drives(0).drive_id());
  pb::DriveGenerations::Drive& listed = *generations.add_drives();
  listed.set_drive_id(drive_id);
  return listed;
}

void AdmissionRecord::unlist_drive(uint64_t drive_id) {
  const auto listed = find_listed_drive(drive_id);
  if (listed != generations.drives().end()) generations.mutable_drives()->erase(listed);
}

}  // namespace zonestore
