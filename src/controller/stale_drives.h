#pragma once

#include "controller/cluster_summary.h"

namespace zonestore {

// Decides when stale drives are erased. That takes evidence from every range that each segment has copies elsewhere:
//
//   Repair has ended                                  three verified copies
//   The other drives have no zones for repair         two
//   Repair cannot fit, or makes no progress           two, or one if the other drives have no zone for a second
//   Without those drives no segment can be placed     one
//
// With fewer than three, every record of one copy must also have been read since the drives became stale.
// The timeouts only postpone an erasure.
class StaleDrivePolicy {
 public:
  explicit StaleDrivePolicy(const ClusterState& state) : state_(state) {}

  // Call it with each new summary.
  void record_summary(const ClusterSummary& summary);
  bool may_erase_drives() const;
  // See pb::Directives.
  uint64_t get_scrub_id() const { return scrub_id_; }

 private:
  bool has_sufficient_copies(const ClusterSummary& summary) const;

  const ClusterState& state_;
  pb::MapVersion summary_version_;
  uint64_t scrub_id_ = 0;
  bool has_intact_copies_ = false;                    // Repair or that scrub has read them.
  uint64_t min_under_replicated_count_ = UINT64_MAX;  // In the current topology.
  // Values of ClusterState::uptime.
  Duration repair_progress_time_{};
  Duration insufficient_copies_time_{};
};

}  // namespace zonestore
