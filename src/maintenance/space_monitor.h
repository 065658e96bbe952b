#pragma once

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "maintenance/maintenance_config.h"
#include "policy/fill_ceiling.h"
#include "protocol/controller.pb.h"
#include "segment/segment_services.h"

namespace zonestore {

// Free zone counts of one target, in ascending order.
struct Watermarks {
  double reserve = 0;   // The floor of ZONE_CLASS_DATA.
  double throttle = 0;  // Writes slow down sharply.
  double collect = 0;   // GC starts to copy.
};

// Writes slow down as far as needed to keep the mean pressure below this.
inline constexpr double kOverloadPressure = 0.55;

// The space for new segments, each of which needs three failure domains.
struct Headroom {
  // Rises from 0 at the collect watermarks to 1 at the reserves.
  double get_pressure() const { return std::max(0.0, 1 - (bytes / std::max(1.0, collect_bytes))); }
  bool is_low() const { return get_pressure() >= kOverloadPressure; }

  size_t domain_count = 0;
  double bytes = 0;             // Above the reserves, counting one replica.
  double throttle_bytes = 0;    // The value of `bytes` when every target is at its throttle watermark.
  double collect_bytes = 0;     // The same for the collect watermark.
  double reserve_fraction = 0;  // The reserves, relative to all zones.
  bool needs_collection = false;
  double mean_pressure = 0;  // Over the duration of some tens of evacuations.
  // GC's rate for all ranges together. It grows with the square of the targets' pressures.
  double victims_per_second = 0;
};

// One gateway thread's estimate of the cluster's free space.
class SpaceMonitor {
 public:
  SpaceMonitor(SegmentServices& services, const MaintenanceConfig& config) : services_(services), config_(config) {}

  void set_cluster_space(pb::ClusterSpace space);
  const pb::ClusterSpace& get_cluster_space() const { return cluster_space_; }
  double get_live_fraction() const;
  // True if waiting for GC and for moves is pointless: only deletes or more drives can provide space.
  bool is_cluster_full() const;
  // True if the third copies wait: because they would leave GC too few free zones, or while writes wait for those.
  bool must_postpone_repair();
  // True if GC is slow because of the fill, or will be once all data has three copies.
  bool lacks_capacity() const;
  // Like exceeds_fill_ceiling(), but also true if the floors and the open segments leave GC too little garbage. Targets
  // with few zones reach that at a lower fill.
  bool exceeds_usable_capacity() const;
  // By how much the live bytes can grow until then.
  uint64_t get_spare_bytes() const;
  // Errors: kNoSpace, if the free zones cannot supply the first segments and the reserve of that many more ranges.
  Result<void> admit_ranges(uint32_t added_count);

  Watermarks get_watermarks(const TargetInfo& target) const;
  // Rises from 0 at the target's collect watermark to 1 at its reserve, and is smoothed. 0 if it accepts no writes.
  double get_target_pressure(uint32_t target_id) { return get_target_space(target_id).pressure; }
  // How many zones GC may fill on the target before it frees one. 0 if it accepts no writes.
  double count_spare_zones(uint32_t target_id) { return get_target_space(target_id).spare_zone_count; }
  // False if a copy to the target would fail, or would hold up GC.
  bool accepts_copies(uint32_t target_id) { return get_target_space(target_id).accepts_copies; }
  bool is_above_throttle(uint32_t target_id) { return get_target_space(target_id).is_above_throttle; }
  // `is_late` means that the target took much longer than the others for the same copy.
  void record_copy(uint32_t target_id, bool is_late);
  // `copy_duration` is the part of `duration` in which the targets copied.
  void record_evacuation(Duration duration, Duration copy_duration);
  // The time unit of GC's and writes' pacing. It is the minimum of the recent samples, so a fault does not outlast
  // them.
  Duration get_evacuation_duration() const;
  // At most a few milliseconds old.
  const Headroom& get_headroom();

 private:
  struct TargetSpace {
    double pressure = 0;
    double spare_zone_count = 0;
    bool accepts_copies = false;
    bool is_above_throttle = false;
  };
  struct TargetHistory {
    std::optional<TimePoint> suspicion_time;
    std::optional<TimePoint> late_start_time;  // Every copy since then was late.
    TimePoint exclusion_end_time;
    double mean_pressure = 0;
  };

  double get_garbage_fraction() const;
  double get_usable_fraction() const;
  // Returns the free zones above the collect watermarks that some segment could use, relative to the capacity.
  double compute_surplus_fraction() const;
  // Returns the fraction of a target's zones beyond which its free zones are no headroom.
  double compute_max_free_fraction() const;
  TargetSpace get_target_space(uint32_t target_id);
  TargetSpace compute_target_space(const TargetInfo& target, const Watermarks& watermarks, double free_zone_count,
                                   double sample_weight);

  SegmentServices& services_;
  const MaintenanceConfig& config_;
  pb::ClusterSpace cluster_space_;
  double surplus_fraction_ = 0;
  bool can_free_zones_ = true;  // By GC, or by moves of replicas.
  boost::unordered_flat_map<uint32_t, TargetHistory> histories_;
  std::array<std::optional<Duration>, 4> evacuation_durations_;
  size_t evacuation_count_ = 0;
  double mean_copy_share_ = 1;  // Of an evacuation's duration.
  Headroom headroom_;
  boost::unordered_flat_map<uint32_t, TargetSpace> target_spaces_;  // Computed with headroom_.
  TimePoint headroom_time_ = services_.runtime.get_time() - 1h;
  TimePoint space_seen_time_ = services_.runtime.get_time();  // When the cluster last had headroom or garbage.
};

}  // namespace zonestore
