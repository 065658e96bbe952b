#pragma once

#include "controller/cluster_summary.h"

namespace zonestore {

// Decides what becomes of stale drives. They are erased once every segment has three verified copies elsewhere.
//
// If writes or repair need their zones earlier, every range must first find a copy of each segment without them. So a
// cluster whose drives are all old copies waits for the originals. They are then readmitted with their replicas, and
// repair and GC replace and reset their zones one by one. The timeouts only postpone a decision.
//
// Cluster version 1 has no readmission. They are erased instead, as in release 0.3.0, for which every record of that
// copy must have been read, and a last copy must have been repaired if the other drives have room.
class StaleDrivePolicy {
 public:
  enum class Action : uint8_t { kKeep, kReadmit, kErase };

  explicit StaleDrivePolicy(const ClusterState& state) : state_(state) {}

  // Call it with each new summary.
  void record_summary(const ClusterSummary& summary);
  Action get_action() const;
  // Sets the fields that ask the ranges for that evidence.
  void request_scrub(pb::Directives& directives) const;

 private:
  bool are_drives_needed(const ClusterSummary& summary) const;

  const ClusterState& state_;
  pb::MapVersion summary_version_;
  bool may_readmit_ = false;
  uint64_t scrub_id_ = 0;
  Action action_ = Action::kKeep;
  uint64_t min_under_replicated_count_ = UINT64_MAX;  // In the current topology.
  // Values of ClusterState::uptime.
  Duration repair_progress_time_{};
  Duration delay_start_time_{};
};

}  // namespace zonestore
