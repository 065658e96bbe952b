#pragma once

#include "runtime/fair_queue.h"

namespace zonestore {

// Keeps what one thread has in flight to one owner within a fixed limit, or to a single request. The other requests
// wait, and credentials take turns. It is for requests that cannot wait in the owner's WriteQueue: those without a
// payload, and all before an upgrade from 0.3.0 is finalized.
class SendWindow {
 public:
  // A request that waits or is in flight, until it is destroyed.
  class Slot : public FairQueue::Entry {
   public:
    // With `waits_at_owner`, the request counts as in flight even if it exceeds the limit.
    Slot(SendWindow& window, uint64_t credential_hash, uint64_t cost, TimePoint now, bool waits_at_owner)
        : window_(window) {
      byte_count = cost;
      if (waits_at_owner || (window.waiting_.find_next() == nullptr && window.has_room_for(cost))) {
        window.bytes_in_flight_ += cost;
      } else {
        window.waiting_.push_entry(credential_hash, now, *this);
      }
    }
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot() {
      if (is_admitted()) window_.bytes_in_flight_ -= byte_count;
      unlink();
      window_.admit_waiting_requests();
    }

    bool is_admitted() const { return !is_linked(); }

   private:
    SendWindow& window_;
  };

  void set_limit_bytes(uint64_t byte_count) { limit_bytes_ = byte_count; }
  bool has_room_for(uint64_t cost) const { return bytes_in_flight_ == 0 || bytes_in_flight_ + cost <= limit_bytes_; }

 private:
  void admit_waiting_requests() {
    while (const FairQueue::Entry* next = waiting_.find_next()) {
      if (!has_room_for(next->byte_count)) return;
      bytes_in_flight_ += next->byte_count;
      waiting_.serve_next();
    }
  }

  uint64_t limit_bytes_ = 0;
  uint64_t bytes_in_flight_ = 0;
  FairQueue waiting_;
};

}  // namespace zonestore
