#pragma once

#include <set>
#include <vector>

#include "controller/cluster_summary.h"

namespace zonestore {

// Decides what becomes of stale drives. They are erased once every segment has three verified copies elsewhere.
//
// If writes or repair need their zones earlier, every range must first find a copy of each segment without them. So a
// cluster whose drives are all old copies waits for the originals. They are then readmitted with their replicas, and
// repair replaces those one by one. Their dead zones are reset only after a second scrub, which reads every copy that
// is the last of its segment. The timeouts only postpone a decision.
//
// Cluster version 1 has no readmission. They are erased instead, as in release 0.3.0, for which every record of that
// copy must have been read, and a last copy must have been repaired if the other drives have room.
class StaleDrivePolicy {
 public:
  enum class Action : uint8_t { kKeep, kReadmit, kErase };

  explicit StaleDrivePolicy(const ClusterState& state) : state_(state) {}

  // Call it with each new summary.
  void record_summary(const ClusterSummary& summary);
  // For the stale drives of the target that runs with `boot_id`.
  Action get_action(uint64_t boot_id) const;
  // Whether a readmitted drive that retains its old replicas may now reset them.
  bool may_end_retention(uint64_t drive_id) const;
  // Sets the fields that ask the ranges for that evidence.
  void request_scrub(pb::Directives& directives) const;

 private:
  bool are_drives_needed(const ClusterSummary& summary) const;
  bool is_summary_current() const;
  Action get_current_action() const;
  void update_readmitted_boots();

  const ClusterState& state_;
  pb::MapVersion summary_version_;
  bool may_readmit_ = false;
  uint64_t scrub_id_ = 0;
  std::vector<uint64_t> retaining_drive_ids_;  // Empty while a scrub for stale drives takes precedence.
  bool are_retained_replicas_redundant_ = false;
  Action action_ = Action::kKeep;
  std::set<uint64_t> readmitted_boot_ids_;            // Of the targets that have yet to carry out a readmission.
  uint64_t min_under_replicated_count_ = UINT64_MAX;  // In the current topology.
  // Values of ClusterState::uptime.
  Duration repair_progress_time_{};
  Duration delay_start_time_{};
};

}  // namespace zonestore
