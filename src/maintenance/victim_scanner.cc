#include "maintenance/victim_scanner.h"

#include <cmath>

#include "base/probe.h"
#include "format/redundancy_scheme.h"
#include "format/zone_footer.h"
#include "range/retained_chunks.h"

namespace zonestore {
namespace {

constexpr Duration kMinEvictionInterval = 100ms;
// Index blocks are copied through the gateway, and merges free most of them anyway.
constexpr double kMaxCheckpointUtilization = 0.5;
// With small zones, the conversions of a whole tail would need more than the free zones, and then free many at once.
constexpr double kMaxTailConversionCount = 2;
// From this pressure on, readers of deleted versions yield zones.
constexpr double kLeasePressure = kOverloadPressure / 2;

// The garbage of segments whose live records can share an output.
struct Garbage {
  // GC frees only whole segments. A coded one shrinks by single zones, but its remainder needs all its parity.
  double get_reclaimable_bytes() const { return bytes * std::floor(segment_count) / std::max(1.0, segment_count); }

  double bytes = 0;
  double segment_count = 0;  // In units of one zone per copy.
};

}  // namespace

OutputKey choose_group_key(const VictimTable& table, const TripleCounts& triples, const pb::Segment& victim) {
  if (victim.has_coding() && table.get_output_policy(victim)) return {.is_coded = true};
  return triples.choose_destination(victim);
}

struct VictimScanner::ScanResult {
  Garbage& get_garbage(const pb::Segment& segment) {
    if (segment.kind() == pb::SEGMENT_KIND_CHECKPOINT) return index_garbage;
    return segment.has_coding() ? coded_garbage : chunk_garbage;
  }

