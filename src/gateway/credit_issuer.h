#pragma once

#include <unordered_map>

#include "protocol/write_grant.h"
#include "runtime/recent_minimum.h"

namespace zonestore {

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
