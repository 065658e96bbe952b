#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "format/record_limits.h"
#include "segment/segment_services.h"

namespace zonestore {

// Marks a segment as work in progress, which GC, repair and orphan collection skip, until every copy of the pin is
// destroyed or reset. A default-constructed pin marks nothing. A pin may outlive its allocator.
using SegmentPin = std::shared_ptr<const SegmentId>;

using SegmentMap = std::map<SegmentId, pb::Segment>;

struct AllocatedSegment {
  pb::Segment segment;
  SegmentPin pin;
};

// Creates the segments and replicas of one range in one epoch.
class SegmentAllocator {
 public:
  SegmentAllocator(SegmentServices& services, uint64_t range_id, uint64_t epoch, pb::KeyInterval interval);

  // Reserves zones of `hint.zone_class` for all its replicas, or for none. The segment is pinned from before its first
  // AllocateZone request. If a target is silent for the hedge delay, other targets are tried concurrently.
  // Errors: kNoSpace, if the class is exhausted; kUnavailable, whose message names the cause.
  Task<Result<AllocatedSegment>> allocate_segment(pb::SegmentKind kind, PlacementHint hint = {}) {
    return place_segment(kind, std::move(hint), /*is_standby=*/false);
  }
  // The same for a log segment without reservations. It serves read barriers even on a full cluster.
  Task<Result<AllocatedSegment>> allocate_standby(PlacementHint hint) {
    return place_segment(pb::SEGMENT_KIND_LOG, std::move(hint), /*is_standby=*/true);
  }
  // Allocates an empty replacement for the replica at `replica_index` of `segment`, which the caller has pinned.
  Task<Result<pb::Replica>> allocate_repair_replica(pb::Segment segment, int replica_index, uint32_t target_id,
                                                    pb::ZoneClass zone_class);

  SegmentPin pin_segment(SegmentId segment_id);
  bool is_pinned(SegmentId segment_id) const { return pinned_ids_->contains(segment_id); }
  // Returns a lower bound for the ids of this epoch's segments that may still be added to `table`.
  SegmentId find_first_pending_id(const SegmentMap& table) const;

  // The last RangeRoot.sequence that is known to be committed. It never decreases.
  void set_root_sequence(uint64_t sequence) { root_sequence_ = std::max(root_sequence_, sequence); }
  uint64_t get_root_sequence() const { return root_sequence_; }

  // Seals the replicas in the background. Best effort: targets also seal idle replicas by themselves.
  void seal_segment(const pb::Segment& segment);
  // Resets the replicas in the background. Best effort: orphan collection finds the rest. Requires: this epoch
  // allocated the segment, and neither the root nor its checkpoint needs it.
  void discard_segment(const pb::Segment& segment);

  PlacementState& get_placement_state() { return placement_state_; }

 private:
  struct Attempt;
  using Allocation = pb::AllocateZoneResponse::Allocation;

  Task<Result<AllocatedSegment>> place_segment(pb::SegmentKind kind, PlacementHint hint, bool is_standby);
  Result<TargetIds> choose_targets(const PlacementHint& hint);
  void start_attempt(Attempt& attempt, pb::SegmentKind kind, const TargetIds& target_ids, const PlacementHint& hint,
                     bool is_standby, Condition& progress);
  pb::AllocateZoneRequest make_request(const pb::Segment& segment, uint32_t target_id, pb::ZoneClass zone_class) const;
  Task<Result<Allocation>> allocate_replica(pb::AllocateZoneRequest request);
  void discard_replica(const pb::Replica& replica);

  SegmentServices& services_;
  uint64_t range_id_;
  uint64_t epoch_;
  pb::KeyInterval interval_;
  SegmentId next_segment_id_;
  uint64_t root_sequence_ = 0;
  PlacementState placement_state_;
  std::shared_ptr<std::multiset<SegmentId>> pinned_ids_ = std::make_shared<std::multiset<SegmentId>>();
};

}  // namespace zonestore
