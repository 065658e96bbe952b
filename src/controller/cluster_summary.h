#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/zone_sizes.h"
#include "controller/cluster_state.h"
#include "format/record_limits.h"

namespace zonestore {

inline constexpr size_t kRequiredFailureDomainCount = kReplicaCount;

// Totals over the latest reports.
struct ClusterSummary {
  bool is_fully_readable() const { return is_complete && !has_down_target && unreadable_segments == 0; }
  // The current boots of the targets have confirmed three intact replicas of every segment.
  bool is_fully_replicated() const {
    return is_fully_readable() && under_replicated_segments == 0 && unverified_segments == 0;
  }
  // No segment refers to a draining, failed or lost drive.
  bool is_evacuated() const { return is_fully_replicated() && draining_segments == 0; }

  // The replicas or members per segment, weighted by its live bytes.
  double get_mean_width() const;

  uint64_t min_zone_capacity = 0;  // See choose_min_zone_capacity().
  // Of the writable drives of the targets that are up, unless their zones are smaller than that. Larger zones
  // count as that size.
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t zone_count = 0;
  uint64_t free_zone_count = 0;
  uint64_t active_zone_limit = 0;
  std::map<std::string, uint64_t> domain_capacity_bytes;
  std::map<std::string, uint64_t> domain_free_zone_counts;  // Without the zones that targets refuse to GC.
  std::set<std::string> writable_or_stale_domains;          // Stale drives count too.
  bool has_unknown_target = false;
  bool has_down_target = false;  // Within its restart grace period, so its replicas may yet be lost.
  bool has_lost_target = false;
  bool has_waiting_drive = false;
  // The median of the failure domains' median wall clock readings, which no single host can falsify. 0 unless targets
  // in three domains are up.
  int64_t reference_time_ms = 0;

  uint64_t live_bytes = 0;
  uint64_t missing_bytes = 0;
  uint64_t data_bytes = 0;  // See pb::RangeReport for these two.
  uint64_t replica_bytes = 0;
  bool has_coded_data = false;
  bool has_exact_live_bytes = true;
  uint64_t kept_trip_bytes = 0;  // As three replicas, even if they are coded. live_bytes includes the trips.
  uint64_t index_bytes = 0;
  std::vector<pb::EventBacklog> event_backlogs;
  uint64_t under_replicated_segments = 0;
  uint64_t unverified_segments = 0;  // See pb::RangeReport for these three.
  uint64_t single_copy_segments = 0;
  uint64_t no_intact_copy_segments = 0;
  bool lacks_repair_zones = false;          // In any range.
  bool has_repairable_single_copy = false;  // A range has single_copy_segments, and the zones to repair one.
  uint64_t unreadable_segments = 0;
  uint64_t draining_segments = 0;
  bool is_complete = false;  // Every range serves, and has reported since the last topology change in `map_version`.
  // The same and no segment is unreadable, except for ranges that are closing, or whose recovery has read its log and
  // cannot allocate a segment.
  bool awaits_only_placement = false;
  bool has_verified_copies = false;  // Every range has verified a copy of each segment in the current topology.
  pb::MapVersion map_version;
};

// Returns the count and the smallest capacity of the zones on the writable drives. The result refers to `node`.
TargetZones count_writable_zones(const NodeEntry& node);
ClusterSummary summarize_cluster(const ClusterState& state);
UsageMap collect_usage(const ClusterState& state);
// For the status: the live bytes on the drives that `summary.capacity_bytes` counts.
uint64_t estimate_live_bytes(const ClusterState& state, const ClusterSummary& summary, const UsageMap& usage);
pb::ClusterSpace make_cluster_space(const ClusterState& state, const ClusterSummary& summary);

}  // namespace zonestore
