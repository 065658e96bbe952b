#include "maintenance/segment_recoder.h"

#include <utility>

#include "base/probe.h"
#include "maintenance/redundancy_monitor.h"

namespace zonestore {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kRetryDelay = 10s;

// A target that is merely down does not count: after an outage of several racks, the copies could fill the cluster.
bool may_return(const ClusterView& view, const pb::Replica& member) {
  if (view.get_replica_state(member) != ReplicaState::kLost) return true;
  const TargetInfo* target = view.find_target(member.target_id());
  return target != nullptr && !target->is_up && !view.is_declared_lost(member);
}

}  // namespace

bool needs_recoding(const ClusterView& view, const pb::Segment& segment) {
  if (!segment.has_coding()) return false;
  const CodingPolicy policy = decode_coding_policy(view.get_coding_policy());
  const bool is_permitted = std::cmp_less_equal(segment.replicas_size(), policy.get_member_count()) &&
                            segment.coding().parity_count() >= policy.parity_count;
  return (view.get_coding_policy().version() > 0 && !is_permitted) ||
         RedundancyScheme(segment).count_copies(std::bind_front(may_return, std::cref(view))) == 0;
}

Task<> SegmentRecoder::run() {
  while (true) {
    co_await monitor_.get_scan_condition().wait();
    std::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= context_.runtime.get_time(); });
    for (const SegmentId segment_id : std::vector(monitor_.get_last_scan().recoded_ids)) {
      if (!may_rewrite()) break;
      if (!retry_times_.contains(segment_id)) co_await rewrite_segment(segment_id);
    }
  }
}

// A rewrite usually takes more zones than it frees, so it yields to writes and to repair.
bool SegmentRecoder::may_rewrite() const {
  return !context_.space.get_headroom().is_low() && !exceeds_fill_ceiling(context_.space.get_cluster_space()) &&
         context_.view.get_halt_reason().empty();
}

Task<> SegmentRecoder::rewrite_segment(SegmentId segment_id) {
  const pb::Segment* segment = context_.find_segment(segment_id);
  if (segment == nullptr || !needs_recoding(context_.view, *segment) || context_.is_in_use(segment_id)) co_return;
  ZS_PROBE("coding.rewrite_requested");
  const auto count_chunks = [&] { return context_.range.get_segment_usage(segment_id).record_count; };
  const uint64_t chunk_count = count_chunks();
  collector_.request_evacuation(segment_id);
  while (collector_.is_evacuating(segment_id)) co_await context_.runtime.sleep_for(kPollInterval);
  if (count_chunks() == chunk_count) retry_times_[segment_id] = context_.runtime.get_time() + kRetryDelay;
}

}  // namespace zonestore
