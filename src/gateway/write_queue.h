#pragma once

#include <map>
#include <memory>

#include "gateway/credit_issuer.h"
#include "maintenance/arrival_times.h"
#include "protocol/write_grant.h"
#include "runtime/fair_queue.h"

namespace zonestore {

// Decides the order in which one owner thread executes the writes that have a payload: credentials take turns, and
// otherwise the earliest first attempt is next. Only the owner can know that order, because a client may send each
// attempt through another gateway. The writes in progress fit in a window, which follows the lower of
// two rates: that of commits, and that at which GC frees zones.
//
// A sender with credit sends the payload at once. Any other sends a ticket, and the payload after its grant.
// The sender decides when a ticket has waited too long. The tickets of one that stops polling are dropped.
class WriteQueue {
 public:
  // A write, or its ticket, that waits or occupies the window. Destruction ends both.
  class Entry : public FairQueue::Entry {
   public:
    Entry(WriteQueue& queue, const pb::WriteTicket& write, bool has_payload);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    bool has_turn() const { return !is_linked(); }
    // For a payload. Errors: see kNoTurnDetail. The entry must then be destroyed.
    Task<Result<void>> wait_for_turn();

   private:
    WriteQueue& queue_;
  };

  WriteQueue(Runtime& runtime, const CreditIssuer& credits, ArrivalTimes& arrival_times)
      : runtime_(runtime), credits_(credits), arrival_times_(arrival_times) {}

  // Handles kPollGrants.
  Task<Result<pb::PollGrantsResponse>> poll_grants(pb::PollGrantsRequest request);
  // Call it when a write has ended after its turn. `space_wait` is the time for which it then waited for free zones.
  void record_outcome(const Entry& entry, const Result<void>& status, Duration space_wait);

 private:
  // Tasks that can be ended by their write id. Each entry points to the condition that its task awaits.
  using WaiterMap = std::multimap<uint64_t, Condition*>;

  struct Sender {
    WaiterMap tickets;
    pb::PollGrantsResponse response;
    Condition decided;
    TimePoint poll_time;
  };

  std::shared_ptr<Sender> find_or_add_sender(uint64_t sender_id);
  Task<> serve_ticket(pb::WriteTicket ticket, std::shared_ptr<Sender> sender);
  bool has_room_for(uint64_t byte_count) const;
  void admit_waiting_entries();

  Runtime& runtime_;
  const CreditIssuer& credits_;
  ArrivalTimes& arrival_times_;
  FairQueue waiting_;
  uint64_t space_window_bytes_ = kMaxWindowBytes;
  uint64_t admitted_bytes_ = 0;
  uint64_t waiting_payload_bytes_ = 0;
  size_t ticket_count_ = 0;
  OwnerProgress progress_;
  WaiterMap grants_;  // Whose payloads have not arrived.
  std::map<uint64_t, std::shared_ptr<Sender>> senders_;
  TimePoint sender_cleanup_time_;
  TaskScope scope_;
};

}  // namespace zonestore