  Garbage chunk_garbage;  // In replicated segments, which form no group with coded ones.
  Garbage coded_garbage;
  Garbage index_garbage;
  Candidates candidates;
  uint64_t tail_garbage = 0;                                   // The dead records of the log segments in the root.
  double tail_reclaimable_count = 0;                           // In segments.
  double tail_conversion_count = 0;                            // The coded segments that the tail would fill.
  std::vector<std::pair<int64_t, SegmentId>> leased_segments;  // Dead ones, with their data_time_ms.
  std::vector<std::pair<SegmentId, double>> leased_victims;    // With their utilization.
};

Task<Candidates> VictimScanner::find_candidates() {
  const TimePoint now = context_.runtime.get_time();
  table_.start_scan();
  RetainedChunks& retained = context_.range.get_retained_chunks();
  retained.release_unneeded_chunks(/*ignores_stalled_readers=*/context_.space.get_headroom().is_low() &&
                                   is_garbage_mostly_retained_);
  ScanResult scan;
  co_await context_.scan_segments([&](const pb::Segment& segment) { evaluate_segment(segment, scan); });

  triples_.finish_scan();
  table_.get_quota().finish_scan();
  release_leased_segments(scan);
  garbage_bytes_ = scan.chunk_garbage.bytes + scan.coded_garbage.bytes + scan.index_garbage.bytes;
  double reclaimable_bytes = scan.chunk_garbage.get_reclaimable_bytes() + scan.coded_garbage.get_reclaimable_bytes();
  // A checkpoint that borrows a zone cancels GC's relocations of index blocks.
  if (!context_.targets.get_zones().lacks_zones(pb::ZONE_CLASS_OVERFLOW))
    reclaimable_bytes += scan.index_garbage.get_reclaimable_bytes();
  if (const std::optional<CodingPolicy> policy = table_.get_conversion_policy()) {
    reclaimable_bytes += static_cast<double>(scan.candidates.conversions.count_freed_zones(*policy) *
                                             context_.targets.get_zones().get_min_zone_capacity());
  }
  const uint64_t retained_bytes = retained.get_payload_bytes() * kReplicaCount;
  is_garbage_mostly_retained_ = static_cast<double>(retained_bytes) > reclaimable_bytes;
  summary_.set_reclaimable_bytes(static_cast<uint64_t>(reclaimable_bytes) + retained_bytes);
  for (auto& [key, victims] : scan.candidates.victims) std::ranges::sort(victims, std::greater(), &Victim::score);

  // In a small cluster most garbage may be in the log's tail, which only a checkpoint makes collectable.
  const Headroom& headroom = context_.space.get_headroom();
  const bool is_exhausted =
      headroom.bytes == 0 && (scan.candidates.victims.empty() || reclaimable_bytes == 0) && scan.tail_garbage > 0;
  const double garbage_segment_count =
      scan.chunk_garbage.segment_count + scan.coded_garbage.segment_count + scan.index_garbage.segment_count;
  const bool is_tail_sparse = headroom.needs_collection && scan.tail_reclaimable_count > 1 + garbage_segment_count;
  const bool has_new_garbage = (is_exhausted || is_tail_sparse) && scan.tail_garbage != evicted_tail_garbage_;
  const bool is_tail_convertible = headroom.needs_collection && scan.tail_conversion_count >= kMaxTailConversionCount;
  if ((has_new_garbage || is_tail_convertible) && now >= next_eviction_time_) {
    ZS_PROBE("gc.checkpoint_requested");
    context_.range.request_checkpoint();
    evicted_tail_garbage_ = scan.tail_garbage;
    next_eviction_time_ = now + kMinEvictionInterval;
  }
  co_return std::move(scan.candidates);
}

// Readers of deleted versions yield zones well before writes would slow down, but only as many as are missing. The
// oldest are first, because a reader has probably passed those. Segments that also hold live data are last.
void VictimScanner::release_leased_segments(ScanResult& scan) {
  const Headroom& headroom = context_.space.get_headroom();
  double missing_bytes = (headroom.get_pressure() - kLeasePressure) * std::max(1.0, headroom.collect_bytes);
  std::ranges::sort(scan.leased_segments);
  for (const auto& [data_time_ms, segment_id] : scan.leased_segments) {
    if (missing_bytes < 0) return;
    releaser_.request_release(segment_id);
    missing_bytes -= static_cast<double>(context_.targets.get_zones().get_min_zone_capacity());
  }
  if (missing_bytes < 0) return;
  for (const auto& [segment_id, utilization] : scan.leased_victims) {
    if (const pb::Segment* segment = context_.find_segment(segment_id))
      add_candidate(*segment, utilization, scan.candidates.victims);
  }
}

void VictimScanner::evaluate_segment(const pb::Segment& segment, ScanResult& scan) {
  const SegmentId segment_id = segment.segment_id();
  if (segment.record_limit() > 0) triples_.add_segment(segment);
  add_conversion(segment, scan);
  if (!context_.range.is_primary(segment)) return;
  const std::optional<PeerUsage> peers = shared_.get_peer_usage(segment);
  if (!peers) return;
  const double utilization = table_.get_utilization(segment, *peers);
  if (utilization > (segment.kind() == pb::SEGMENT_KIND_CHECKPOINT ? kMaxCheckpointUtilization : kMaxUtilization))
    return;
  if (context_.is_in_use(segment_id)) {
    if (segment.kind() != pb::SEGMENT_KIND_LOG || segment.record_limit() == 0) return;
    scan.tail_garbage += segment.record_limit() - context_.range.get_segment_usage(segment_id).record_count;
    scan.tail_reclaimable_count += 1 - utilization;
    return;
  }
  if (utilization == 0 && is_dead(segment)) {
    // Under pressure, a lease needs a reader that is known to be running.
    const bool has_own_lease = context_.space.get_headroom().get_pressure() < kLeasePressure
                                   ? context_.range.has_read_lease(segment_id)
                                   : context_.range.has_reader_of_ended_version(segment_id);
    const bool is_leased = segment.kind() != pb::SEGMENT_KIND_CHECKPOINT && segment.record_limit() > 0 &&
                           (peers->has_read_lease || has_own_lease);
    if (is_leased) {
      scan.leased_segments.emplace_back(segment.data_time_ms(), segment_id);
    } else {
      releaser_.request_release(segment_id);
    }
    return;
  }
  const uint64_t zone_capacity = context_.targets.get_zones().get_min_zone_capacity();
  const uint64_t capacity_bytes =
      zone_capacity == 0 ? segment.capacity_bytes() : get_replica_capacity(zone_capacity, segment.block_size());
  Garbage& garbage = scan.get_garbage(segment);
  const RedundancyScheme scheme(segment);
  garbage.bytes += (1 - utilization) * static_cast<double>(capacity_bytes * scheme.get_replica_count());
  garbage.segment_count +=
      (1 - utilization) * (static_cast<double>(scheme.get_replica_count()) / scheme.get_full_copy_count());
  table_.get_quota().add_scanned_segment(segment);
  if (!table_.is_available(segment_id)) return;
  // An eviction writes two manifests, which may leave another sparse checkpoint segment.
  if (segment.kind() == pb::SEGMENT_KIND_CHECKPOINT && table_.is_relocation_delayed()) return;
  if (!context_.space.get_headroom().needs_collection) return;
  if (context_.range.has_reader_of_ended_version(segment_id)) {
    scan.leased_victims.emplace_back(segment_id, utilization);
  } else {
    add_candidate(segment, utilization, scan.candidates.victims);
  }
}

// Each range converts its own records of a shared segment, so that each fills whole outputs.
void VictimScanner::add_conversion(const pb::Segment& segment, ScanResult& scan) const {
  const SegmentId segment_id = segment.segment_id();
  const std::optional<CodingPolicy> policy = table_.get_conversion_policy();
  if (!policy || segment.has_coding() || !table_.is_groupable(segment)) return;
  if (context_.is_in_use(segment_id)) {
    if (segment.kind() == pb::SEGMENT_KIND_LOG)
      scan.tail_conversion_count += table_.get_live_zone_count(segment) / policy->data_count;
    return;
  }
  if (table_.must_borrow() && table_.get_quota().has_other_references(segment)) return;
  scan.candidates.conversions.add_segment({.segment_id = segment_id,
                                           .age_class = context_.range.get_age_class(segment_id),
                                           .data_time_ms = segment.data_time_ms(),
                                           .zone_count = table_.get_live_zone_count(segment),
                                           .record_count = context_.range.get_segment_usage(segment_id).record_count},
                                          *policy);
}

void VictimScanner::add_candidate(const pb::Segment& segment, double utilization, CandidateMap& candidates) const {
  const SegmentId segment_id = segment.segment_id();
  const int64_t age_ms = context_.runtime.get_unix_time_ms() - segment.data_time_ms();
  Victim victim{segment_id, compute_victim_score(context_.config.victim_policy, utilization, age_ms),
                table_.get_live_fraction(segment), segment.record_limit()};
  const OutputKey key = choose_group_key(table_, triples_, segment);
  if (segment.has_coding()) {
    // Coded victims on any targets share a key, so one that relieves no target would block the others.
    if (sum_pressures(context_.space, RedundancyScheme(segment).list_target_ids()) == 0) return;
    const uint32_t data_count = table_.get_output_policy(segment).value_or(CodingPolicy{.data_count = 1}).data_count;
    victim.utilization = table_.get_utilization(segment);
    victim.record_count = context_.range.get_segment_usage(segment_id).record_count;
    if (victim.utilization > 0)
      victim.output_ratio = table_.get_live_zone_count(segment) / data_count / victim.utilization;
  }
  candidates[{key, table_.is_groupable(segment) ? std::nullopt : std::optional(segment_id)}].push_back(victim);
}

bool VictimScanner::is_dead(const pb::Segment& segment) const {
  const std::optional<PeerUsage> peers = shared_.get_peer_usage(segment);
  return peers && !peers->is_referenced && !context_.range.is_referenced(segment.segment_id());
}

}  // namespace zonestore
