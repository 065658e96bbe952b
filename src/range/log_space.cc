#include "range/log_space.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "segment/replicated_append.h"
#include "segment/target_monitor.h"

namespace zonestore {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kMaxSpaceAge = 50ms;
constexpr Duration kReservationTimeout = 2s;
constexpr Duration kMaxRefusalRetryDelay = 320ms;
constexpr Duration kMaxLookaheadDuration = 100ms;
constexpr uint64_t kMaxIdleLookaheadBytes = uint64_t{32} << 20;
// Other ranges' GC usually supplies a zone for a payload, which avoids an unknown outcome.
constexpr Duration kOverflowTimeout = 2s;
// The fields of a chunk's record that its request does not have.
constexpr uint64_t kRecordOverheadBytes = 128;

uint64_t get_largest_footprint(WriteSize size, uint32_t block_size) {
  return block_size + get_packed_footprint(size.metadata_bytes + kRecordOverheadBytes,
                                           std::min<uint64_t>(size.payload_bytes, kMaxRecordPayloadSize), block_size);
}

bool may_have_live_chunks(CommittedState& state, SegmentId segment_id) {
  if (state.get_index().has_exact_usage()) return state.get_index().get_segment_usage(segment_id).record_count > 0;
  const Result<const pb::Segment*> segment = state.find_segment(segment_id);
  return segment && (*segment)->chunk_count() > 0;
}

// A relay moves three times the bytes of another replica. The replies to the reservation show which has the shortest
// queue.
size_t choose_relay_index(const pb::Segment& segment, const std::map<uint32_t, TimePoint>& reply_times) {
  constexpr Duration kMinSignificantDelay = 2ms;
  const auto get_reply_time = [&](const pb::Replica& replica) { return reply_times.at(replica.target_id()); };
  const auto fastest = std::ranges::min_element(segment.replicas(), {}, get_reply_time);
  const size_t index = get_default_relay_index(segment);
  const Duration delay = get_reply_time(segment.replicas(static_cast<int>(index))) - get_reply_time(*fastest);
  return delay < kMinSignificantDelay ? index : fastest - segment.replicas().begin();
}

}  // namespace

Task<> LogSpace::reserve_zones() {
  TaskScope scope;
  while (true) {
    grant_claims();
    while (needs_data_segment() && start_reservation(scope, pb::ZONE_CLASS_DATA)) {
    }
    is_lookahead_due_ = is_additional_segment_due_ = false;
    if (request_) serve_request(scope, *request_);
    ZS_CHECK(count_borrowed_segments() <= kMaxBorrowedCount);
    if (!request_ && waiters_.empty()) {
      co_await demand_changed_.wait();
      continue;
    }
    if (services_.targets.get_zones().lacks_zones(pb::ZONE_CLASS_DATA)) services_.targets.refresh_space(kMaxSpaceAge);
    co_await demand_changed_.wait_for(services_.runtime, kPollInterval);
  }
}

uint64_t LogSpace::get_footprint(WriteSize size) const {
  const uint64_t full_record_count = size.payload_bytes / kMaxRecordPayloadSize;
  const WriteSize remainder{size.payload_bytes % kMaxRecordPayloadSize, size.metadata_bytes};
  return (full_record_count * get_largest_footprint(size, block_size_)) + get_largest_footprint(remainder, block_size_);
}

// Omits the end of each segment that is too short for a record of that write.
uint64_t LogSpace::count_free_bytes(WriteSize size, bool includes_pending) const {
  const uint64_t record_bytes = get_largest_footprint(size, block_size_);
  uint64_t byte_count = 0;
  for (const auto& segment : pool_.get_active_segments()) {
    if (segment->zone_class != pb::ZONE_CLASS_DATA || !pool_.is_healthy(*segment)) continue;
    const uint64_t free_bytes = segment->segment.capacity_bytes() - segment->used_bytes;
    if (includes_pending || pool_.is_open(*segment)) byte_count += free_bytes - (free_bytes % record_bytes);
  }
  return byte_count;
}

