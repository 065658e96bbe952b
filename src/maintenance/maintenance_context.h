#pragma once

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <map>
#include <set>

#include "maintenance/maintenance_config.h"
#include "maintenance/space_monitor.h"
#include "protocol/keys.h"
#include "range/range.h"
#include "segment/segment_allocator.h"

namespace zonestore {

// What the maintenance components of one range share.
struct MaintenanceContext : SegmentServices {
  const MaintenanceConfig& config;
  SpaceMonitor& space;
  Range& range;
  // The topology version at the start of each running copy, whose destination the segment table may not list yet.
  mutable std::multiset<uint64_t> copy_topology_versions = {};

  // Lists a copy in copy_topology_versions until the result is destroyed.
  [[nodiscard]] auto register_copy() const {
    const auto entry = copy_topology_versions.insert(view.get_topology_version());
    return absl::Cleanup([this, entry] { copy_topology_versions.erase(entry); });
  }

  CodingPolicy get_coding_policy() const { return decode_coding_policy(view.get_coding_policy()); }

  // True if another range may refer to the segment.
  bool is_shared(const pb::Segment& segment) const {
    return !contains_interval(range.get_root().interval(), segment.interval());
  }

  // True while the segment is in the root or is being written or repaired.
  bool is_in_use(SegmentId segment_id) const {
    return range.get_allocator().is_pinned(segment_id) || range.is_in_root(segment_id);
  }

  // The pointer is valid until the caller suspends.
  const pb::Segment* find_segment(SegmentId segment_id) const {
    const auto entry = range.get_segments().find(segment_id);
    return entry == range.get_segments().end() ? nullptr : &entry->second;
  }

  // Errors: kConflict, if the segment is in use or unreferenced, or its replicas are no longer those of `copy`.
  Result<void> check_unchanged(const pb::Segment& copy) const {
    const SegmentId segment_id = copy.segment_id();
    const pb::Segment* entry = find_segment(segment_id);
    if (entry != nullptr && entry->replica_version() == copy.replica_version() && !is_in_use(segment_id) &&
        range.is_referenced(segment_id)) {
      return {};
    }
    return make_error(ErrorCode::kConflict, "segment_id={:016x} has changed since GC chose it", segment_id);
  }

  // Returns the replicas that this range's data needs as backing replicas, by the id of their own segment. The result
  // only shrinks for a segment that the range no longer refers to.
  std::map<SegmentId, std::set<uint64_t>> list_backing_replicas() const {
    std::map<SegmentId, std::set<uint64_t>> replica_ids;
    for (const auto& [segment_id, segment] : range.get_segments()) {
      if (segment.backing_extents().empty() || !range.is_referenced(segment_id)) continue;
      for (const pb::BackingExtent& extent : segment.backing_extents())
        replica_ids[extent.source_segment_id()].insert(extent.source().replica_id());
    }
    return replica_ids;
  }

  // Calls `visit` for each entry of the segment table, in short steps. `visit` must not remove entries.
  template <std::invocable<const pb::Segment&> Visitor>
  Task<> scan_segments(Visitor visit) const {
    constexpr size_t kEntriesPerStep = 128;
    const auto& segments = range.get_segments();
    size_t visited_count = 0;
    for (auto entry = segments.begin(); entry != segments.end();) {
      const SegmentId segment_id = entry->first;
      visit((entry++)->second);
      if (++visited_count % kEntriesPerStep != 0) continue;
      co_await runtime.wait_for_step();
      entry = segments.upper_bound(segment_id);
    }
  }

  // Returns `interval`, lengthened for a large segment table so that periodic scans use a bounded share of the thread.
  Duration scale_interval(Duration interval, Duration minimum_per_segment) const {
    return std::max(interval, minimum_per_segment * std::ssize(range.get_segments()));
  }
};

}  // namespace zonestore
