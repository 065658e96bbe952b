#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "protocol/events.pb.h"

namespace zonestore {

// The Unix times during which a range is known to have accepted writes. Only they count toward the idle time of a trip.
// Whatever it forgets delays a closing. Manifests store it, so a move or a split forgets nothing.
// A refused append restarts the idle time of its own trip. A crash forgets only the refusals that follow the stored
// time.
class WritableTime {
 public:
  // Keeps about the last `retained_ms` of writable time.
  void add_interval(int64_t start_ms, int64_t end_ms, int64_t retained_ms);
  // Returns the latest time that `duration_ms` of writable time have followed, if there is one.
  std::optional<int64_t> find_cutoff_ms(int64_t duration_ms) const;

  // Unless `is_storable`, to_message() returns no time while it would need the refusal.
  void record_refusal(std::string_view key, int64_t time_ms, bool is_storable);
  // Returns 0 if no append of the trip has been refused within the retained time.
  int64_t get_refusal_time_ms(std::string_view key) const;

  // After a merge of ranges, only the time that all their manifests have counts.
  void load_message(const pb::WritableTime& message);
  pb::WritableTime to_message() const;
  bool empty() const { return intervals_.empty(); }

 private:
  struct Interval {
    int64_t start_ms = 0;
    int64_t end_ms = 0;
  };

  void close_smallest_gap();
  void put_refusal(uint64_t key_hash, int64_t time_ms);

  std::vector<Interval> intervals_;               // Disjoint and ascending.
  std::map<uint64_t, int64_t> refusal_times_ms_;  // By a hash of the key.
  bool stores_refusals_ = true;
  bool is_loaded_ = false;
};

}  // namespace zonestore
