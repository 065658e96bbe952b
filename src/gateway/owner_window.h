#pragma once

#include "runtime/sync.h"

namespace zonestore {

// Limits what one thread has in flight to one owner, so that a backlog waits at the sender. There it costs the owner
// nothing and can be refused with a known outcome. Without the limit, a hot range saturates its owner's link, and then
// can neither commit nor split.
class OwnerWindow {
 public:
  struct ResponseCounts {
    uint64_t served = 0;
    uint64_t unavailable = 0;
  };

  // Returns the units of get_semaphore() that a request occupies if `sender_count` threads share the owner equally.
  uint64_t get_request_units(uint64_t payload_bytes, uint32_t sender_count) const;
  Semaphore& get_semaphore() { return semaphore_; }

  // The window shrinks while most responses are slow, and grows back while most are fast.
  void record_served_response(Duration latency);
  void record_unavailable_response() { ++response_counts_.unavailable; }
  ResponseCounts get_response_counts() const { return response_counts_; }

 private:
  static constexpr uint64_t kMaxWindowBytes = uint64_t{24} << 20;  // Of all senders together.

  Semaphore semaphore_{kMaxWindowBytes};
  double shrink_factor_ = 1;
  ResponseCounts response_counts_;
};

}  // namespace zonestore
