#include "maintenance/replica_mover.h"

#include <cmath>

namespace zonestore {
namespace {

constexpr Duration kRoundInterval = 500ms;
// The fraction of the missing zones that all ranges together move in a round. The counts lag by about two rounds.
constexpr double kRoundFraction = 0.08;
constexpr size_t kMaxExaminedSegmentCount = 64;

}  // namespace

Task<> ReplicaMover::run() {
  Runtime& runtime = context_.runtime;
  while (true) {
    const TimePoint end_time = runtime.get_time() + kRoundInterval;
    double missing_zone_count = 0;
    for (const auto& [target_id, target] : context_.view.get_targets()) {
      if (is_writable(target)) missing_zone_count += target.missing_zone_count;
    }
    const uint32_t range_count = context_.space.get_cluster_space().range_count();
    if (missing_zone_count > 0 && range_count > 0) {
      // The count is rounded at random, because a range's share may be far below one.
      auto move_count = static_cast<size_t>((kRoundFraction * missing_zone_count / range_count) +
                                            std::ldexp(static_cast<double>(runtime.generate_random()), -64));
      while (move_count > 0 && runtime.get_time() < end_time && co_await move_next_replica()) --move_count;
    }
    co_await runtime.sleep_until(end_time);
  }
}

Task<bool> ReplicaMover::move_next_replica() {
  const auto& segments = context_.range.get_segments();
  for (size_t count = 0; count < std::min(segments.size(), kMaxExaminedSegmentCount); ++count) {
    const auto entry = segments.upper_bound(last_segment_id_);
    const pb::Segment& segment = (entry == segments.end() ? segments.begin() : entry)->second;
    last_segment_id_ = segment.segment_id();
    if (!repairer_.is_movable(segment)) continue;
    const auto replica_index = static_cast<int>(context_.runtime.generate_random() % kReplicaCount);
    const pb::Replica& replica = segment.replicas(replica_index);
    if (std::ranges::count(context_.view.find_target(replica.target_id())->donor_drive_ids, replica.drive_id()) == 0)
      continue;
    if (const std::optional<uint32_t> target_id = choose_destination(segment, replica_index)) {
      co_return co_await repairer_.move_replica(segment.segment_id(), {replica_index, *target_id});
    }
  }
  co_return false;
}

// Draws a target in proportion to its missing zones. It may be the replica's own, which then uses its emptiest drive.
std::optional<uint32_t> ReplicaMover::choose_destination(const pb::Segment& segment, int replica_index) const {
  const auto get_kept_domain = [&](int offset) -> std::string_view {
    return context_.view.find_target(segment.replicas((replica_index + offset) % kReplicaCount).target_id())
        ->failure_domain;
  };
  const std::array kept_domains{get_kept_domain(1), get_kept_domain(2)};
  std::optional<uint32_t> chosen_id;
  uint64_t total_weight = 0;
  for (const auto& [target_id, target] : context_.view.get_targets()) {
    if (target.missing_zone_count == 0 || !is_writable(target) || context_.targets.is_suspected(target_id) ||
        std::ranges::count(kept_domains, target.failure_domain) > 0 ||
        context_.space.get_target_pressure(target_id) > 0) {
      continue;
    }
    total_weight += target.missing_zone_count;
    if (context_.runtime.generate_random() % total_weight < target.missing_zone_count) chosen_id = target_id;
  }
  return chosen_id;
}

}  // namespace zonestore
