#pragma once

#include <algorithm>
#include <unordered_map>

#include "runtime/recent_minimum.h"

namespace zonestore {

// The largest window of an owner thread. Its credits add up to less than twice its window.
inline constexpr uint64_t kMaxWindowBytes = uint64_t{24} << 20;

// Returns the credit that a request occupies.
constexpr uint64_t get_request_cost(uint64_t payload_bytes) { return std::max(payload_bytes, uint64_t{16} << 10); }

// Returns how long a request waits behind others before it may be refused, given the time since its first attempt.
// Refusing at once would let clients that retry without a delay use up the CPU. Each retry transfers its body again, so
// the limit grows with `age`.
constexpr Duration get_queue_delay_limit(Duration age) { return std::min<Duration>(200ms + (age / 4), 1s); }

// Decides how many bytes each sender may have in flight to this owner, so that a backlog waits at the senders. There it
// costs the owner nothing, delays neither GC nor heartbeats, and can be refused with a known outcome.
//
// A sender's share of the window is its share of the recent requests, or an equal share if that is larger. While even
// the fastest request of an interval has queued, the window is what the measured rate needs for a short queue.
// Otherwise it has room for bursts.
class CreditIssuer {
 public:
  // `latency` runs from the sender's send time, so it includes the queues of the link and the socket.
  void record_response(TimePoint now, uint64_t cost, Duration latency);
  // `sender_id` is random.
  uint64_t issue_credit(TimePoint now, uint64_t sender_id);
  uint64_t get_window_bytes() const { return window_bytes_; }
  bool is_congested(TimePoint now) const { return now < congestion_end_time_; }

  // A sender may use a credit for this long.
  static constexpr Duration kCreditLifetime = 1s;

 private:
  struct SenderPeriod {
    std::unordered_map<uint64_t, uint64_t> request_counts;  // By sender id.
    uint64_t total_request_count = 0;
  };

  void end_interval(TimePoint now);

  static constexpr uint64_t kInitialWindowBytes = kMaxWindowBytes / 4;

  uint64_t window_bytes_ = kInitialWindowBytes;
  TimePoint interval_start_time_;
  uint64_t interval_bytes_ = 0;
  Duration interval_min_latency_ = Duration::max();
  RecentMinimum base_latency_;
  TimePoint congestion_end_time_;

  TimePoint sender_period_start_time_;
  SenderPeriod senders_;
  SenderPeriod previous_senders_;
};

}  // namespace zonestore
