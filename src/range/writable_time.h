#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/events.pb.h"

namespace zonestore {

// The Unix times during which a range is known to have accepted writes. Only they count toward the idle time of a trip.
// Whatever it forgets delays a closing. Manifests store it, so a move or a split forgets nothing.
class WritableTime {
 public:
  // Keeps about the last `retained_ms` of writable time.
  void add_interval(int64_t start_ms, int64_t end_ms, int64_t retained_ms);
  // Returns the latest time that `duration_ms` of writable time have followed, if there is one.
  std::optional<int64_t> find_cutoff_ms(int64_t duration_ms) const;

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

  std::vector<Interval> intervals_;  // Disjoint and ascending.
  bool is_loaded_ = false;
};

}  // namespace zonestore
