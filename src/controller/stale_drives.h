#pragma once

#include "controller/cluster_summary.h"

namespace zonestore {

// Decides what becomes of stale drives. They are erased once every segment has three verified copies elsewhere.
//
// If writes or repair cannot proceed without their zones, they are readmitted with their replicas instead. That needs
// no evidence about other copies, because nothing is erased: repair and GC then replace and reset their zones one by
// one, as on any other drive. But every range must know the end of its log without them, so a cluster whose drives are
// all old copies waits for the originals. The timeouts only postpone a decision.
class StaleDrivePolicy {
 public:
  enum class Action : uint8_t { kKeep, kReadmit, kErase };

  explicit StaleDrivePolicy(const ClusterState& state) : state_(state) {}

  // Call it with each new summary.
  void record_summary(const ClusterSummary& summary);
  Action get_action() const;

 private:
  Action select_action(const ClusterSummary& summary) const;

  const ClusterState& state_;
  pb::MapVersion summary_version_;
  Action action_ = Action::kKeep;
  uint64_t min_under_replicated_count_ = UINT64_MAX;  // In the current topology.
  // Values of ClusterState::uptime.
  Duration repair_progress_time_{};
  Duration action_change_time_{};
};

}  // namespace zonestore
