#include "maintenance/write_queue.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace zonestore {
namespace {

constexpr Duration kCheckInterval = 25ms;
// Of one write. It equals the Retry-After of a 503. Clients that ignore that would otherwise use up the CPU.
constexpr Duration kMinShedInterval = 1s;
constexpr Duration kMinClaimWait = 200ms;  // A reservation of zones takes a round trip.
// After its admission. A client may have timed out just before it, or have sent the write twice.
constexpr Duration kMaxSeniorityDuration = 2s;

uint64_t get_window_cost(const PendingWrite& write) {
  return write.size.payload_bytes == 0 || write.is_copy ? 0 : get_request_cost(write.size.payload_bytes);
}

// A credential's writes without a payload do not wait behind its backlog of payloads.
uint64_t get_flow_id(const PendingWrite& write) {
  return get_window_cost(write) == 0 ? ~write.credential_hash : write.credential_hash;
}

std::unexpected<Error> make_no_turn_error() {
  return std::unexpected(Error{ErrorCode::kUnavailable, kBacklogReason, kNoTurnDetail});
}

}  // namespace

WriteQueue::Entry::Entry(WriteQueue& queue, const PendingWrite& write, Duration earlier_wait)
    : queue_(queue), write_(write), start_time_(queue.runtime_.get_time() - earlier_wait) {
  byte_count = get_request_cost(write.size.payload_bytes);
  ArrivalTimes::Entry& history = queue.arrival_times_.find_or_add(write.id, queue.runtime_.get_time());
  history.arrival_time = std::min(history.arrival_time, start_time_);
  earliest_shed_time_ = write.may_be_shed ? history.shed_time + kMinShedInterval : TimePoint::max();
  if (queue.waiting_bytes_ == 0) {
    queue.backlog_rate_ = {queue.runtime_.get_time(), kBacklogRatePeriod};
    queue.timer_needed_.notify_all();
  }
  queue.waiting_bytes_ += byte_count;
  queue.waiting_.push_entry(get_flow_id(write), history.arrival_time, *this);
  queue.start_waiting_entries();
}

void WriteQueue::Entry::leave_queue() {
  if (!is_linked()) return;
  unlink_and_notify();
  queue_.start_waiting_entries();
}

void WriteQueue::Entry::unlink_and_notify() {
  unlink();
  queue_.waiting_bytes_ -= byte_count;
  served.notify_all();
}

ReadyOrTask<Result<Semaphore::Permit>> WriteQueue::admit_write(const PendingWrite& write, ReservedSpace& space,
                                                               Turn& turn) {
  if (const GrantMap::node_type node = take_grant(write.id)) {
    Grant& grant = node.mapped();
    // The ticket of a large body has the size of its first bytes only.
    turn = take_turn(write);
    ZS_TRY(grant.refusal);
    if (write.size.payload_bytes > grant.payload_bytes)
      throttle_.spend_tokens(write.size.payload_bytes - grant.payload_bytes);
  } else if (can_start_at_once(write)) {
    turn = take_turn(write);
    throttle_.spend_tokens(write.size.payload_bytes);
    mean_rate_.add_bytes(runtime_.get_time(), get_request_cost(write.size.payload_bytes));
  }
  Semaphore::Permit claim = turn ? space.try_claim_space(write.size) : nullptr;
  if (!claim) return wait_for_admission(write, space, turn);
  record_admission(write);
  return claim;
}

Task<Result<Semaphore::Permit>> WriteQueue::wait_for_admission(PendingWrite write, ReservedSpace& space, Turn& turn) {
  const TimePoint deadline = runtime_.get_time() + kMaxQueueDelay;
  if (!turn) ZS_CO_TRY(co_await wait_with_payload(write, turn));
  Result<Semaphore::Permit> claim = space.try_claim_space(write.size);
  if (!*claim) {
    const TimePoint now = runtime_.get_time();
    const Duration limit =
        std::max(throttle_.get_wait_limit(now - arrival_times_.find_or_add(write.id, now).arrival_time), kMinClaimWait);
    claim = co_await space.claim_space(write.size, std::min(deadline, now + limit));
  }
  if (has_error(claim, ErrorCode::kNoSpace)) co_return std::unexpected(refuse_write(write));
  if (claim) record_admission(write);
  co_return claim;
}

Task<Result<void>> WriteQueue::wait_with_payload(const PendingWrite& write, Turn& turn) {
  Entry entry(*this, write);
  if (entry.is_linked() && waiting_payload_bytes_ + entry.byte_count > kMaxWaitingPayloadBytes) {
    ZS_PROBE("write_queue.payload_dropped");
    co_return make_no_turn_error();
  }
  waiting_payload_bytes_ += entry.byte_count;
  const absl::Cleanup release_memory = [&] { waiting_payload_bytes_ -= entry.byte_count; };
  if (entry.is_linked()) co_await entry.served.wait_for(runtime_, kMaxQueueDelay);
  if (entry.is_linked()) start_waiting_entries();
  turn = std::move(entry.turn_);
  if (turn || entry.is_shed_) co_return entry.refusal_;
  co_return token_delay_ > 0s ? std::unexpected(refuse_write(write)) : make_no_turn_error();
}

bool WriteQueue::try_add_grant(Entry& ticket) {
  if (!ticket.turn_ || has_error(ticket.refusal_, ErrorCode::kOverloaded)) return false;
  grants_.emplace(ticket.write_.id, Grant{.turn = std::move(ticket.turn_),
                                          .refusal = std::move(ticket.refusal_),
                                          .payload_bytes = ticket.write_.size.payload_bytes,
                                          .expiry_time = runtime_.get_time() + kGrantTimeout});
  return true;
}

