#include "gateway/write_queue.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace zonestore {
namespace {

// Credits and the limit of requests apply per sender, and production has thousands of senders.
constexpr uint64_t kMaxWaitingPayloadBytes = 2 * kMaxWindowBytes;
constexpr size_t kMaxTicketCount = 65536;
// A sender that has stopped occupies the window with its grants. They last this long, and it gets none after this long
// without a poll.
constexpr Duration kSenderTimeout = 500ms;
constexpr Duration kSenderLifetime = 10s;  // After its last poll.

// A write that has its turn waits about this long for zones. The rest of a backlog waits here, without its payloads.
constexpr Duration kTargetSpaceWait = 150ms;
constexpr uint64_t kMinSpaceWindowBytes = uint64_t{1} << 20;

Duration get_poll_wait(const pb::WriteTicket& ticket) { return static_cast<int64_t>(ticket.wait_us()) * 1us; }

// Notifies and removes the oldest waiter with `write_id`. Returns false if there is none.
bool end_waiter(auto& waiters, uint64_t write_id) {
  const auto waiter = waiters.lower_bound(write_id);
  if (waiter == waiters.end() || waiter->first != write_id) return false;
  waiter->second->notify_all();
  waiters.erase(waiter);
  return true;
}

// Waits for `condition` as an entry of `waiters`. Returns false if end_waiter() has removed it.
Task<bool> wait_as_waiter(Runtime& runtime, auto& waiters, uint64_t write_id, Condition& condition, Duration timeout) {
  const auto find_waiter = [&] {
    const auto [begin, end] = waiters.equal_range(write_id);
    const auto waiter = std::find_if(begin, end, [&](const auto& other) { return other.second == &condition; });
    return waiter == end ? waiters.end() : waiter;
  };
  waiters.emplace(write_id, &condition);
  const absl::Cleanup remove_waiter = [&] {
    if (const auto waiter = find_waiter(); waiter != waiters.end()) waiters.erase(waiter);
  };
  co_await condition.wait_for(runtime, timeout);
  co_return find_waiter() != waiters.end();
}

std::unexpected<Error> make_no_turn_error(bool is_overloaded) {
  if (is_overloaded) return std::unexpected(Error{ErrorCode::kOverloaded, kOverloadedOwnerReason, kNoTurnDetail});
  return std::unexpected(Error{ErrorCode::kUnavailable, "its owner has a backlog of writes", kNoTurnDetail});
}

}  // namespace

WriteQueue::Entry::Entry(WriteQueue& queue, const pb::WriteTicket& write, bool has_payload) : queue_(queue) {
  byte_count = get_request_cost(write.payload_size());
  if ((has_payload && end_waiter(queue.grants_, write.write_id())) ||
      (queue.waiting_.find_next() == nullptr && queue.has_room_for(byte_count))) {
    queue.admitted_bytes_ += byte_count;
    return;
  }
  const TimePoint now = queue.runtime_.get_time();
  TimePoint& arrival_time = queue.arrival_times_.find_or_add(write.write_id(), now);
  arrival_time = std::min(arrival_time, now - get_poll_wait(write));
  queue.waiting_.push_entry(write.credential_hash(), arrival_time, *this);
}

WriteQueue::Entry::~Entry() {
  if (has_turn()) queue_.admitted_bytes_ -= byte_count;
  unlink();
  queue_.admit_waiting_entries();
}

Task<Result<void>> WriteQueue::Entry::wait_for_turn() {
  if (queue_.waiting_payload_bytes_ + byte_count > kMaxWaitingPayloadBytes) {
    ZS_PROBE("write_queue.payload_dropped");
    co_return make_no_turn_error(/*is_overloaded=*/false);
  }
  queue_.waiting_payload_bytes_ += byte_count;
  const absl::Cleanup release_memory = [&] { queue_.waiting_payload_bytes_ -= byte_count; };
  const OwnerProgress progress = queue_.progress_;
  if (!has_turn()) co_await served.wait_for(queue_.runtime_, get_queue_delay_limit(queue_.runtime_.get_time() - time));
  if (has_turn()) co_return {};
  co_return make_no_turn_error(/*is_overloaded=*/queue_.progress_.is_serving_since(progress));
}

