#include "segment/segment_allocator.h"

#include <xxhash.h>

#include <list>

#include "base/probe.h"

namespace zonestore {
namespace {

constexpr Duration kAllocationTimeout = 2s;
constexpr size_t kMaxAttemptCount = 8;
// A substitute for a busy target makes GC copy over the network, which makes further targets late.
constexpr int kBackgroundHedgeFactor = 8;

void add_replica(pb::Segment& segment, const pb::AllocateZoneResponse::Allocation& allocation) {
  segment.set_capacity_bytes(segment.capacity_bytes() == 0
                                 ? allocation.capacity_bytes()
                                 : std::min(segment.capacity_bytes(), allocation.capacity_bytes()));
  segment.set_block_size(std::max(segment.block_size(), allocation.block_size()));
  *segment.add_replicas() = allocation.replica();
}

}  // namespace

// The allocation of one segment id on one set of targets.
struct SegmentAllocator::Attempt {
  AllocatedSegment allocated;
  std::map<uint32_t, pb::Replica> pending_replicas;  // By target id. Their drives are not yet known.
  std::map<uint32_t, Error> errors;
  TaskScope scope;
};

SegmentAllocator::SegmentAllocator(SegmentServices& services, uint64_t range_id, uint64_t epoch,
                                   pb::KeyInterval interval)
    : services_(services),
      range_id_(range_id),
      epoch_(epoch),
      interval_(std::move(interval)),
      next_segment_id_((services.runtime.generate_random() >> 1) + 1),
      placement_state_{.layer_seed = XXH32(interval_.start().data(), interval_.start().size(), 0)} {}

Task<Result<AllocatedSegment>> SegmentAllocator::place_segment(pb::SegmentKind kind, PlacementHint hint,
                                                               bool is_standby) {
  Runtime& runtime = services_.runtime;
  const TimePoint deadline = runtime.get_time() + kAllocationTimeout;
  TimePoint hedge_time = runtime.get_time();
  TimePoint attempt_time;
  std::string cause = "no reply from the targets";
  Condition progress;
  std::list<Attempt> attempts;
  bool is_full = false;
  const auto discard_attempts = [&](const Attempt* kept) {
    for (const Attempt& attempt : attempts) {
      if (&attempt == kept || is_standby) continue;
      discard_segment(attempt.allocated.segment);
      for (const auto& [target_id, replica] : attempt.pending_replicas) discard_replica(replica);
    }
  };
  while (true) {
    bool has_viable_attempt = false;
    for (Attempt& attempt : attempts) {
      const size_t replica_count = attempt.allocated.segment.replicas_size();
      const size_t full_count = RedundancyScheme(attempt.allocated.segment).get_replica_count();
      if (replica_count == full_count) {
        discard_attempts(&attempt);
        co_return std::move(attempt.allocated);
      }
      has_viable_attempt |= replica_count + attempt.pending_replicas.size() == full_count;
      for (const auto& [target_id, error] : std::exchange(attempt.errors, {})) {
        ZS_PROBE("allocator.target_failed");
        is_full |= error.code == ErrorCode::kNoSpace && services_.targets.get_zones().lacks_zones(hint.zone_class);
        hint.avoided_targets.insert(hint.avoided_targets.begin(), target_id);
        cause = fmt::format("target_id={}: {}", target_id, error.message);
        if (&attempt == &attempts.back()) hedge_time = runtime.get_time();
      }
    }
    if (is_full || runtime.get_time() >= deadline || (attempts.size() == kMaxAttemptCount && !has_viable_attempt))
      break;
    if (runtime.get_time() >= hedge_time && has_viable_attempt &&
        services_.targets.may_be_queued_locally(attempt_time)) {
      hedge_time = runtime.get_time() + services_.targets.get_hedge_delay();
    } else if (runtime.get_time() >= hedge_time) {
      if (has_viable_attempt) {
        ZS_PROBE("allocator.hedged");
        for (const auto& [target_id, replica] : attempts.back().pending_replicas)
          services_.targets.suspect_target(target_id);
      }
      const Duration hedge_delay = services_.targets.get_hedge_delay();
      hedge_time =
          runtime.get_time() +
          (hint.is_background ? std::min(kBackgroundHedgeFactor * hedge_delay, kAllocationTimeout / 2) : hedge_delay);
      const Result<TargetIds> target_ids = choose_targets(hint);
      if (!target_ids) {
        cause = target_ids.error().message;
        is_full = target_ids.error().code == ErrorCode::kNoSpace;
        // If only suspicions are in the way, a probe may clear them before the deadline.
        if (is_full || services_.placement.count_writable_domains() < kReplicaCount) break;
      } else if (attempts.size() < kMaxAttemptCount) {
        attempt_time = runtime.get_time();
        start_attempt(attempts.emplace_back(), kind, *target_ids, hint, is_standby, progress);
      }
    }
    co_await progress.wait_until(runtime, hedge_time);
  }
  discard_attempts(nullptr);
  if (!is_full) services_.view.request_refresh();
  co_return make_error(is_full ? ErrorCode::kNoSpace : ErrorCode::kUnavailable, "cannot allocate a segment: {}", cause);
}

Task<Result<pb::Replica>> SegmentAllocator::allocate_repair_replica(pb::Segment segment, int replica_index,
                                                                    uint32_t target_id, pb::ZoneClass zone_class) {
  pb::AllocateZoneRequest request = make_request(segment, target_id, zone_class);
  request.mutable_headers(0)->set_is_repair_copy(true);
  request.mutable_headers(0)->set_member_index(segment.replicas(replica_index).member_index());
  ZS_CO_ASSIGN(const Allocation allocation, co_await allocate_replica(std::move(request)));
  co_return allocation.replica();
}

SegmentPin SegmentAllocator::pin_segment(SegmentId segment_id) {
  const auto entry = pinned_ids_->insert(segment_id);
  return {&*entry, [pinned_ids = pinned_ids_, entry](const SegmentId*) { pinned_ids->erase(entry); }};
}

SegmentId SegmentAllocator::find_first_pending_id(const SegmentMap& table) const {
  const auto pending = std::ranges::find_if(*pinned_ids_, [&](SegmentId id) { return !table.contains(id); });
  return pending == pinned_ids_->end() ? next_segment_id_ : std::min(*pending, next_segment_id_);
}

void SegmentAllocator::seal_segment(const pb::Segment& segment) {
  for (const pb::Replica& replica : segment.replicas()) {
    pb::SealSegmentRequest request;
    *request.add_replicas() = replica;
    services_.targets.notify_target(replica.target_id(), kSealSegment, request);
  }
}

void SegmentAllocator::discard_segment(const pb::Segment& segment) {
  for (const pb::Replica& replica : segment.replicas()) discard_replica(replica);
}

void SegmentAllocator::discard_replica(const pb::Replica& replica) {
  pb::ResetZoneRequest request;
  *request.add_replicas() = replica;
  services_.targets.notify_target(replica.target_id(), kResetZone, request);
}

Result<TargetIds> SegmentAllocator::choose_targets(const PlacementHint& hint) {
  if (hint.coding) return services_.placement.choose_members(placement_state_, hint);
  ZS_ASSIGN(const TargetTriple triple, services_.placement.choose_targets(placement_state_, hint));
  return TargetIds(triple.begin(), triple.end());
}

void SegmentAllocator::start_attempt(Attempt& attempt, pb::SegmentKind kind, const TargetIds& target_ids,
                                     const PlacementHint& hint, bool is_standby, Condition& progress) {
  pb::Segment& segment = attempt.allocated.segment;
  segment.set_segment_id(next_segment_id_++);
  segment.set_kind(kind);
  segment.set_epoch(epoch_);
  *segment.mutable_interval() = interval_;
  segment.set_data_time_ms(services_.runtime.get_unix_time_ms());
  attempt.allocated.pin = pin_segment(segment.segment_id());
  if (hint.coding) *segment.mutable_coding() = *hint.coding;
  for (uint32_t member_index = 0; const uint32_t target_id : target_ids) {
    pb::AllocateZoneRequest request = make_request(segment, target_id, hint.zone_class);
    if (hint.coding) request.mutable_headers(0)->set_member_index(member_index++);
    request.set_is_standby(is_standby);
    const bool is_deferred = !hint.coding && target_id == hint.deferred_target_id;
    pb::Replica& replica = is_deferred ? *segment.add_replicas() : attempt.pending_replicas[target_id];
    replica.set_replica_id(request.headers(0).replica_id());
    replica.set_target_id(target_id);
    if (is_deferred) {
      ZS_PROBE("allocator.replica_deferred");
      continue;
    }
    attempt.scope.spawn([this, &attempt, &segment, &progress, target_id, request = std::move(request)]() -> Task<> {
      const Result<Allocation> allocation = co_await allocate_replica(request);
      attempt.pending_replicas.erase(target_id);
      if (allocation) {
        add_replica(segment, *allocation);
      } else {
        attempt.errors[target_id] = allocation.error();
      }
      progress.notify_all();
    });
  }
}

pb::AllocateZoneRequest SegmentAllocator::make_request(const pb::Segment& segment, uint32_t target_id,
                                                       pb::ZoneClass zone_class) const {
  pb::AllocateZoneRequest request;
  request.set_target_id(target_id);
  *request.mutable_zone() = services_.targets.get_zones().make_zone_request(target_id, zone_class);
  pb::ReplicaHeader& header = *request.add_headers();
  header.set_segment_id(segment.segment_id());
  header.set_replica_id(services_.runtime.generate_random());
  header.set_kind(segment.kind());
  *header.mutable_interval() = segment.interval();
  header.set_segment_epoch(segment.epoch());
  header.set_creator_range_id(range_id_);
  header.set_creator_epoch(epoch_);
  header.set_root_sequence(root_sequence_);
  if (segment.has_coding()) *header.mutable_coding() = segment.coding();
  return request;
}

Task<Result<SegmentAllocator::Allocation>> SegmentAllocator::allocate_replica(pb::AllocateZoneRequest request) {
  ZS_CO_ASSIGN(const auto reply,
               co_await services_.targets.call_target(request.target_id(), kAllocateZone, request, kAllocationTimeout));
  if (reply.message.allocations_size() != 1) {
    co_return make_error(ErrorCode::kCorruption, "AllocateZone returned allocation_count={}, expected 1",
                         reply.message.allocations_size());
  }
  Allocation allocation = reply.message.allocations(0);
  allocation.mutable_replica()->set_member_index(request.headers(0).member_index());
  co_return allocation;
}

}  // namespace zonestore
