#pragma once

#include "gateway/credit_issuer.h"
#include "runtime/fair_queue.h"

namespace zonestore {

// Keeps what one thread has in flight to one owner within that owner's credit, or to a single request. The other
// requests wait, and credentials take turns.
class CreditQueue {
 public:
  // A request that waits or is in flight. Destruction returns its credit.
  class Ticket : public FairQueue::Entry {
   public:
    // With `waits_at_owner`, the request counts as in flight even if it exceeds the credit. See WriteQueue.
    Ticket(CreditQueue& queue, uint64_t credential_hash, uint64_t cost, TimePoint now, bool waits_at_owner)
        : queue_(queue) {
      byte_count = cost;
      if (waits_at_owner || (queue.waiting_.find_next() == nullptr && queue.has_credit_for(cost))) {
        queue.bytes_in_flight_ += cost;
      } else {
        queue.waiting_.push_entry(credential_hash, now, *this);
      }
    }
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() {
      if (is_admitted()) queue_.bytes_in_flight_ -= byte_count;
      unlink();
      queue_.admit_waiting_requests();
    }

    bool is_admitted() const { return !is_linked(); }

   private:
    CreditQueue& queue_;
  };

  // It takes effect when the ticket of the reply's request is destroyed.
  void set_credit(TimePoint now, uint64_t credit_bytes) {
    credit_bytes_ = credit_bytes;
    expiry_time_ = now + CreditIssuer::kCreditLifetime;
  }
  // Without a current credit, the thread assumes that all `thread_count` gateway threads start to send at once.
  void expire_credit(TimePoint now, uint32_t thread_count) {
    if (now >= expiry_time_) credit_bytes_ = std::min(credit_bytes_, kMaxWindowBytes / thread_count);
  }

  bool has_credit_for(uint64_t cost) const { return bytes_in_flight_ == 0 || bytes_in_flight_ + cost <= credit_bytes_; }

 private:
  void admit_waiting_requests() {
    while (const FairQueue::Entry* next = waiting_.find_next()) {
      if (!has_credit_for(next->byte_count)) return;
      bytes_in_flight_ += next->byte_count;
      waiting_.serve_next();
    }
  }

  // Until the first reply brings the owner's clock, each mutation also costs a confirmation.
  uint64_t credit_bytes_ = uint64_t{512} << 10;
  TimePoint expiry_time_;
  uint64_t bytes_in_flight_ = 0;
  FairQueue waiting_;
};

}  // namespace zonestore
