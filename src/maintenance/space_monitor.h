#pragma once

#include <algorithm>
#include <cstdint>

#include "maintenance/maintenance_config.h"
#include "protocol/controller.pb.h"
#include "segment/segment_services.h"

namespace zonestore {

// Free zone counts of one target, in ascending order.
struct Watermarks {
  double reserve = 0;   // Kept for the log, deletes, checkpoints, failover and GC. Writes that add data stop here.
  double throttle = 0;  // Writes slow down sharply, and repair of segments with two copies waits.
  double collect = 0;   // GC starts to copy.
};

// The space for new segments, each of which needs three failure domains.
struct Headroom {
  // Rises from 0 at the collect watermarks to 1 at the reserves.
  double get_pressure() const { return std::max(0.0, 1 - (bytes / std::max(1.0, collect_bytes))); }

  size_t domain_count = 0;
  double bytes = 0;           // Above the reserves, counting one replica.
  double throttle_bytes = 0;  // The value of `bytes` when every target is at its throttle watermark.
  double collect_bytes = 0;   // The same for the collect watermark.
  bool needs_collection = false;
  size_t gc_segment_count = 0;  // How many new segments each range may fill before it has freed one.
};

// One gateway thread's estimate of the cluster's free space.
class SpaceMonitor {
 public:
  SpaceMonitor(SegmentServices& services, const MaintenanceConfig& config) : services_(services), config_(config) {}

  void set_cluster_space(pb::ClusterSpace space);
  const pb::ClusterSpace& get_cluster_space() const { return cluster_space_; }
  double get_live_fraction() const;
  // True if waiting for GC is pointless: only deletes or more drives can provide space.
  bool is_cluster_full() const;
  // True if the cluster cannot afford the third copy of data that has lost one.
  bool lacks_repair_space();
  // Errors: kNoSpace, if the free zones cannot supply the first segments and the reserve of that many more ranges.
  Result<void> admit_ranges(uint32_t added_count);

  Watermarks get_watermarks(const TargetInfo& target) const;
  // Rises from 0 at the target's collect watermark to 1 at its reserve. 0 if it accepts no writes.
  double get_target_pressure(uint32_t target_id) const;
  // In [0, 1]: how much the segment's targets need its zones.
  double get_segment_pressure(const pb::Segment& segment);
  // How many zones GC may fill on each of the segment's targets before it frees one. 0 if one accepts no writes.
  double count_spare_zones(const pb::Segment& segment) const;
  // At most a few milliseconds old.
  const Headroom& get_headroom();

 private:
  SegmentServices& services_;
  const MaintenanceConfig& config_;
  pb::ClusterSpace cluster_space_;
  double placeable_segment_count_ = 0;
  Headroom headroom_;
  TimePoint headroom_expiry_time_;
  TimePoint space_seen_time_ = services_.runtime.get_time();  // When the cluster last had headroom or garbage.
};

}  // namespace zonestore
