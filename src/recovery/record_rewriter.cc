#include "recovery/record_rewriter.h"

#include "base/probe.h"
#include "protocol/keys.h"
#include "recovery/excused_replicas.h"
#include "segment/zone_report.h"

namespace zonestore {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr uint64_t kMaxCopyBytes = uint64_t{2} << 20;

// See rewrite_records() for `source_index`.
std::span<const pb::Replica> select_sources(const TargetMonitor& targets, std::span<const pb::Replica> sources,
                                            std::optional<size_t> source_index) {
  for (size_t offset = 0; source_index && offset < sources.size(); ++offset) {
    const auto source = sources.subspan((*source_index + offset) % sources.size(), 1);
    if (!targets.is_suspected(source.front())) return source;
  }
  return sources;
}

// Adds the leading records of `pending` to `request` while they fit in the segment's `free_bytes`.
void fill_request(CopyRecordsRequest& request, const pb::Segment& segment, uint64_t& free_bytes,
                  std::span<RecoveredRecord*> pending, const TargetMonitor& targets,
                  std::optional<size_t> source_index) {
  request.first_record_number = segment.record_limit();
  uint64_t byte_count = 0;
  for (const RecoveredRecord* record : pending) {
    const uint64_t footprint =
        get_packed_footprint(record->metadata_size, record->location.length, segment.block_size());
    // Only the last request may end with a short run, whose padding needs another block.
    const bool is_complete = byte_count >= kMaxCopyBytes && request.records.size() % kMinPackedRunLength == 0;
    if (is_complete || footprint + segment.block_size() > free_bytes) return;
    free_bytes -= footprint;
    byte_count += footprint;
    const auto sources = select_sources(targets, record->rewrite_sources, source_index);
    request.records.push_back({request.add_source(sources), record->location.record_number});
  }
}

// Copies records to `segment` while they fit, and removes them from the front of `pending`.
Task<Result<void>> fill_segment(SegmentServices& services, uint64_t root_sequence, pb::Segment& segment,
                                std::span<RecoveredRecord*>& pending, Duration copy_timeout,
                                std::optional<size_t> source_index, std::vector<uint32_t>& failed_targets) {
  uint64_t free_bytes = segment.capacity_bytes();
  while (true) {
    CopyRecordsRequest request;
    fill_request(request, segment, free_bytes, pending, services.targets, source_index);
    if (request.records.empty()) co_return {};
    request.root_sequence = root_sequence;
    std::vector<Task<Result<WithPayload<SpaceResponse>>>> calls;
    for (const pb::Replica& replica : segment.replicas()) {
      request.destination = replica;
      calls.push_back(services.targets.call_target(replica.target_id(), kCopyRecords, request, copy_timeout));
    }
    const auto replies = co_await when_all(std::move(calls));
    for (int index = 0; index < segment.replicas_size(); ++index) {
      if (!replies[index]) add_avoided_target(failed_targets, segment.replicas(index).target_id());
    }
    for (const auto& reply : replies) ZS_CO_TRY(reply);
    ZS_PROBE("recovery.records_rewritten");
    for (RecoveredRecord* record : pending.first(request.records.size())) {
      record->rewrite_sources.clear();
      record->is_rewritten = true;
      record->location.segment_id = segment.segment_id();
      record->location.record_number = segment.record_limit();
      segment.set_record_limit(segment.record_limit() + 1);
    }
    pending = pending.subspan(request.records.size());
  }
}

Task<> reset_zones_on_target(SegmentServices& services, const pb::RangeRoot& root, const SegmentMap& table,
                             const std::set<SegmentId>& released_ids, uint32_t target_id) {
  pb::ReportZonesRequest query;
  *query.mutable_interval() = root.interval();
  const auto report = co_await fetch_zone_report(services.targets, target_id, query, kCallTimeout);
  if (!report) co_return;
  pb::ResetZoneRequest request;
  for (const pb::ReportZonesResponse::Entry& entry : report->entries) {
    const pb::ReplicaHeader& header = entry.header();
    // A rebuild changes the range id. No other range can refer to a segment of this interval.
    const bool is_predecessor =
        header.creator_epoch() < root.epoch() && contains_interval(root.interval(), header.interval());
    // The tail, which is not yet applied, may refer to survivor segments and repair copies.
    const bool is_abandoned = header.kind() != pb::SEGMENT_KIND_SURVIVOR && !header.is_repair_copy() &&
                              (header.creator_range_id() == root.range_id() || is_predecessor) &&
                              !has_checkpointed_records(table, header.segment_id());
    const bool is_released =
        released_ids.contains(header.segment_id()) || is_released_before_checkpoint(root, table, header);
    const bool is_eligible = (is_abandoned || is_released) && header.creator_epoch() <= root.epoch() &&
                             header.root_sequence() <= root.sequence();
    const auto is_same_segment = [&](const pb::LogSegment& listing) {
      return listing.segment().segment_id() == header.segment_id();
    };
    if (is_eligible && !is_excused_replica(root, header.replica_id()) &&
        std::ranges::none_of(root.log_segments(), is_same_segment)) {
      ZS_PROBE("recovery.abandoned_zone_reset");
      *request.add_replicas() = entry.replica();
    }
  }
  if (!request.replicas().empty()) co_await services.targets.call_target(target_id, kResetZone, request, kCallTimeout);
}

}  // namespace

