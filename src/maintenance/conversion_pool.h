#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "format/record_limits.h"
#include "protocol/coding_policy.h"
#include "range/age_classifier.h"

namespace zonestore {

// The closed replicated segments of a range that GC converts to coded ones, however little garbage they hold.
// Segments of different age classes never share an output, because their records die at different times.
class ConversionPool {
 public:
  struct Entry {
    SegmentId segment_id = 0;
    AgeClass age_class = AgeClass::kAny;
    int64_t data_time_ms = 0;
    double zone_count = 0;  // What one copy of the range's live records fills.
    uint64_t record_count = 0;
  };
  // Returns the current value of Entry::zone_count, or 0 if the segment is not available.
  using SizeFunction = absl::FunctionRef<double(SegmentId)>;

  // Skips a segment whose records are so small that kMaxCodedRecordCount of them do not fill the smallest code of
  // `policy`.
  void add_segment(const Entry& entry, CodingPolicy policy);

  // Returns the oldest available segments of an age class, if they fill a segment of `policy`. Otherwise returns none.
  // It forgets the unavailable segments that it passes.
  std::vector<SegmentId> find_group(CodingPolicy policy, SizeFunction get_zone_count);
  // Counts only whole outputs, because the remainder is never converted.
  uint64_t count_freed_zones(CodingPolicy policy) const;

 private:
  using Entries = std::map<std::pair<int64_t, SegmentId>, Entry>;  // By data time.

  static std::vector<SegmentId> find_oldest_segments(Entries& entries, CodingPolicy policy,
                                                     SizeFunction get_zone_count);

  std::map<AgeClass, Entries> classes_;
};

}  // namespace zonestore
