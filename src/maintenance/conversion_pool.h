#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "index/object_index.h"
#include "maintenance/maintenance_config.h"
#include "protocol/segment.pb.h"

namespace zonestore {

// The closed replicated segments of a range that GC converts to coded ones, however little garbage they hold.
class ConversionPool {
 public:
  // `live_fraction` is the part of a zone that the segment's live records fill. It skips a segment whose records are so
  // small that kMaxCodedRecordCount of them do not fill the smallest code of `policy`.
  void add_segment(const pb::Segment& segment, SegmentUsage usage, double live_fraction, CodingPolicy policy);

  // Removes and returns the oldest available segments, if they fill a segment of `policy`. Otherwise returns none.
  std::vector<SegmentId> take_group(CodingPolicy policy, absl::FunctionRef<bool(SegmentId)> is_available);

 private:
  struct Entry {
    double live_fraction = 0;
    uint64_t record_count = 0;
  };

  std::map<std::pair<int64_t, SegmentId>, Entry> entries_;  // By data time.
};

}  // namespace zonestore