uint64_t LogSpace::get_unclaimed_bytes() const {
  return std::max(count_free_bytes({}, /*includes_pending=*/true), get_claimed_bytes()) - get_claimed_bytes();
}

// Zones are reserved so far ahead of the claims that writes wait only for a reservation that has to be hedged.
uint64_t LogSpace::get_lookahead_bytes() const {
  const uint64_t zone_bytes = services_.targets.get_zones().get_zone_capacity_bytes();
  const double zone_count =
      pool_.get_fill_rate() * to_seconds(std::min(services_.targets.get_hedge_delay(), kMaxLookaheadDuration));
  return std::min(zone_bytes / 2, kMaxIdleLookaheadBytes) +
         static_cast<uint64_t>(zone_count * static_cast<double>(zone_bytes));
}

Semaphore::Permit LogSpace::take_bytes(WriteSize size) {
  const uint64_t free_bytes = count_free_bytes(size, /*includes_pending=*/false);
  const uint64_t footprint = get_footprint(size);
  if (get_claimed_bytes() + footprint > free_bytes) return nullptr;
  stall_start_time_.reset();
  if (get_claimed_bytes() + footprint + get_lookahead_bytes() > free_bytes) {
    is_lookahead_due_ = true;
    demand_changed_.notify_all();
  }
  return claims_.try_acquire(footprint);
}

Semaphore::Permit LogSpace::try_claim_space(WriteSize size) { return waiters_.empty() ? take_bytes(size) : nullptr; }

Task<Result<Semaphore::Permit>> LogSpace::claim_space(WriteSize size, TimePoint deadline) {
  Runtime& runtime = services_.runtime;
  const TimePoint start_time = runtime.get_time();
  const auto waiter = waiters_.emplace(waiters_.end());
  waiter->size = size;
  ZS_PROBE("log.claim_delayed");
  const absl::Cleanup leave_queue = [&] {
    waiters_.erase(waiter);
    demand_changed_.notify_all();
  };
  demand_changed_.notify_all();
  co_await waiter->granted.wait_until(runtime, deadline);
  if (waiter->claim) co_return std::move(waiter->claim);
  if (services_.targets.get_zones().lacks_zones(pb::ZONE_CLASS_DATA)) {
    stall_start_time_.reset();
    co_return make_error(ErrorCode::kNoSpace, "fewer than three failure domains have a zone for new data");
  }
  stall_start_time_ = stall_start_time_.value_or(start_time);
  co_return make_error(ErrorCode::kUnavailable, "writes are refused: {}", get_stall_reason());
}

void LogSpace::grant_claims() {
  for (Waiter& waiter : waiters_) {
    if (!waiter.claim) waiter.claim = take_bytes(waiter.size);
    if (!waiter.claim) return;
    waiter.granted.notify_all();
  }
}

bool LogSpace::needs_data_segment() const {
  const auto is_unassigned = [&](const auto& segment) {
    return segment->age_class == AgeClass::kAny && !segment->is_borrowed() && pool_.is_healthy(*segment);
  };
  if (is_additional_segment_due_ && std::ranges::none_of(pool_.get_active_segments(), is_unassigned)) return true;
  uint64_t needed_bytes = is_lookahead_due_ ? get_lookahead_bytes() : 0;
  WriteSize largest;
  for (const Waiter& waiter : waiters_) {
    if (waiter.claim) continue;
    needed_bytes += get_footprint(waiter.size);
    if (waiter.size.payload_bytes >= largest.payload_bytes) largest = waiter.size;
  }
  return needed_bytes > 0 && get_claimed_bytes() + needed_bytes > count_free_bytes(largest, /*includes_pending=*/true);
}

