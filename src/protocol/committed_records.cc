#include "protocol/committed_records.h"

#include <algorithm>
#include <array>
#include <vector>

namespace zonestore {

void add_committed_records(pb::Segment& segment, uint32_t first_record_number, uint32_t record_limit) {
  constexpr int kMaxBoundCount = 64;  // A segment's description must fit in a log record.
  if (first_record_number > segment.record_limit() && segment.skipped_bounds_size() < kMaxBoundCount) {
    segment.add_skipped_bounds(segment.record_limit());
    segment.add_skipped_bounds(first_record_number);
  } else if (first_record_number < segment.record_limit() && !may_be_committed(segment, first_record_number)) {
    // The records of one append lie in one skipped interval, which they shorten, divide or remove.
    std::vector<uint32_t> bounds;
    std::ranges::set_symmetric_difference(segment.skipped_bounds(), std::array{first_record_number, record_limit},
                                          std::back_inserter(bounds));
    segment.mutable_skipped_bounds()->Assign(bounds.begin(), bounds.end());
  }
  segment.set_record_limit(std::max(segment.record_limit(), record_limit));
}

bool may_be_committed(const pb::Segment& segment, uint32_t record_number) {
  const auto& bounds = segment.skipped_bounds();
  return record_number < segment.record_limit() &&
         (std::ranges::upper_bound(bounds, record_number) - bounds.begin()) % 2 == 0;
}

uint32_t count_committed_records(const pb::Segment& segment) {
  uint32_t record_count = segment.record_limit();
  for (int index = 1; index < segment.skipped_bounds_size(); index += 2)
    record_count -= segment.skipped_bounds(index) - segment.skipped_bounds(index - 1);
  return record_count;
}

}  // namespace zonestore