Task<Result<pb::PollGrantsResponse>> WriteQueue::poll_grants(pb::PollGrantsRequest request) {
  const std::shared_ptr<Sender> sender = find_or_add_sender(request.sender_id());
  pb::PollGrantsResponse& response = sender->response;
  for (const uint64_t write_id : request.cancelled_write_ids()) {
    if (end_waiter(sender->tickets, write_id) || !end_waiter(grants_, write_id)) continue;
    // The client's next attempt would otherwise take this grant, for which the window no longer has room.
    auto& granted_ids = *response.mutable_granted_write_ids();
    if (const auto id = std::ranges::find(granted_ids, write_id); id != granted_ids.end()) granted_ids.erase(id);
  }
  for (const pb::WriteTicket& ticket : request.new_tickets()) scope_.start_task(serve_ticket(ticket, sender));
  if (response.granted_write_ids().empty() && response.dropped_write_ids().empty() && !sender->tickets.empty())
    co_await sender->decided.wait_for(runtime_, kMaxGrantPollWait);
  response.set_served_count(progress_.served_count);
  response.set_unavailable_count(progress_.unavailable_count);
  co_return std::exchange(response, {});
}

std::shared_ptr<WriteQueue::Sender> WriteQueue::find_or_add_sender(uint64_t sender_id) {
  const TimePoint now = runtime_.get_time();
  if (now >= sender_cleanup_time_) {
    std::erase_if(senders_, [&](const auto& entry) { return now - entry.second->poll_time > kSenderLifetime; });
    sender_cleanup_time_ = now + kSenderLifetime;
  }
  std::shared_ptr<Sender>& sender = senders_[sender_id];
  if (!sender) sender = std::make_shared<Sender>();
  sender->poll_time = now;
  return sender;
}

Task<> WriteQueue::serve_ticket(pb::WriteTicket ticket, std::shared_ptr<Sender> sender) {
  const uint64_t write_id = ticket.write_id();
  Entry entry(*this, ticket, /*has_payload=*/false);
  if (const Duration age = runtime_.get_time() - entry.time; !entry.has_turn() && age > get_poll_wait(ticket)) {
    pb::PollGrantsResponse::Retry& retry = *sender->response.add_retries();
    retry.set_write_id(write_id);
    retry.set_age_ms(age / 1ms);
  }
  const bool has_room = ++ticket_count_ <= kMaxTicketCount;
  const absl::Cleanup remove_ticket = [&] { --ticket_count_; };
  const auto is_sender_polling = [&] { return runtime_.get_time() - sender->poll_time < kSenderTimeout; };
  while (!entry.has_turn() && has_room && is_sender_polling()) {
    if (!co_await wait_as_waiter(runtime_, sender->tickets, write_id, entry.served, kSenderTimeout)) co_return;
  }
  sender->decided.notify_all();
  if (!entry.has_turn() || !is_sender_polling()) {
    ZS_PROBE("write_queue.ticket_dropped");
    sender->response.add_dropped_write_ids(write_id);
    co_return;
  }
  ZS_PROBE("write_queue.granted");
  sender->response.add_granted_write_ids(write_id);
  Condition redeemed;
  co_await wait_as_waiter(runtime_, grants_, write_id, redeemed, kSenderTimeout);
}

void WriteQueue::record_outcome(const Entry& entry, const Result<void>& status, Duration space_wait) {
  const bool is_unavailable = has_error(status, ErrorCode::kNotOwner) || has_error(status, ErrorCode::kUnavailable) ||
                              (!status && status.error().is_outcome_unknown());
  ++(is_unavailable ? progress_.unavailable_count : progress_.served_count);
  if (has_error(status, ErrorCode::kNoSpace)) {
    space_window_bytes_ = kMaxWindowBytes;  // The writes that waited here would get 503 instead of 507.
  } else if (space_wait > kTargetSpaceWait) {
    space_window_bytes_ = std::max(kMinSpaceWindowBytes, std::min(space_window_bytes_, admitted_bytes_) * 7 / 8);
  } else {
    space_window_bytes_ = std::min(kMaxWindowBytes, space_window_bytes_ + entry.byte_count);
  }
}

bool WriteQueue::has_room_for(uint64_t byte_count) const {
  return admitted_bytes_ == 0 ||
         admitted_bytes_ + byte_count <= std::min(credits_.get_window_bytes(), space_window_bytes_);
}

void WriteQueue::admit_waiting_entries() {
  while (const FairQueue::Entry* next = waiting_.find_next()) {
    if (!has_room_for(next->byte_count)) return;
    admitted_bytes_ += next->byte_count;
    waiting_.serve_next();
  }
}

}  // namespace zonestore
