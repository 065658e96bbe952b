#include "maintenance/garbage_collector.h"

#include <cmath>

#include "base/log.h"
#include "base/metrics.h"
#include "base/probe.h"
#include "segment/summary_reader.h"

namespace zonestore {
namespace {

constexpr Duration kIdlePollInterval = 100ms;
constexpr Duration kBusyPollInterval = 10ms;
constexpr Duration kBusyDuration = 200ms;  // After the start of an evacuation.
constexpr Duration kMinScanInterval = 20ms;
constexpr Duration kScanIntervalPerSegment = 200us;
constexpr Duration kRetryDelay = 500ms;
constexpr Duration kSilenceTimeout = 150ms;
constexpr Duration kMaxSpaceAge = 1s;
constexpr size_t kMaxCandidateCount = 48;
constexpr size_t kMaxRequestCount = 1024;

constexpr double kMaxUtilization = 0.97;
// Index blocks are copied through the gateway, and merges free most of them anyway.
constexpr double kMaxCheckpointUtilization = 0.5;
// A victim that would exceed the network budget is ranked as if this many times as much space were in better victims.
constexpr double kNetworkPenalty = 8;
// Below the pressure at which WriteThrottle lowers its rate, so that writes never wait for a cheaper victim.
constexpr double kMaxNetworkPenaltyPressure = 0.5;
// A victim joins a group if its score is at most this far below that of the group's leader: a factor of three.
constexpr double kGroupScoreRange = 1.6 * kScorePerDoubling;
// A group prefers to end near the end of a survivor segment: leaving one empty costs as much as this many victims gain.
constexpr double kOpenSpacePenalty = 6;
constexpr double kUtilizationError = 0.04;
constexpr double kGroupSpareZoneShare = 0.67;     // Other ranges use the same spare zones.
constexpr uint64_t kMaxGroupRecordCount = 65536;  // Bounds the memory of an evacuation.

}  // namespace

struct GarbageCollector::ScanResult {
  pb::GcSummary summary;
  std::vector<Candidate> candidates;
  uint64_t tail_garbage = 0;          // The dead records of the log segments in the root.
  double tail_reclaimable_count = 0;  // In segments.
  double reclaimable_count = 0;
};

GarbageCollector::GarbageCollector(const MaintenanceContext& context, SharedSegments& shared, SegmentReleaser& releaser,
                                   Condition& evacuation_ended)
    : context_(context),
      shared_(shared),
      releaser_(releaser),
      evacuation_ended_(evacuation_ended),
      writer_(context, [this](SegmentId segment_id, const SegmentLayout& layout) { layouts_[segment_id] = layout; }) {}

Task<> GarbageCollector::run() {
  Runtime& runtime = context_.runtime;
  while (!context_.range.get_index().has_exact_usage()) co_await runtime.sleep_for(kIdlePollInterval);
  TimePoint scan_time;
  TimePoint busy_time;
  while (true) {
    const bool needs_collection = context_.space.get_headroom().needs_collection;
    const Duration interval = needs_collection ? kMinScanInterval : context_.config.scan_interval;
    const bool is_busy = runtime.get_time() < busy_time + kBusyDuration;
    // A range with a large table scans sooner if it has used up its candidates.
    const Duration per_segment =
        is_busy && candidates_.empty() ? kScanIntervalPerSegment / 20 : kScanIntervalPerSegment;
    if (runtime.get_time() >= scan_time + context_.scale_interval(interval, per_segment)) {
      if (needs_collection) context_.targets.refresh_space(kMaxSpaceAge);
      co_await refresh_candidates();
      scan_time = runtime.get_time();
    }
    start_evacuations();
    if (!active_ids_.empty()) busy_time = runtime.get_time();
    co_await work_available_.wait_for(runtime, is_busy ? kBusyPollInterval : kIdlePollInterval);
  }
}

void GarbageCollector::request_evacuation(SegmentId segment_id) {
  if (context_.find_segment(segment_id) == nullptr || !context_.range.is_referenced(segment_id)) return;
  if (active_ids_.contains(segment_id) || requested_ids_.size() == kMaxRequestCount) return;
  ZS_PROBE("gc.evacuation_requested");
  requested_ids_.insert(segment_id);
  work_available_.notify_all();
}

bool GarbageCollector::is_dead(const pb::Segment& segment) const {
  const std::optional<PeerUsage> peers = shared_.get_peer_usage(segment);
  return peers && !peers->is_referenced && !context_.range.is_referenced(segment.segment_id());
}

Task<> GarbageCollector::refresh_candidates() {
  const TimePoint now = context_.runtime.get_time();
  writer_.close_unusable_streams();
  std::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= now; });
  std::erase_if(layouts_, [&](const auto& entry) {
    return context_.find_segment(entry.first) == nullptr && !context_.is_in_use(entry.first);
  });
  std::erase_if(failed_ids_, [&](SegmentId segment_id) { return context_.find_segment(segment_id) == nullptr; });
  ScanResult scan;
  co_await context_.scan_segments([&](const pb::Segment& segment) { evaluate_segment(segment, scan); });

  summary_ = std::move(scan.summary);
  group_candidates_.clear();
  for (const Candidate& candidate : scan.candidates) {
    if (candidate.group_key) group_candidates_[*candidate.group_key].push_back(candidate);
  }
  candidates_.resize(std::min(scan.candidates.size(), kMaxCandidateCount));
  std::ranges::partial_sort_copy(scan.candidates, candidates_, std::greater(), &Candidate::score, &Candidate::score);
  const pb::ClusterSpace& cluster = context_.space.get_cluster_space();
  for (Candidate& candidate : candidates_) {
    candidate.better_fraction = count_better_bytes(cluster.gc(), candidate.score) /
                                std::max(1.0, static_cast<double>(cluster.capacity_bytes()));
  }

  // In a small cluster most garbage may be in the log's tail, which only a checkpoint makes collectable.
  const Headroom& headroom = context_.space.get_headroom();
  const bool is_exhausted = headroom.bytes == 0 && candidates_.empty() && scan.tail_garbage > 0;
  const bool is_tail_sparse = headroom.needs_collection && scan.tail_reclaimable_count > 1 + scan.reclaimable_count;
  if ((is_exhausted || is_tail_sparse) && scan.tail_garbage != evicted_tail_garbage_ && now >= next_eviction_time_) {
    ZS_PROBE("gc.checkpoint_requested");
    context_.range.request_checkpoint();
    evicted_tail_garbage_ = scan.tail_garbage;
    next_eviction_time_ = now + kIdlePollInterval;
  }
}

