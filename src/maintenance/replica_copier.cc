#include "maintenance/replica_copier.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "base/probe.h"
#include "format/redundancy_scheme.h"
#include "maintenance/copy_requests.h"
#include "protocol/backing_extents.h"

namespace zonestore {

const pb::Segment* ReplicaCopier::find_replaceable_segment(SegmentId segment_id) const {
  const pb::Segment* segment = context_.find_segment(segment_id);
  if (segment == nullptr || !context_.range.is_primary(*segment) || context_.is_in_use(segment_id)) return nullptr;
  // A dead segment may have a release in flight, which the commit of a replacement would undo.
  return collector_.is_dead(*segment) ? nullptr : segment;
}

std::optional<uint32_t> ReplicaCopier::choose_destination(const pb::Segment& segment, int replica_index,
                                                          Placement::WeightFunction get_weight) const {
  const TargetIds kept_target_ids = RedundancyScheme(segment).list_target_ids(replica_index);
  return context_.placement.choose_replacement(kept_target_ids, [&](const TargetInfo& target) {
    return context_.targets.get_zones().has_undersized_zones(target) ? 0 : get_weight(target);
  });
}

Task<Result<void>> ReplicaCopier::replace_replica(pb::Segment segment, Replacement replacement) {
  const SegmentId segment_id = segment.segment_id();
  ZS_CHECK(find_replaceable_segment(segment_id) != nullptr, "segment_id={:016x}", segment_id);
  SegmentAllocator& allocator = context_.range.get_allocator();
  const SegmentPin pin = allocator.pin_segment(segment_id);
  const auto registration = context_.register_copy();
  copied_ids_.insert(segment_id);
  const absl::Cleanup end_copy = [&] { copied_ids_.erase(segment_id); };
  pb::CopyReplicaRequest request;
  ZS_CO_ASSIGN(*request.mutable_destination(),
               co_await allocator.allocate_repair_replica(segment, replacement.replica_index, replacement.target_id,
                                                          replacement.zone_class));
  // Unreachable replicas are listed too, so that the copy fails rather than omit a record that only they hold.
  *request.mutable_sources() = segment.replicas();
  *request.mutable_backing_extents() = segment.backing_extents();
  request.set_record_limit(segment.record_limit());
  *request.mutable_member_digests() = segment.member_digests();
  request.set_priority(replacement.priority);
  const auto reply = co_await context_.targets.call_responsive_target(request.destination(), kCopyReplica, request,
                                                                      get_replica_copy_timeout(segment));
  if (!reply) {
    // Not through the releaser, which resets nothing once this owner is deposed. Most of its repairs then fail.
    pb::Segment failed_copy;
    *failed_copy.add_replicas() = request.destination();
    allocator.discard_segment(failed_copy);
    if (!has_error(reply, ErrorCode::kOverloaded)) {
      for (const pb::Replica& source : request.sources()) reconciler_.request_report(source.target_id());
    }
    co_return std::unexpected(reply.error());
  }
  ZS_PROBE("repair.replica_copied");

  const std::array replaced{std::exchange(*segment.mutable_replicas(replacement.replica_index), request.destination())};
  if (is_deferred(replaced.front())) segment.clear_backing_extents();
  segment.set_replica_version(segment.replica_version() + 1);
  ZS_CO_TRY(co_await context_.range.commit_segments(std::vector{segment}));
  // GC's removal of a backing extent may have been in the log when the copy began. It then took this replica version.
  const pb::Segment* entry = context_.find_segment(segment_id);
  ZS_CHECK(entry != nullptr, "pinned segment_id={:016x} left the table", segment_id);
  if (entry->replicas(replacement.replica_index).replica_id() != request.destination().replica_id())
    co_return make_error(ErrorCode::kConflict, "segment_id={:016x} changed during the copy", segment_id);
  ZS_PROBE("repair.committed");
  // The replica of a shared segment becomes an orphan once the other ranges have adopted its replacement.
  // A backing replica becomes one when no segment names it.
  if (!context_.is_shared(segment) && !context_.list_backing_replicas().contains(segment_id))
    releaser_.reset_replicas(replaced);
  co_return {};
}

}  // namespace zonestore