Task<Result<void>> rewrite_records(SegmentServices& services, SegmentAllocator& allocator, pb::ZoneClass zone_class,
                                   std::span<RecoveredRecord*> records, Duration copy_timeout,
                                   std::optional<size_t> source_index, std::vector<uint32_t>& failed_targets,
                                   std::vector<AllocatedSegment>& segments) {
  while (!records.empty()) {
    const PlacementHint hint{.zone_class = zone_class, .avoided_targets = failed_targets};
    ZS_CO_ASSIGN(AllocatedSegment allocated, co_await allocator.allocate_segment(pb::SEGMENT_KIND_LOG, hint));
    Result<void> outcome = co_await fill_segment(services, allocator.get_root_sequence(), allocated.segment, records,
                                                 copy_timeout, source_index, failed_targets);
    allocator.seal_segment(allocated.segment);
    if (allocated.segment.record_limit() > 0) segments.push_back(std::move(allocated));
    ZS_CO_TRY(std::move(outcome));
  }
  co_return {};
}

bool has_checkpointed_records(const SegmentMap& table, SegmentId segment_id) {
  const auto entry = table.find(segment_id);
  if (entry == table.end()) return false;
  // A rebuilt root gives no record_limit for the segments of its manifest.
  return entry->second.kind() != pb::SEGMENT_KIND_LOG || entry->second.record_limit() > 0;
}

bool is_released_before_checkpoint(const pb::RangeRoot& root, const SegmentMap& table,
                                   const pb::ReplicaHeader& header) {
  if (table.contains(header.segment_id())) return false;
  return std::ranges::any_of(root.manifests(), [&](const pb::ManifestReference& manifest) {
    // Only the primary range lists a segment for as long as any range needs it.
    return contains_key(manifest.interval(), header.interval().start()) && manifest.first_pending_segment_id() != 0 &&
           std::pair(header.segment_epoch(), header.segment_id()) <
               std::pair(manifest.segments(0).epoch(), manifest.first_pending_segment_id());
  });
}

Task<> reset_unlisted_segments(SegmentServices& services, pb::RangeRoot root, const SegmentMap& table,
                               std::set<SegmentId> released_ids) {
  TaskScope scope;
  for (const auto& [target_id, target] : services.view.get_targets()) {
    if (!services.targets.is_suspected(target_id))
      scope.spawn(reset_zones_on_target(services, root, table, released_ids, target_id));
  }
  co_await scope.join_tasks();
}

}  // namespace zonestore