void GarbageCollector::evaluate_segment(const pb::Segment& segment, ScanResult& scan) {
  const SegmentId segment_id = segment.segment_id();
  if (!context_.range.is_primary(segment)) return;
  const std::optional<PeerUsage> peers = shared_.get_peer_usage(segment);
  if (!peers) return;
  const double utilization = get_utilization(segment, *peers);
  if (utilization > (segment.kind() == pb::SEGMENT_KIND_CHECKPOINT ? kMaxCheckpointUtilization : kMaxUtilization))
    return;
  if (context_.is_in_use(segment_id)) {
    if (segment.kind() != pb::SEGMENT_KIND_LOG || segment.record_limit() == 0) return;
    scan.tail_garbage += segment.record_limit() - context_.range.get_index().get_segment_usage(segment_id).record_count;
    scan.tail_reclaimable_count += 1 - utilization;
    return;
  }
  if (utilization == 0 && is_dead(segment)) {
    releaser_.request_release(segment_id);
    return;
  }
  if (active_ids_.contains(segment_id)) return;
  const bool is_delayed = retry_times_.contains(segment_id);
  const double score = is_delayed ? 0
                                  : compute_victim_score(context_.config.victim_policy, utilization,
                                                         context_.runtime.get_unix_time_ms() - segment.data_time_ms());
  const double reclaimable_bytes = (1 - utilization) * static_cast<double>(segment.capacity_bytes() * kReplicaCount);
  add_reclaimable_bytes(scan.summary, score, static_cast<uint64_t>(reclaimable_bytes));
  scan.reclaimable_count += 1 - utilization;
  if (!is_delayed && context_.space.get_headroom().needs_collection &&
      context_.space.get_segment_pressure(segment) > 0) {
    scan.candidates.push_back({.segment_id = segment_id, .score = score, .utilization = utilization});
    if (segment.kind() != pb::SEGMENT_KIND_CHECKPOINT && !context_.is_shared(segment) &&
        !failed_ids_.contains(segment_id)) {
      scan.candidates.back().group_key = make_stream_key(context_, segment);
    }
  }
}