void WriteQueue::remove_grant(uint64_t write_id) {
  const GrantMap::node_type node = take_grant(write_id);
  if (node && node.mapped().refusal) throttle_.refund_tokens(node.mapped().payload_bytes);
}

WriteQueue::GrantMap::node_type WriteQueue::take_grant(uint64_t write_id) {
  const auto grant = grants_.lower_bound(write_id);
  return grant == grants_.end() || grant->first != write_id ? GrantMap::node_type() : grants_.extract(grant);
}

Duration WriteQueue::get_delay() {
  const auto* entry = static_cast<const Entry*>(waiting_.find_next());
  return entry == nullptr || token_delay_ > 0s ? Duration() : runtime_.get_time() - entry->start_time_;
}

bool WriteQueue::can_start_at_once(const PendingWrite& write) {
  const bool is_next = get_window_cost(write) == 0 ? token_delay_ == 0s : waiting_.find_next() == nullptr;
  return is_next && has_room_for(write) && throttle_.compute_delay(/*age=*/0s) == 0s;
}

bool WriteQueue::has_room_for(const PendingWrite& write) const {
  const uint64_t cost = get_window_cost(write);
  return cost == 0 || admitted_bytes_ == 0 || admitted_bytes_ + cost <= window_bytes_;
}

WriteQueue::Turn WriteQueue::take_turn(const PendingWrite& write) {
  admitted_bytes_ += get_window_cost(write);
  return {this, {get_window_cost(write)}};
}

void WriteQueue::release_bytes(uint64_t byte_count) {
  admitted_bytes_ -= byte_count;
  start_waiting_entries();
}

void WriteQueue::start_waiting_entries() {
  const bool was_delayed = std::exchange(token_delay_, {}) > 0s;
  while (auto* entry = static_cast<Entry*>(waiting_.find_next())) {
    if (!has_room_for(entry->write_)) return;
    const TimePoint now = runtime_.get_time();
    const Duration age = now - entry->time;
    if (const Duration delay = throttle_.compute_delay(age); delay == 0s) {
      throttle_.spend_tokens(entry->write_.size.payload_bytes);
    } else if (throttle_.must_refuse_write(age, now - entry->start_time_)) {
      entry->refusal_ = std::unexpected(refuse_write(entry->write_));
    } else {
      token_delay_ = delay;
      if (!was_delayed) timer_needed_.notify_all();
      return;
    }
    entry->turn_ = take_turn(entry->write_);
    waiting_bytes_ -= entry->byte_count;
    backlog_rate_.add_bytes(now, entry->byte_count);
    mean_rate_.add_bytes(now, entry->byte_count);
    waiting_.serve_next();
  }
}

// Tokens accrue, grants expire and the rate changes without any other event.
Task<> WriteQueue::run_timer() {
  for (TimePoint check_time;;) {
    if (waiting_bytes_ == 0) co_await timer_needed_.wait();
    const TimePoint now = runtime_.get_time();
    std::erase_if(grants_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
    start_waiting_entries();
    if (now >= check_time) {
      check_time = now + kCheckInterval;
      shed_late_entries();
    }
    if (token_delay_ > 0s) throttle_.record_delay(token_delay_);
    co_await timer_needed_.wait_for(runtime_, token_delay_ > 0s ? token_delay_ : kCheckInterval);
  }
}

void WriteQueue::shed_late_entries() {
  const TimePoint now = runtime_.get_time();
  const double backlog_rate = backlog_rate_.measure_rate(now);
  // An owner that admits no writes is failing or recovering, not overloaded.
  if (backlog_rate == 0) return;
  // A brief slowdown, such as a hedge, says little about the next second.
  const double rate = std::max(backlog_rate, mean_rate_.measure_rate(now));
  if (static_cast<double>(waiting_bytes_) <= rate * to_seconds(get_queue_delay_limit(/*age=*/0s))) return;
  const bool lacks_zones = token_delay_ > 0s;
  uint64_t bytes_ahead = 0;
  for (FairQueue::Entry* listed : waiting_.list_entries()) {
    Entry& entry = static_cast<Entry&>(*listed);
    const Duration limit = get_queue_delay_limit(entry.start_time_ - entry.time);
    // On a full cluster it gets its turn soon, and with it kNoSpace.
    if (now < entry.earliest_shed_time_ || static_cast<double>(bytes_ahead) <= rate * to_seconds(limit) ||
        (lacks_zones && throttle_.is_out_of_space(now - entry.time))) {
      bytes_ahead += entry.byte_count;
      continue;
    }
    ZS_PROBE("write_queue.shed");
    arrival_times_.find_or_add(entry.write_.id, now).shed_time = now;
    entry.is_shed_ = true;
    entry.refusal_ = std::unexpected(lacks_zones ? refuse_write(entry.write_)
                                                 : Error{ErrorCode::kOverloaded, kOverloadedOwnerReason});
    entry.unlink_and_notify();
  }
}

void WriteQueue::record_admission(const PendingWrite& write) {
  ++admission_count_;
  if (write.is_staged) {
    arrival_times_.charge_bytes(write.id, write.size.payload_bytes, runtime_.get_time());
  } else {
    arrival_times_.expire_write(write.id, runtime_.get_time(), kMaxSeniorityDuration);
  }
  if (write.size.payload_bytes > 0) throttle_.record_admission();
}

Error WriteQueue::refuse_write(const PendingWrite& write) {
  const TimePoint now = runtime_.get_time();
  Error error = throttle_.refuse_write(now - arrival_times_.find_or_add(write.id, now).arrival_time);
  // kNoSpace is final, and a wait for failure domains is no evidence of missing capacity. A repetition of the write
  // must not inherit the age of either.
  if (error.code != ErrorCode::kOverloaded) arrival_times_.expire_write(write.id, now, /*max_delay=*/0s);
  return error;
}

}  // namespace zonestore