void LogSpace::request_segment(bool has_payload, uint64_t committed_lsn) {
  const bool is_new = !request_ || request_->has_payload != has_payload;
  request_ = {has_payload, committed_lsn, is_new ? services_.runtime.get_time() : request_->start_time};
  if (is_new) demand_changed_.notify_all();
}

void LogSpace::request_additional_segment() {
  is_additional_segment_due_ = true;
  demand_changed_.notify_all();
}

void LogSpace::serve_request(TaskScope& scope, SegmentRequest& request) {
  for (const auto& segment : pool_.get_active_segments()) {
    if (!pool_.is_healthy(*segment) || (request.has_payload && segment->is_borrowed())) continue;
    if (!pool_.is_open(*segment)) return;
    request_.reset();
    callbacks_.on_segment_opened();
    return;
  }
  if (start_reservation(scope, pb::ZONE_CLASS_DATA)) return;
  if (request.has_payload) {
    const TimePoint now = services_.runtime.get_time();
    if (start_reservation(scope, pb::ZONE_CLASS_OVERFLOW) ||
        !services_.targets.get_zones().lacks_zones(pb::ZONE_CLASS_OVERFLOW)) {
      request.start_time = now;
    } else if (now - request.start_time >= kOverflowTimeout) {
      ZS_PROBE("log.overflow_exhausted");
      request_.reset();
      callbacks_.on_overflow_exhausted();
    }
  } else if (!may_borrow(request.committed_lsn)) {
    ZS_PROBE("log.waits_for_zones");
  } else if (start_reservation(scope, pb::ZONE_CLASS_LOG)) {
    ZS_PROBE("log.segment_borrowed");
  } else if (services_.targets.get_zones().lacks_zones(pb::ZONE_CLASS_LOG) && count_borrowed_segments() == 0 &&
             callbacks_.prepare_checkpoint_space()) {
    // The log then waits for no zone, like a checkpoint.
    if (start_reservation(scope, pb::ZONE_CLASS_CHECKPOINT)) ZS_PROBE("log.last_zone_borrowed");
  }
}

size_t LogSpace::count_borrowed_segments() const {
  return std::ranges::count_if(pool_.get_active_segments(), &WritableSegment::is_borrowed) +
         std::ranges::count_if(pool_.get_retired_segments(),
                               [](const auto& entry) { return entry.second.is_borrowed; });
}

// The log first returns the segments without live chunks, which include those that earlier epochs borrowed.
bool LogSpace::may_borrow(uint64_t committed_lsn) {
  for (const SegmentId segment_id : pool_.list_removable_segments(committed_lsn)) {
    const auto [highest_lsn, is_borrowed, may_hold_zones] = pool_.get_retired_segments().at(segment_id);
    if (highest_lsn == 0 ? !is_borrowed : may_have_live_chunks(state_, segment_id)) continue;
    if (highest_lsn > 0) callbacks_.request_checkpoint();
    return false;
  }
  return count_borrowed_segments() < kMaxBorrowedCount;
}

void LogSpace::end_loans() {
  for (const auto& segment : std::vector(pool_.get_active_segments())) {
    if (segment->is_borrowed()) pool_.retire_segment(segment->get_id());
  }
}

bool LogSpace::start_reservation(TaskScope& scope, pb::ZoneClass zone_class) {
  const ZoneForecast& zones = services_.targets.get_zones();
  const auto segment = zones.can_place_segment(zone_class) ? pool_.take_standby(zone_class) : nullptr;
  if (segment != nullptr) {
    scope.spawn(open_segment(segment));
  } else if (!pool_.get_standbys().empty()) {
    was_zone_refused_ =
        std::ranges::any_of(pool_.get_standbys(), [&](const auto& standby) { return pool_.is_healthy(*standby); });
  }
  return segment != nullptr;
}

