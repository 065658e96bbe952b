#include "maintenance/replica_mover.h"

#include <cmath>

#include "base/metrics.h"
#include "base/probe.h"
#include "cluster/jitter.h"
#include "policy/fill_ceiling.h"

namespace zonestore {
namespace {

constexpr Duration kRoundInterval = 500ms;
// The fraction of the missing zones that all ranges together move in a round. The counts lag by about two rounds.
constexpr double kRoundFraction = 0.08;
constexpr size_t kMaxExaminedSegmentCount = 64;
constexpr uint64_t kRepairRateDivisor = 4;

}  // namespace

Task<> ReplicaMover::run() {
  Runtime& runtime = context_.runtime;
  while (true) {
    const TimePoint end_time = runtime.get_time() + kRoundInterval;
    double missing_zone_count = 0;
    for (const auto& [target_id, target] : context_.view.get_targets()) missing_zone_count += target.missing_zone_count;
    const uint32_t range_count = context_.space.get_cluster_space().range_count();
    if (missing_zone_count > 0 && range_count > 0) {
      // The count is rounded at random, because a range's share may be far below one.
      const double fraction = std::ldexp(static_cast<double>(runtime.generate_random()), -64);
      auto move_count = static_cast<size_t>((kRoundFraction * missing_zone_count / range_count) + fraction);
      while (move_count > 0 && runtime.get_time() < end_time) {
        const Result<void> outcome = co_await move_next_replica();
        if (outcome) --move_count;
        if (!outcome && !has_error(outcome, ErrorCode::kOverloaded)) break;
      }
    }
    co_await runtime.sleep_until(end_time);
  }
}

Task<Result<void>> ReplicaMover::move_next_replica() {
  const auto& segments = context_.range.get_segments();
  for (size_t count = 0; count < std::min(segments.size(), kMaxExaminedSegmentCount); ++count) {
    const auto entry = segments.upper_bound(last_segment_id_);
    last_segment_id_ = (entry == segments.end() ? segments.begin() : entry)->first;
    const pb::Segment* segment = copier_.find_replaceable_segment(last_segment_id_);
    if (segment == nullptr || collector_.is_evacuating(last_segment_id_)) continue;
    const ReplacementPlan plan = monitor_.plan_segment(*segment);
    if (plan.lacks_copies || !plan.unverified_indexes.empty()) continue;
    const auto index = static_cast<int>(context_.runtime.generate_random() % segment->replicas_size());
    const pb::Replica& replica = segment->replicas(index);
    if (std::ranges::count(context_.view.find_target(replica.target_id())->donor_drive_ids, replica.drive_id()) == 0)
      continue;
    const auto target_id = copier_.choose_destination(*segment, index, [&](const TargetInfo& target) {
      return context_.space.get_target_pressure(target.target_id) == 0 ? target.missing_zone_count : 0;
    });
    if (!target_id) continue;

    const uint64_t max_rate = context_.config.repair_bytes_per_second / kRepairRateDivisor;
    const Duration min_duration = max_rate == 0 ? Duration() : Duration(segment->capacity_bytes() * 1000ms / max_rate);
    const Duration admission_delay = ReplicaCopier::get_admission_delay(*segment);
    const pb::ClusterSpace& cluster = context_.space.get_cluster_space();
    const pb::CopyPriority priority = are_moves_urgent(cluster) ? pb::COPY_PRIORITY_REPAIR : pb::COPY_PRIORITY_MOVE;
    const Result<void> outcome =
        co_await copier_.replace_replica(*segment, {index, *target_id, pb::ZONE_CLASS_DATA, priority});
    if (outcome) {
      ZS_PROBE("repair.replica_moved");
      get_counter("zonestore_moved_replicas_total", "Replicas moved to emptier drives.").Increment();
    }
    // All ranges compete for the same few destinations. Together they try about 16 times per copy that those admit.
    const Duration refusal_delay = admission_delay * std::max(cluster.range_count() / 16, 1U);
    co_await context_.runtime.sleep_for(outcome ? min_duration : draw_jitter(context_.runtime, 2 * refusal_delay));
    co_return outcome;
  }
  co_return make_error(ErrorCode::kNotFound, "no examined segment has a movable replica");
}

}  // namespace zonestore
