#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/node_environment.h"
#include "gateway/caller.h"
#include "protocol/write_grant.h"

namespace zonestore {

// Obtains the grants of one owner's WriteQueue for this thread's writes. One call at a time carries all new tickets and
// returns all decisions. With a call per write, a backlog would delay the payloads and heartbeats on the same link.
class GrantClient {
 public:
  // A write that waits for the owner's decision. Destruction cancels its ticket.
  class Request {
   public:
    Request(GrantClient& client, pb::WriteTicket ticket, const Caller* caller);
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request();

    // Errors: kOverloaded, kUnavailable.
    std::optional<Result<void>> decision;
    Condition decided;

   private:
    friend class GrantClient;

    // Whether the owner has confirmed the receipt of the ticket.
    bool is_queued() const { return client_.reply_count_ > poll_index_; }
    void set_decision(Result<void> result) {
      decision = std::move(result);
      decided.notify_all();
    }

    GrantClient& client_;
    const uint64_t write_id_;
    const Caller* const caller_;
    const uint64_t poll_index_ = client_.poll_count_;  // Of the call that carries the ticket.
  };

  GrantClient(NodeEnvironment environment, std::string owner_address)
      : environment_(environment), owner_address_(std::move(owner_address)) {}

  // See pb::PollGrantsResponse.
  uint64_t get_admission_count() const { return admission_count_; }
  // Whether a responsive owner would have answered the current call by now.
  bool is_reply_late() const { return environment_.runtime.get_time() - poll_time_ > 2 * kMaxGrantPollWait; }

 private:
  Task<> poll_grants();
  pb::PollGrantsRequest take_next_poll();
  // Returns null if no write with this id waits.
  const Request* deliver_decision(uint64_t write_id, Result<void> decision);

  NodeEnvironment environment_;
  const std::string owner_address_;
  const uint64_t sender_id_ = environment_.runtime.generate_random();
  std::multimap<uint64_t, Request*> requests_;  // By write id.
  pb::PollGrantsRequest next_poll_;
  std::vector<TimePoint> ticket_times_;  // Of the tickets in next_poll_.
  uint64_t admission_count_ = 0;
  TimePoint poll_time_;
  uint64_t poll_count_ = 0;
  uint64_t reply_count_ = 0;
  bool is_polling_ = false;
  TaskScope scope_;
};

}  // namespace zonestore
