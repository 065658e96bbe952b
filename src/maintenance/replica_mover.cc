#include "maintenance/replica_mover.h"

#include <cmath>

namespace zonestore {
namespace {

constexpr Duration kRoundInterval = 500ms;
// The fraction of the missing zones that all ranges together move in a round. The counts lag by about two rounds.
constexpr double kRoundFraction = 0.08;
constexpr size_t kMaxExaminedSegmentCount = 64;
// The difference in SpaceMonitor::get_zone_deficit() that starts moves while GC is expensive.
constexpr double kMinDeficitDifference = 1.5;

// Returns a value in [0, 1].
double draw_fraction(Runtime& runtime) { return std::ldexp(static_cast<double>(runtime.generate_random()), -64); }

}  // namespace

Task<> ReplicaMover::run() {
  Runtime& runtime = context_.runtime;
  while (true) {
    const TimePoint end_time = runtime.get_time() + kRoundInterval;
    double max_deficit = 0;
    for (const auto& [target_id, target] : context_.view.get_targets())
      max_deficit = std::max(max_deficit, context_.space.get_zone_deficit(target_id));
    double missing_zone_count = 0;
    for (const auto& [target_id, target] : context_.view.get_targets())
      missing_zone_count += count_accepted_zones(target, /*is_donor=*/true, max_deficit);
    const uint32_t range_count = context_.space.get_cluster_space().range_count();
    if (missing_zone_count > 0 && range_count > 0) {
      // The count is rounded at random, because a range's share may be far below one.
      auto move_count =
          static_cast<size_t>((kRoundFraction * missing_zone_count / range_count) + draw_fraction(runtime));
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
    if (!is_on_donor_drive(replica) && context_.space.get_target_pressure(replica.target_id()) == 0) continue;
    if (const std::optional<uint32_t> target_id = choose_destination(segment, replica_index)) {
      co_return co_await repairer_.move_replica(segment.segment_id(), {replica_index, *target_id});
    }
  }
  co_return false;
}

bool ReplicaMover::is_on_donor_drive(const pb::Replica& replica) const {
  return std::ranges::count(context_.view.find_target(replica.target_id())->donor_drive_ids, replica.drive_id()) > 0;
}

// Returns how many replicas `target` should receive from a source with the given properties.
double ReplicaMover::count_accepted_zones(const TargetInfo& target, bool is_donor, double source_deficit) const {
  const double deficit = context_.space.get_zone_deficit(target.target_id);
  if (!is_writable(target) || deficit > 0 || context_.targets.is_suspected(target.target_id)) return 0;
  if (source_deficit > 0 && source_deficit - deficit >= kMinDeficitDifference && context_.space.lacks_capacity())
    return context_.space.count_surplus_zones(target.target_id);
  return is_donor ? target.missing_zone_count : 0;
}

// Draws a target in proportion to its accepted zones. It may be the replica's own, which then uses its emptiest drive.
std::optional<uint32_t> ReplicaMover::choose_destination(const pb::Segment& segment, int replica_index) const {
  const auto get_kept_domain = [&](int offset) -> std::string_view {
    return context_.view.find_target(segment.replicas((replica_index + offset) % kReplicaCount).target_id())
        ->failure_domain;
  };
  const std::array kept_domains{get_kept_domain(1), get_kept_domain(2)};
  const pb::Replica& replica = segment.replicas(replica_index);
  const bool is_donor = is_on_donor_drive(replica);
  const double source_deficit = context_.space.get_zone_deficit(replica.target_id());
  std::optional<uint32_t> chosen_id;
  double total_weight = 0;
  for (const auto& [target_id, target] : context_.view.get_targets()) {
    const double weight = count_accepted_zones(target, is_donor, source_deficit);
    if (weight == 0 || std::ranges::count(kept_domains, target.failure_domain) > 0) continue;
    total_weight += weight;
    if (draw_fraction(context_.runtime) * total_weight <= weight) chosen_id = target_id;
  }
  return chosen_id;
}

}  // namespace zonestore