double GarbageCollector::get_utilization(const pb::Segment& segment, const PeerUsage& peers) const {
  SegmentUsage usage = context_.range.get_index().get_segment_usage(segment.segment_id());
  usage.record_count += peers.usage.record_count;
  usage.payload_bytes += peers.usage.payload_bytes;
  const auto layout = layouts_.find(segment.segment_id());
  const double utilization =
      estimate_utilization(segment, usage, layout == layouts_.end() ? std::nullopt : std::optional(layout->second));
  if (utilization == 0 || utilization > kMaxUtilization) return utilization;
  // The survivors need a zone per copy, however many the victim has on targets that writes can use.
  const auto zone_count = std::ranges::count_if(segment.replicas(), [&](const pb::Replica& replica) {
    // The view learns of a failure seconds later. A target that answers probes is suspected only briefly.
    const bool is_silent =
        context_.targets.is_suspected(replica.target_id()) &&
        context_.runtime.get_time() - context_.targets.get_last_reply_time(replica.target_id()) > kSilenceTimeout;
    return context_.view.get_replica_state(replica) == ReplicaState::kHealthy && !is_silent &&
           !context_.targets.is_slow(replica);
  });
  if (zone_count == kReplicaCount) return utilization;
  const int copy_count = kReplicaCount - (make_stream_key(context_, segment).lost_target_id ? 1 : 0);
  return zone_count == 0 ? 1 : utilization * copy_count / static_cast<double>(zone_count);
}

void GarbageCollector::start_evacuations() {
  // Each evacuation may take a segment from the reserve before it frees one.
  const size_t limit =
      std::clamp<size_t>(context_.space.get_headroom().gc_segment_count, 1, context_.config.max_concurrent_evacuations);
  const auto start_evacuation = [&](std::vector<SegmentId> segment_ids) {
    ++evacuation_count_;
    active_ids_.insert(segment_ids.begin(), segment_ids.end());
    std::erase_if(candidates_, [&](const Candidate& candidate) { return active_ids_.contains(candidate.segment_id); });
    scope_.spawn(collect_segments(std::move(segment_ids)));
  };
  // Requests get one more slot, because this range's own victims may be waiting for other ranges.
  while (!requested_ids_.empty() && evacuation_count_ <= limit) {
    const SegmentId segment_id = requested_ids_.extract(requested_ids_.begin()).value();
    if (!active_ids_.contains(segment_id)) start_evacuation({segment_id});
  }
  while (evacuation_count_ < limit && context_.view.get_halt_reason().empty()) {
    const std::optional<Candidate> leader = choose_victim();
    if (!leader) break;
    start_evacuation(choose_group(*leader));
  }
}

// False if the candidate has been chosen or released since the scan.
bool GarbageCollector::is_available(SegmentId segment_id) const {
  return !active_ids_.contains(segment_id) && !retry_times_.contains(segment_id) &&
         context_.find_segment(segment_id) != nullptr;
}

// Removes and returns the candidate that is furthest below the threshold of its targets, if any is below it.
std::optional<GarbageCollector::Candidate> GarbageCollector::choose_victim() {
  // Victims in progress count as better ones. Every range has them, hence the division by this range's size.
  const double pending_fraction = (0.1 + (0.3 * static_cast<double>(active_ids_.size()))) /
                                  static_cast<double>(context_.range.get_segments().size() + 1);
  const bool can_wait = context_.space.get_headroom().get_pressure() < kMaxNetworkPenaltyPressure;
  auto best = candidates_.end();
  double best_ratio = 1;
  for (auto candidate = candidates_.begin(); candidate != candidates_.end(); ++candidate) {
    const pb::Segment* segment = context_.find_segment(candidate->segment_id);
    const double pressure = segment == nullptr ? 0 : context_.space.get_segment_pressure(*segment);
    if (pressure == 0 || !is_available(candidate->segment_id)) continue;
    double ratio = (candidate->better_fraction + pending_fraction) / get_threshold_fraction(pressure);
    if (ratio < best_ratio && can_wait && segment->kind() != pb::SEGMENT_KIND_CHECKPOINT &&
        !writer_.is_within_network_budget(*segment)) {
      ratio *= kNetworkPenalty;
    }
    if (ratio < best_ratio) {
      best = candidate;
      best_ratio = ratio;
    }
  }
  if (best == candidates_.end()) return std::nullopt;
  const Candidate chosen = *best;
  candidates_.erase(best);
  return chosen;
}

