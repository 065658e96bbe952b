#pragma once

#include <set>
#include <string>

#include "cluster/coordinator.h"
#include "format/zone.pb.h"
#include "protocol/cluster_version.h"

namespace zonestore {

// What etcd has about one target and its cluster, as one admission of drives reads and updates it.
struct AdmissionRecord {
  using DriveList = google::protobuf::RepeatedPtrField<pb::DriveGenerations::Drive>;

  Task<Result<void>> read_keys(Coordinator& coordinator, std::string target_name);

  DriveList::const_iterator find_listed_drive(uint64_t drive_id) const;
  // Lists the drive if it is not listed.
  pb::DriveGenerations::Drive& get_listed_drive(uint64_t drive_id);
  void unlist_drive(uint64_t drive_id);

  pb::DriveGenerations generations;
  // Of `generations`.
  std::string key;
  int64_t revision = 0;
  uint64_t cluster_id = 0;
  int64_t cluster_revision = 0;
  ClusterVersion announced_version;
  pb::TargetList target_list;
  uint64_t rebuild_id = 0;
  std::set<uint64_t> known_rebuild_ids;  // Empty unless a rebuild with an id has completed in this etcd.
  pb::RebuildTargets rebuild_targets;
  uint64_t rebuild_epoch = 0;
  uint64_t rebuild_sequence = 0;
  bool has_joined = false;  // Whether `target_list` lets the target have replicas.
  bool has_halt_key = false;
  bool is_certainly_new_target = false;
};

}  // namespace zonestore
