#include "range/record_rewriter.h"

#include "base/probe.h"
#include "segment/zone_report.h"

namespace zonestore {
namespace {

constexpr Duration kCopyTimeout = 1s;
constexpr uint64_t kMaxCopyBytes = uint64_t{2} << 20;

// Moves records from the front of `pending` into `request` while they fit in the segment's `free_bytes`.
void fill_request(pb::CopyRecordsRequest& request, pb::Segment& segment, uint64_t& free_bytes,
                  std::span<RecoveredRecord*>& pending) {
  request.set_first_record_number(segment.record_limit());
  for (uint64_t byte_count = 0; !pending.empty() && byte_count < kMaxCopyBytes; pending = pending.subspan(1)) {
    RecoveredRecord& record = *pending.front();
    const uint64_t footprint = get_record_footprint(record.metadata_size, record.location.length, segment.block_size());
    if (footprint > free_bytes) return;
    free_bytes -= footprint;
    byte_count += footprint;
    request.add_source_indexes(request.sources_size());
    request.add_sources()->mutable_replicas()->Add(record.rewrite_sources.begin(), record.rewrite_sources.end());
    request.add_source_record_numbers(record.location.record_number);
    record.location.segment_id = segment.segment_id();
    record.location.record_number = segment.record_limit();
    segment.set_record_limit(segment.record_limit() + 1);
  }
}

Task<> reset_zones_on_target(SegmentServices& services, const pb::RangeRoot& root, uint32_t target_id) {
  pb::ReportZonesRequest query;
  *query.mutable_interval() = root.interval();
  const auto report = co_await fetch_zone_report(services.targets, target_id, query, kCopyTimeout);
  if (!report) co_return;
  pb::ResetZoneRequest request;
  for (const pb::ReportZonesResponse::Entry& entry : report->entries) {
    const pb::ReplicaHeader& header = entry.header();
    if (header.creator_range_id() == root.range_id() && header.creator_epoch() > root.recovered_epoch() &&
        header.creator_epoch() <= root.epoch() && header.root_sequence() <= root.sequence()) {
      ZS_PROBE("recovery.abandoned_zone_reset");
      *request.add_replicas() = entry.replica();
    }
  }
  if (!request.replicas().empty()) co_await services.targets.call_target(target_id, kResetZone, request, kCopyTimeout);
}

}  // namespace

Task<Result<std::vector<AllocatedSegment>>> rewrite_records(SegmentServices& services, SegmentAllocator& allocator,
                                                            std::span<RecoveredRecord> records) {
  std::vector<RecoveredRecord*> rewrites;
  for (RecoveredRecord& record : records) {
    if (!record.rewrite_sources.empty()) rewrites.push_back(&record);
  }
  std::vector<AllocatedSegment> segments;
  uint64_t free_bytes = 0;
  for (std::span pending(rewrites); !pending.empty();) {
    pb::CopyRecordsRequest request;
    if (!segments.empty()) fill_request(request, segments.back().segment, free_bytes, pending);
    if (request.sources().empty()) {
      ZS_CO_ASSIGN(segments.emplace_back(), co_await allocator.allocate_segment(pb::SEGMENT_KIND_LOG));
      free_bytes = segments.back().segment.capacity_bytes();
      continue;
    }
    request.set_root_sequence(allocator.get_root_sequence());
    std::vector<Task<Result<WithPayload<pb::CopyRecordsResponse>>>> calls;
    for (const pb::Replica& replica : segments.back().segment.replicas()) {
      *request.mutable_destination() = replica;
      calls.push_back(services.targets.call_target(replica.target_id(), kCopyRecords, request, kCopyTimeout));
    }
    for (const auto& reply : co_await when_all(std::move(calls))) ZS_CO_TRY(reply);
    ZS_PROBE("recovery.records_rewritten");
  }
  for (const AllocatedSegment& allocated : segments) allocator.seal_segment(allocated.segment);
  co_return segments;
}

Task<> reset_abandoned_rewrites(SegmentServices& services, pb::RangeRoot root) {
  TaskScope scope;
  for (const auto& [target_id, target] : services.view.get_targets()) {
    if (!services.targets.is_suspected(target_id)) scope.spawn(reset_zones_on_target(services, root, target_id));
  }
  co_await scope.join_tasks();
}

}  // namespace zonestore