// Returns `leader` and the best other victims on its targets. Sorting their survivors together separates the data by
// lifetime, but no victim is free before the end, so the spare zones limit the group.
std::vector<SegmentId> GarbageCollector::choose_group(const Candidate& leader) {
  std::vector segment_ids{leader.segment_id};
  if (!leader.group_key) return segment_ids;
  std::vector<Candidate>& candidates = group_candidates_[*leader.group_key];
  std::ranges::sort(candidates, std::greater(), &Candidate::score);

  const double max_zone_count =
      kGroupSpareZoneShare * context_.space.count_spare_zones(*context_.find_segment(leader.segment_id));
  double zone_count = leader.utilization;
  uint64_t record_count = context_.find_segment(leader.segment_id)->record_limit();
  const double free_fraction = writer_.get_free_fraction(*leader.group_key);
  const auto rate_group = [&] {
    const double end_position = zone_count + kUtilizationError - free_fraction;
    return std::pair(
        static_cast<double>(segment_ids.size()) - (kOpenSpacePenalty * (std::ceil(end_position) - end_position)),
        segment_ids.size());
  };
  auto best_rating = rate_group();
  for (const Candidate& candidate : candidates) {
    if (candidate.segment_id == leader.segment_id || !is_available(candidate.segment_id)) continue;
    zone_count += candidate.utilization;
    record_count += context_.find_segment(candidate.segment_id)->record_limit();
    if (segment_ids.size() >= context_.config.max_group_size || candidate.score < leader.score - kGroupScoreRange ||
        zone_count > max_zone_count || record_count > kMaxGroupRecordCount) {
      break;
    }
    ZS_PROBE("gc.victim_grouped");
    segment_ids.push_back(candidate.segment_id);
    best_rating = std::max(best_rating, rate_group());
  }
  segment_ids.resize(best_rating.second);
  return segment_ids;
}

Task<> GarbageCollector::collect_segments(std::vector<SegmentId> segment_ids) {
  std::vector<pb::Segment> victims;
  for (const SegmentId segment_id : segment_ids) {
    if (const pb::Segment* entry = context_.find_segment(segment_id)) victims.push_back(*entry);
  }
  if (const Result<void> outcome = co_await evacuate_victims(victims); !outcome) {
    ZS_PROBE("gc.evacuation_failed");
    get_counter("zonestore_gc_failures_total", "Evacuations that failed and will be repeated.").Increment();
    log_debug("GC of segment_id={:016x} failed: {}", segment_ids.front(), outcome.error().message);
    failed_ids_.insert(segment_ids.begin(), segment_ids.end());
  }
  for (const pb::Segment& victim : victims) {
    const bool is_empty = context_.range.is_primary(victim) && is_dead(victim);
    if (is_empty) releaser_.request_release(victim.segment_id());
    // The other victims of an incomplete group are now the cheapest way to free a zone.
    if (is_empty || &victim == &victims.front()) {
      retry_times_[victim.segment_id()] = context_.runtime.get_time() + kRetryDelay;
    }
  }
  for (const SegmentId segment_id : segment_ids) active_ids_.erase(segment_id);
  --evacuation_count_;
  work_available_.notify_all();
  evacuation_ended_.notify_all();
}

