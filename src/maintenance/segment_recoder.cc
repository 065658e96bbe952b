#include "maintenance/segment_recoder.h"

#include "base/probe.h"

namespace zonestore {

Task<> SegmentRecoder::run() {
  constexpr Duration kPollInterval = 20ms;
  while (true) {
    co_await monitor_.get_scan_condition().wait();
    for (const SegmentId segment_id : std::vector(monitor_.get_last_scan().outdated_ids)) {
      if (!may_rewrite()) break;
      const pb::Segment* segment = context_.find_segment(segment_id);
      if (segment == nullptr || !context_.is_outdated(*segment) || context_.is_in_use(segment_id)) continue;
      ZS_PROBE("coding.rewrite_requested");
      collector_.request_evacuation(segment_id);
      while (collector_.is_evacuating(segment_id)) co_await context_.runtime.sleep_for(kPollInterval);
    }
  }
}

// A rewrite usually takes more zones than it frees, so it yields to writes and to repair.
bool SegmentRecoder::may_rewrite() const {
  return !context_.space.get_headroom().is_low() && !exceeds_fill_ceiling(context_.space.get_cluster_space()) &&
         context_.view.get_halt_reason().empty();
}

}  // namespace zonestore