// An error retires the segment, which returns the other reservations. So does a refusal, unless it may be temporary.
Task<> LogSpace::open_segment(std::shared_ptr<WritableSegment> segment) {
  TargetMonitor& targets = services_.targets;
  SegmentTable& table = state_.get_segment_table();
  std::vector<uint32_t> pending_target_ids;
  std::map<uint32_t, TimePoint> reply_times;  // By target id.
  int missing_zone_count = segment->segment.replicas_size();
  Condition reply_arrived;
  const auto request_zone = [&](const pb::Replica* replica) -> Task<> {
    pb::ReserveZoneRequest request;
    *request.mutable_replica() = *replica;
    *request.mutable_zone() = targets.get_zones().make_zone_request(replica->target_id(), segment->zone_class);
    auto reply = co_await targets.call_target(replica->target_id(), kReserveZone, request, kReservationTimeout);
    std::erase(pending_target_ids, replica->target_id());
    reply_times[replica->target_id()] = services_.runtime.get_time();
    for (Duration delay = kPollInterval;
         has_error(reply, ErrorCode::kNoSpace) && delay <= kMaxRefusalRetryDelay && pool_.try_mark_refused(*segment);
         delay *= 2) {
      ZS_PROBE("log.reservation_retried");
      demand_changed_.notify_all();
      co_await services_.runtime.sleep_for(delay);
      reply = co_await targets.call_target(replica->target_id(), kReserveZone, request, kReservationTimeout);
    }
    if (has_error(reply, ErrorCode::kFenced)) pool_.retire_fenced_standbys(*replica);
    if (!reply) {
      was_zone_refused_ = reply.error().code == ErrorCode::kNoSpace;
      pool_.retire_segment(segment->get_id());
    }
    --missing_zone_count;
    reply_arrived.notify_all();
  };
  TaskScope scope;
  for (const pb::Replica& replica : segment->segment.replicas()) {
    pending_target_ids.push_back(replica.target_id());
    scope.spawn(request_zone(&replica));
  }
  scope.spawn([&]() -> Task<> {
    const TimePoint start_time = services_.runtime.get_time();
    for (bool may_be_queued = true; may_be_queued;) {
      co_await services_.runtime.sleep_for(targets.get_hedge_delay());
      co_await services_.runtime.yield();  // If this thread was the slow one, the replies are already in its sockets.
      may_be_queued = targets.may_be_queued_locally(start_time);
    }
    for (const uint32_t target_id : pending_target_ids) targets.suspect_target(target_id);
    demand_changed_.notify_all();
  });
  const auto is_reserving = [&] { return table.get_state(segment->get_id()) == SegmentState::kReserving; };
  while (is_reserving() && missing_zone_count > 0) co_await reply_arrived.wait();
  demand_changed_.notify_all();
  if (!is_reserving()) {
    ZS_PROBE("log.reservation_failed");
    co_return;
  }
  ZS_PROBE("log.zones_reserved");
  segment->relay_index = choose_relay_index(segment->segment, reply_times);
  segment->is_refused = false;
  table.set_state(segment->get_id(), SegmentState::kOpen);
  block_size_ = std::max(block_size_, segment->segment.block_size());
  stall_start_time_.reset();
  was_zone_refused_ = false;
  callbacks_.on_segment_opened();
}

Duration LogSpace::get_stall_duration() const {
  return stall_start_time_ && !waiters_.empty() ? services_.runtime.get_time() - *stall_start_time_ : Duration();
}

bool LogSpace::lacks_overflow_zones() const {
  return supplier_.get_shortage_reason().empty() && request_ &&
         services_.targets.get_zones().lacks_zones(pb::ZONE_CLASS_OVERFLOW);
}

std::string LogSpace::get_stall_reason() const {
  if (!supplier_.get_shortage_reason().empty()) return supplier_.get_shortage_reason();
  // A controller of 0.3.0 compares this text, and the one that Range::make_report() puts in its place.
  if (lacks_overflow_zones()) return "fewer than three responsive failure domains have free zones";
  if (awaits_zones()) return "the targets of its standby segments have no free zones";
  return "no three targets have stored the log's records";
}

}  // namespace zonestore