// A shared segment or a checkpoint segment is the only element of `victims`.
Task<Result<void>> GarbageCollector::evacuate_victims(std::vector<pb::Segment> victims) {
  if (victims.empty()) co_return {};
  const pb::Segment& leader = victims.front();
  TaskScope peer_scope;
  if (context_.range.is_primary(leader) && context_.is_shared(leader)) {
    peer_scope.spawn(shared_.poll_peers({leader}, /*evacuate=*/true));
  }
  Result<void> outcome;
  if (leader.kind() == pb::SEGMENT_KIND_CHECKPOINT) {
    ZS_PROBE("gc.checkpoint_segment_evicted");
    context_.range.get_index().request_block_relocation(leader.segment_id());
    context_.range.evict_segment(leader.segment_id());
  } else {
    outcome = co_await evacuate_chunks(std::move(victims));
  }
  co_await peer_scope.join_tasks();
  co_return outcome;
}

Task<Result<void>> GarbageCollector::evacuate_chunks(std::vector<pb::Segment> victims) {
  std::vector<Task<Result<std::vector<Survivor>>>> searches;
  for (pb::Segment& victim : victims) {
    // Summaries are requested in this order.
    std::partition(victim.mutable_replicas()->pointer_begin(), victim.mutable_replicas()->pointer_end(),
                   [&](const pb::Replica* replica) { return !context_.targets.is_suspected(*replica); });
    searches.push_back(find_survivors(&victim));
  }
  auto results = co_await when_all(std::move(searches));
  std::vector<Survivor> merged;
  for (size_t index = 0; index < victims.size(); ++index) {
    ZS_CO_ASSIGN(std::vector<Survivor> survivors, std::move(results[index]));
    if (survivors.empty()) continue;
    measure_layout(victims[index], survivors);
    if (!context_.is_shared(victims[index]) && get_utilization(victims[index], {}) > kMaxUtilization) continue;
    thread_local auto& victim_counter =
        get_counter("zonestore_gc_victims_total", "Segments whose survivors GC has copied.");
    victim_counter.Increment();
    std::ranges::merge(std::exchange(merged, {}), survivors, std::back_inserter(merged), std::less());
    co_await context_.runtime.yield();
  }
  co_return co_await writer_.copy_survivors(std::move(victims), std::move(merged));
}

void GarbageCollector::measure_layout(const pb::Segment& victim, std::span<const Survivor> survivors) {
  uint64_t overhead_bytes = 0;
  for (const Survivor& survivor : survivors) {
    overhead_bytes += survivor.get_footprint(victim.block_size()) - survivor.chunk.location.length;
  }
  layouts_[victim.segment_id()].record_overhead_bytes =
      static_cast<double>(overhead_bytes) / static_cast<double>(survivors.size());
}

// Reads summaries until they account for every chunk that the index locates in `victim`, or no replica is left.
Task<Result<std::vector<Survivor>>> GarbageCollector::find_survivors(const pb::Segment* victim) {
  constexpr Duration kSummaryTimeout = 5s;
  constexpr size_t kLookupsPerStep = 256;
  const SegmentId segment_id = victim->segment_id();
  std::vector<Survivor> survivors;
  std::set<uint32_t> record_numbers;
  const auto is_complete = [&] {
    return survivors.size() >= context_.range.get_index().get_segment_usage(segment_id).record_count;
  };
  for (const pb::Replica& replica : victim->replicas()) {
    if (is_complete()) break;
    pb::ReadSummaryRequest request;
    *request.mutable_replica() = replica;
    const auto summary =
        co_await context_.targets.supervise_call(replica, fetch_summary(context_.targets, request, kSummaryTimeout));
    if (!summary) continue;
    for (const pb::RecordHeader& record : summary->records()) {
      if (record.payload_length() == 0 || !record_numbers.insert(record.record_number()).second) continue;
      ZS_CO_ASSIGN(std::optional<LiveChunk> chunk, context_.range.find_live_chunk(segment_id, record));
      if (chunk) {
        ZS_CO_ASSIGN(const auto object, context_.range.get_index().find_object(chunk->key));
        survivors.push_back({*std::move(chunk), record.metadata().size(), object ? object->modified_ms() : INT64_MAX});
      }
      if (record_numbers.size() % kLookupsPerStep == 0) co_await context_.runtime.yield();
    }
  }
  if (survivors.empty() && !is_complete())
    co_return make_error(ErrorCode::kUnavailable, "no summary lists a live chunk");
  std::sort(survivors.begin(), survivors.end());
  co_return survivors;
}

}  // namespace zonestore
