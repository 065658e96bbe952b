#pragma once

#include <set>
#include <span>

#include "maintenance/maintenance_context.h"
#include "maintenance/shared_segments.h"

namespace zonestore {

// Removes dead segments from a range's table. Every zone reset goes through it. A segment stays in the table
// while one of its replicas is a backing replica, and only its other replicas are reset.
class SegmentReleaser {
 public:
  SegmentReleaser(const MaintenanceContext& context, const SharedSegments& shared)
      : context_(context), shared_(shared) {}

  // Commits the requested releases in batches, and resets their zones. Never ends.
  Task<> run();
  // Requires: this range is the segment's primary, and no other range refers to it.
  void request_release(SegmentId segment_id);

  // Resets zones in the background, unless resets are blocked. Orphan collection repeats a reset that is lost.
  // Requires: Range::commit_release() has succeeded since the caller found that nothing lists the replicas,
  // or no log record has ever named them.
  void reset_replicas(std::span<const pb::Replica> replicas) const;
  // Resets are blocked while any target has a zone whose root_sequence is ahead of the root, or the cluster is halted.
  void set_target_ahead(uint32_t target_id, bool is_ahead);
  // While they are kept, no replica that an earlier boot of the target allocated is reset. They become orphans.
  void set_earlier_boots_kept(uint32_t target_id, bool are_kept);

 private:
  bool is_blocked() const { return !ahead_target_ids_.empty() || !context_.view.get_halt_reason().empty(); }

  const MaintenanceContext& context_;
  const SharedSegments& shared_;
  std::map<SegmentId, TimePoint> partial_reset_times_;  // Of the segments that stay in the table.
  std::set<SegmentId> requested_ids_;
  std::set<uint32_t> ahead_target_ids_;
  std::set<uint32_t> kept_target_ids_;
  Condition release_requested_;
};

}  // namespace zonestore
