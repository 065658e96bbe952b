#include "maintenance/shared_segments.h"

#include "base/probe.h"

namespace zonestore {
namespace {

constexpr Duration kUrgentPollInterval = 200ms;
constexpr Duration kPollIntervalPerSegment = 1ms;
constexpr size_t kMaxPollSegmentCount = 256;
constexpr size_t kMaxAdoptionBytes = size_t{32} << 10;  // They are one log record.

}  // namespace

Task<> SharedSegments::run() {
  while (true) {
    std::erase_if(peer_usages_, [&](const auto& entry) { return context_.find_segment(entry.first) == nullptr; });
    std::vector<std::vector<pb::Segment>> batches;
    co_await context_.scan_segments([&](const pb::Segment& segment) {
      if (!context_.range.is_primary(segment)) return;
      const std::optional<PeerUsage> peers = get_peer_usage(segment);
      if (peers && !peers->is_referenced && !peers->has_read_lease && peers->backing_replica_ids.empty()) return;
      if (batches.empty() || batches.back().size() == kMaxPollSegmentCount) batches.emplace_back();
      batches.back().push_back(segment);
    });
    for (auto& batch : batches) co_await poll_peers(std::move(batch));
    const bool is_urgent = !batches.empty() && context_.space.get_headroom().needs_collection;
    const Duration interval = is_urgent ? kUrgentPollInterval : context_.config.scan_interval;
    co_await context_.runtime.sleep_for(context_.scale_interval(interval, kPollIntervalPerSegment));
  }
}

Task<> SharedSegments::evacuate_at_peers(std::vector<pb::Segment> segments) {
  const auto request_evacuation = [&](std::string key) -> Task<> {
    std::vector<Poll> polls;
    for (const pb::Segment& segment : segments) {
      if (is_before_end(key, segment.interval().end())) polls.push_back({segment, {}});
    }
    std::ignore = co_await poll_range(std::move(key), &polls, /*evacuate=*/true);
  };
  TaskScope scope;
  for (std::string key = context_.range.get_root().interval().end(); !key.empty();) {
    const auto is_shared = [&](const pb::Segment& segment) { return is_before_end(key, segment.interval().end()); };
    const RangeRoute* route = context_.view.find_route(key);
    if (route == nullptr || !contains_key(route->interval, key) || std::ranges::none_of(segments, is_shared)) break;
    scope.spawn(request_evacuation(std::exchange(key, route->interval.end())));
  }
  co_await scope.join_tasks();
  co_await poll_peers(std::move(segments));
}

// Asks each range in the segments' key intervals, and records the answers that cover a whole interval.
Task<> SharedSegments::poll_peers(std::vector<pb::Segment> segments) {
  std::vector<Poll> polls;
  for (pb::Segment& segment : segments) {
    const uint32_t version = segment.replica_version();
    if (context_.is_shared(segment)) polls.push_back({std::move(segment), {.adopted_version = version}});
  }
  bool is_covered = true;
  for (std::string key = context_.range.get_root().interval().end(); !polls.empty();) {
    if (Result<std::string> end_key = co_await poll_range(key, &polls, /*evacuate=*/false)) {
      key = *std::move(end_key);
    } else {
      // The ranges after the failed one must still learn the current replicas.
      ZS_PROBE("shared_segments.poll_failed");
      is_covered = false;
      const RangeRoute* route = context_.view.find_route(key);
      if (route == nullptr || !contains_key(route->interval, key)) co_return;
      key = route->interval.end();
    }
    std::erase_if(polls, [&](const Poll& poll) {
      if (!key.empty() && is_before_end(key, poll.segment.interval().end())) return false;
      // A slower poll must not revive a segment that a concurrent one found unreferenced.
      const std::optional<PeerUsage> previous = get_peer_usage(poll.segment);
      if (is_covered && (!previous || previous->is_referenced || !poll.total.is_referenced))
        peer_usages_[poll.segment.segment_id()] = poll.total;
      return true;
    });
  }
}

// Adds the answers of the range that contains `key` to `polls`, and returns the end of that range.
Task<Result<std::string>> SharedSegments::poll_range(std::string key, std::vector<Poll>* polls, bool evacuate) {
  const RangeRoute* route = context_.view.find_route(key);
  if (route == nullptr || route->owner_address.empty())
    co_return make_error(ErrorCode::kUnavailable, "the range has no owner");
  pb::PollSegmentsRequest request;
  request.set_key(key);
  request.set_evacuate(evacuate);
  for (const Poll& poll : *polls) {
    pb::Segment& segment = *request.add_segments();
    if (poll.segment.replica_version() > 0) segment = poll.segment;
    segment.set_segment_id(poll.segment.segment_id());
    segment.set_epoch(poll.segment.epoch());
  }
  ZS_CO_ASSIGN(const auto reply,
               co_await call_rpc(transport_, route->owner_address, kPollSegments, request, kPollTimeout));
  if (reply.message.usages_size() != request.segments_size() || !contains_key(reply.message.interval(), key)) {
    co_return make_error(ErrorCode::kCorruption, "the PollSegments reply does not match its request");
  }
  auto poll = polls->begin();
  for (const auto& usage : reply.message.usages()) {
    PeerUsage& total = (poll++)->total;
    ++total.range_count;
    total.usage.record_count += usage.record_count();
    total.usage.payload_bytes += usage.payload_bytes();
    total.is_referenced |= usage.is_referenced();
    total.has_read_lease |= usage.has_read_lease();
    std::ranges::copy(usage.backing_replica_ids(), std::back_inserter(total.backing_replica_ids));
    if (usage.has_outdated_replicas()) total.adopted_version.reset();
  }
  co_return reply.message.interval().end();
}

std::optional<PeerUsage> SharedSegments::get_peer_usage(const pb::Segment& segment) const {
  if (!context_.is_shared(segment)) return PeerUsage();
  const auto entry = peer_usages_.find(segment.segment_id());
  return entry == peer_usages_.end() ? std::nullopt : std::optional(entry->second);
}

pb::PollSegmentsResponse SharedSegments::answer_poll(const pb::PollSegmentsRequest& request) {
  Range& range = context_.range;
  pb::PollSegmentsResponse response;
  *response.mutable_interval() = range.get_root().interval();
  std::vector<pb::Segment> repaired;
  size_t repaired_bytes = 0;
  auto backing_ids = context_.list_backing_replicas();
  for (const pb::Segment& segment : request.segments()) {
    const SegmentId segment_id = segment.segment_id();
    auto& usage = *response.add_usages();
    usage.mutable_backing_replica_ids()->Add(backing_ids[segment_id].begin(), backing_ids[segment_id].end());
    usage.set_has_read_lease(range.has_read_lease(segment_id));
    // A deposed owner from before the segment was written does not know the references to it.
    const bool is_deposed = range.get_root().epoch() <= segment.epoch();
    if (!is_deposed && !range.is_referenced(segment_id)) continue;
    usage.set_is_referenced(true);
    const SegmentUsage local = range.get_segment_usage(segment_id);
    usage.set_record_count(local.record_count);
    usage.set_payload_bytes(local.payload_bytes);
    if (segment.replica_version() == 0) continue;

    const pb::Segment* entry = is_deposed ? nullptr : context_.find_segment(segment_id);
    const bool is_outdated = entry != nullptr && entry->replica_version() < segment.replica_version();
    const bool is_in_root = entry != nullptr && range.is_in_root(segment_id);
    // GC pins a victim while it makes backing replicas of its replicas.
    const bool is_pinned = range.get_allocator().is_pinned(segment_id);
    usage.set_has_outdated_replicas(is_deposed || is_outdated || is_in_root || is_pinned);
    if (is_in_root) range.evict_segment(segment_id);
    if (is_outdated && repaired_bytes < kMaxAdoptionBytes)
      repaired_bytes += repaired.emplace_back(segment).ByteSizeLong();
  }
  if (!repaired.empty() && adoption_scope_.empty()) adoption_scope_.spawn(adopt_replicas(std::move(repaired)));
  return response;
}

Task<> SharedSegments::adopt_replicas(std::vector<pb::Segment> segments) {
  // The table must name a pinned victim's backing extents until GC has passed them on to its survivors.
  const SegmentAllocator& allocator = context_.range.get_allocator();
  std::erase_if(segments, [&](const pb::Segment& segment) { return allocator.is_pinned(segment.segment_id()); });
  if (segments.empty()) co_return;
  if (co_await context_.range.commit_segments(std::move(segments))) ZS_PROBE("shared_segments.replicas_adopted");
}

}  // namespace zonestore
