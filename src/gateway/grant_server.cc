#include "gateway/grant_server.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace zonestore {
namespace {

constexpr size_t kMaxTicketCount = 65536;
constexpr Duration kSenderLifetime = 10s;  // After its last poll.

}  // namespace

Task<Result<pb::PollGrantsResponse>> GrantServer::poll_grants(pb::PollGrantsRequest request) {
  const std::shared_ptr<Sender> sender = find_or_add_sender(request.sender_id());
  pb::PollGrantsResponse& response = sender->response;
  for (const uint64_t write_id : request.cancelled_write_ids()) cancel_ticket(*sender, write_id);
  for (const pb::WriteTicket& ticket : request.new_tickets()) scope_.start_task(serve_ticket(ticket, sender));
  if (response.granted_write_ids().empty() && response.refused_write_ids().empty() && !sender->tickets.empty())
    co_await sender->decided.wait_for(runtime_, kMaxGrantPollWait);
  response.set_admission_count(queue_.get_admission_count());
  co_return std::exchange(response, {});
}

std::shared_ptr<GrantServer::Sender> GrantServer::find_or_add_sender(uint64_t sender_id) {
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

void GrantServer::cancel_ticket(Sender& sender, uint64_t write_id) {
  if (const auto ticket = sender.tickets.lower_bound(write_id);
      ticket != sender.tickets.end() && ticket->first == write_id) {
    sender.tickets.extract(ticket).mapped()->leave_queue();
    return;
  }
  queue_.remove_grant(write_id);
  // The client's next attempt would otherwise receive the decision about this one.
  pb::PollGrantsResponse& response = sender.response;
  for (auto* ids : {response.mutable_granted_write_ids(), response.mutable_refused_write_ids()}) {
    if (const auto id = std::ranges::find(*ids, write_id); id != ids->end()) {
      ids->erase(id);
      return;
    }
  }
}

Task<> GrantServer::serve_ticket(pb::WriteTicket ticket, std::shared_ptr<Sender> sender) {
  const uint64_t write_id = ticket.write_id();
  if (ticket_count_ == kMaxTicketCount) {
    sender->response.add_refused_write_ids(write_id);
    co_return;
  }
  WriteQueue::Entry entry(queue_,
                          {.id = write_id,
                           .credential_hash = ticket.credential_hash(),
                           .size{ticket.payload_size()},
                           .may_be_shed = ticket.may_be_shed()},
                          static_cast<int64_t>(ticket.wait_us()) * 1us);
  sender->tickets.emplace(write_id, &entry);
  ++ticket_count_;
  const auto is_sender_polling = [&] { return runtime_.get_time() - sender->poll_time < WriteQueue::kGrantTimeout; };
  while (entry.is_linked() && is_sender_polling()) co_await entry.served.wait_for(runtime_, WriteQueue::kGrantTimeout);
  --ticket_count_;
  const auto [begin, end] = sender->tickets.equal_range(write_id);
  const auto listed = std::find_if(begin, end, [&](const auto& other) { return other.second == &entry; });
  if (listed == end) co_return;
  sender->tickets.erase(listed);
  sender->decided.notify_all();
  if (is_sender_polling() && queue_.try_add_grant(entry)) {
    ZS_PROBE("write_queue.granted");
    sender->response.add_granted_write_ids(write_id);
  } else {
    ZS_PROBE("write_queue.ticket_refused");
    sender->response.add_refused_write_ids(write_id);
  }
}

}  // namespace zonestore
