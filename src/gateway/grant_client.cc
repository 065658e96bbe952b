#include "gateway/grant_client.h"

#include <algorithm>
#include <utility>

namespace zonestore {
namespace {

constexpr Duration kPollTimeout = 2s;
static_assert(2 * kMaxGrantPollWait < kPollTimeout);

}  // namespace

GrantClient::Request::Request(GrantClient& client, pb::WriteTicket ticket, const Caller* caller)
    : client_(client), write_id_(ticket.write_id()), caller_(caller) {
  client.requests_.emplace(write_id_, this);
  *client.next_poll_.add_new_tickets() = std::move(ticket);
  client.ticket_times_.push_back(client.environment_.runtime.get_time());
  if (std::exchange(client.is_polling_, true)) return;
  client.poll_time_ = client.environment_.runtime.get_time();
  client.scope_.spawn(client.poll_grants());
}

GrantClient::Request::~Request() {
  if (decision) return;
  const auto [begin, end] = client_.requests_.equal_range(write_id_);
  client_.requests_.erase(std::find_if(begin, end, [this](const auto& entry) { return entry.second == this; }));
  client_.next_poll_.add_cancelled_write_ids(write_id_);
}

Task<> GrantClient::poll_grants() {
  while (!requests_.empty() || !next_poll_.cancelled_write_ids().empty()) {
    poll_time_ = environment_.runtime.get_time();
    ++poll_count_;
    const auto reply =
        co_await call_rpc(environment_.transport, owner_address_, kPollGrants, take_next_poll(), kPollTimeout);
    ++reply_count_;
    if (!reply) {
      for (const auto& [write_id, request] : std::exchange(requests_, {}))
        request->set_decision(make_error(ErrorCode::kUnavailable, "{}", reply.error().message));
      break;
    }
    for (const uint64_t write_id : reply->message.granted_write_ids()) {
      const Request* request = deliver_decision(write_id, {});
      if (request != nullptr && request->caller_ != nullptr && request->caller_->is_abandoned())
        next_poll_.add_cancelled_write_ids(write_id);
    }
    for (const uint64_t write_id : reply->message.refused_write_ids())
      deliver_decision(write_id, make_error(ErrorCode::kOverloaded, "{}", kOverloadedOwnerReason));
    admission_count_ = reply->message.admission_count();
  }
  take_next_poll();
  is_polling_ = false;
}

pb::PollGrantsRequest GrantClient::take_next_poll() {
  next_poll_.set_sender_id(sender_id_);
  for (int index = 0; index < next_poll_.new_tickets_size(); ++index)
    next_poll_.mutable_new_tickets(index)->set_wait_us((environment_.runtime.get_time() - ticket_times_[index]) / 1us);
  ticket_times_.clear();
  return std::exchange(next_poll_, {});
}

const GrantClient::Request* GrantClient::deliver_decision(uint64_t write_id, Result<void> decision) {
  const auto entry = requests_.lower_bound(write_id);
  // A ticket that has not been sent belongs to a later attempt than the decision.
  if (entry == requests_.end() || entry->first != write_id || !entry->second->is_queued()) return nullptr;
  Request* request = entry->second;
  requests_.erase(entry);
  request->set_decision(std::move(decision));
  return request;
}

}  // namespace zonestore
