#pragma once

#include <map>
#include <memory>

#include "maintenance/write_queue.h"

namespace zonestore {

// Enters the tickets of senders in an owner thread's WriteQueue, and tells each GrantClient of the decisions.
// The tickets of a sender that stops polling are refused.
class GrantServer {
 public:
  GrantServer(Runtime& runtime, WriteQueue& queue) : runtime_(runtime), queue_(queue) {}

  // Handles kPollGrants.
  Task<Result<pb::PollGrantsResponse>> poll_grants(pb::PollGrantsRequest request);

 private:
  struct Sender {
    std::multimap<uint64_t, WriteQueue::Entry*> tickets;  // By write id, without the cancelled ones.
    pb::PollGrantsResponse response;
    Condition decided;
    TimePoint poll_time;
  };

  std::shared_ptr<Sender> find_or_add_sender(uint64_t sender_id);
  void cancel_ticket(Sender& sender, uint64_t write_id);
  Task<> serve_ticket(pb::WriteTicket ticket, std::shared_ptr<Sender> sender);

  Runtime& runtime_;
  WriteQueue& queue_;
  size_t ticket_count_ = 0;
  std::map<uint64_t, std::shared_ptr<Sender>> senders_;
  TimePoint sender_cleanup_time_;
  TaskScope scope_;
};

}  // namespace zonestore
