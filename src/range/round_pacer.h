#pragma once

#include <cstdint>

#include "runtime/runtime.h"

namespace zonestore {

inline constexpr uint64_t kMaxRoundBytes = uint64_t{1} << 20;

// Group commit: delays a round so that more requests share its six messages (journal/append-path.md).
//
// While the BatchPacer batches, rounds have its interval, unless a request is urgent. Otherwise a round waits only
// until as many requests are queued as were recently concurrent, so a sequential client never waits. Nor does any round
// wait unless recent ones were slow, as they are when processors or drives are busy.
class RoundPacer {
 public:
  // Counts a write or a read barrier that needs a round.
  void add_request(uint64_t payload_bytes);
  // Ends the wait for the batch interval.
  void mark_urgent() { is_urgent_ = true; }
  // Returns the number of requests that the round takes from the queue. Pass it to end_round().
  uint64_t start_round(TimePoint now);
  void end_round(uint64_t request_count, Duration latency);

  // Whether recent rounds were shared by several requests.
  bool is_batching() const;
  // Returns the earliest start of the next round. If `batch_interval` is 0, that is at most `max_interval` after the
  // start of the previous one.
  TimePoint get_send_time(Duration max_interval, Duration batch_interval) const;

 private:
  uint64_t queued_count_ = 0;
  uint64_t queued_bytes_ = 0;
  bool is_urgent_ = false;
  uint64_t in_flight_count_ = 0;
  uint64_t expected_count_ = 0;
  TimePoint last_start_time_;
  Duration mean_latency_{};
};

}  // namespace zonestore
