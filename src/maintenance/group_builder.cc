#include "maintenance/group_builder.h"

#include <cmath>

#include "base/probe.h"
#include "format/redundancy_scheme.h"
#include "maintenance/row_plan.h"

namespace zonestore {
namespace {

// A group's score rises by these amounts for a pressure of 1, and if the spare zones allow its full size.
constexpr double kScorePerPressure = 3 * kScorePerDoubling;
constexpr double kFullGroupScore = 2 * kScorePerDoubling;
constexpr double kGroupSpareZoneShare = 0.75;  // Other ranges and the log use the same spare zones.

// Where garbage is scarce, the free zones lower write amplification more if they hold garbage. The result is below 1,
// so it never stops GC while writes lack zones.
double get_required_pressure(double utilization) {
  constexpr double kMaxCheapUtilization = 0.8;
  constexpr double kPressurePerUtilization = 4;
  return kPressurePerUtilization * (utilization - kMaxCheapUtilization);
}

bool has_suspected_target(const TargetMonitor& targets, const OutputKey& key) {
  return std::ranges::any_of(key.target_ids, [&](uint32_t target_id) {
    return target_id != key.deferred_target_id && targets.is_suspected(target_id);
  });
}

// The suspicion of a target that still replies ends soon, and a substitute would pull every survivor over the network.
bool awaits_probe(const MaintenanceContext& context, const OutputKey& key) {
  return std::ranges::any_of(key.target_ids, [&](uint32_t target_id) {
    return target_id != key.deferred_target_id && context.targets.is_suspected(target_id) &&
           context.space.accepts_copies(target_id);
  });
}

}  // namespace

std::optional<VictimGroup> GroupBuilder::take_best_group(const std::multiset<OutputKey>& running_keys) {
  const std::optional<PlannedGroup> planned = find_best_group(running_keys);
  return planned ? std::optional(take_group(*planned)) : std::nullopt;
}

std::optional<GroupBuilder::PlannedGroup> GroupBuilder::find_best_group(const std::multiset<OutputKey>& running_keys) {
  std::optional<PlannedGroup> best;
  std::pair<bool, double> best_rank;
  for (auto entry = candidates_.victims.begin(); entry != candidates_.victims.end(); ++entry) {
    const OutputKey& key = entry->first.first;
    std::vector<Victim> victims = list_admitted_victims(*entry);
    // With one evacuation per key, a slow target cannot occupy all slots.
    if (victims.empty() || (!key.is_coded && (running_keys.contains(key) || awaits_probe(context_, key)))) continue;
    const TargetIds target_ids = RedundancyScheme(*context_.find_segment(victims.front().segment_id)).list_target_ids();
    const double pressure = sum_pressures(context_.space, target_ids) / static_cast<double>(target_ids.size());
    const size_t max_victim_count = context_.config.max_group_size;
    const GroupPlan full_plan = key.is_coded ? plan_group(victims, max_victim_count, 1, kMaxCodedRecordCount)
                                             : plan_group(victims, max_victim_count, INFINITY);
    const GroupPlan plan = key.is_coded ? full_plan
                                        : plan_group(victims, max_victim_count,
                                                     kGroupSpareZoneShare * count_spare_zones(context_.space, key));
    const double size_ratio = static_cast<double>(plan.victim_count) / static_cast<double>(full_plan.victim_count);
    const std::pair rank(key.is_coded || !has_suspected_target(context_.targets, key),
                         full_plan.score + (kScorePerPressure * pressure) + (kFullGroupScore * size_ratio));
    const double utilization = plan.utilization / static_cast<double>(plan.victim_count);
    if (std::max(pressure, context_.space.get_headroom().get_pressure()) < get_required_pressure(utilization)) continue;
    if (pressure == 0 || rank < best_rank) continue;
    victims.resize(plan.victim_count);
    best = {entry, std::move(victims), plan.output_count};
    best_rank = rank;
  }
  return best;
}

// Returns the best victims of `entry` that could start now, at most as many as a group holds.
std::vector<Victim> GroupBuilder::list_admitted_victims(const CandidateMap::value_type& entry) const {
  double new_count = count_new_shared_victims(entry.first.first);
  std::vector<Victim> victims;
  for (const Victim& victim : entry.second) {
    if (victims.size() == context_.config.max_group_size) break;
    if (!table_.is_available(victim.segment_id)) continue;
    if (!table_.get_quota().is_new_victim(*context_.find_segment(victim.segment_id)) || --new_count >= 0)
      victims.push_back(victim);
  }
  return victims;
}

// The outputs of a coded group are on any targets.
double GroupBuilder::count_new_shared_victims(const OutputKey& key) const {
  return table_.get_quota().count_new_victims(key.is_coded ? 0 : count_spare_zones(context_.space, key));
}

// Removes the planned victims from their entry. The result may be empty.
VictimGroup GroupBuilder::take_group(const PlannedGroup& planned) {
  const auto& [entry, victims, output_count] = planned;
  VictimGroup group{.key = entry->first.first, .output_count = output_count};
  for (const Victim& victim : victims) {
    add_victim(group, *context_.find_segment(victim.segment_id));
    entry->second.erase(std::ranges::find(entry->second, victim.segment_id, &Victim::segment_id));
  }
  if (entry->second.empty()) candidates_.victims.erase(entry);
  if (!group.key.is_coded) {
    fill_last_output(group);
  } else if (!group.victims.empty()) {
    group.output_count = count_output_zones(group.victims.front());
  }
  // A partly empty output can only be merged with another victim.
  if (group.victims.size() == 1 && table_.is_groupable(group.victims[0]) &&
      group.victims[0].kind() == pb::SEGMENT_KIND_SURVIVOR &&
      context_.range.get_segment_usage(group.victims[0].segment_id()).record_count ==
          (group.victims[0].has_coding() ? group.victims[0].chunk_count() : group.victims[0].record_limit())) {
    table_.deactivate_victim(group.victims[0].segment_id());
    return {};
  }
  return group;
}

VictimGroup GroupBuilder::take_requested_group(std::deque<SegmentId>& requested_ids) {
  VictimGroup group;
  for (; !requested_ids.empty() && group.victims.size() < context_.config.max_group_size; requested_ids.pop_front()) {
    const pb::Segment* segment = context_.find_segment(requested_ids.front());
    if (segment == nullptr) continue;
    const OutputKey key = choose_group_key(table_, triples_, *segment);
    const bool is_oversized = table_.is_oversized(segment->segment_id());
    if (const auto rewrite_key =
            key.is_coded ? std::nullopt : choose_rewrite_key(context_, *segment, key, is_oversized)) {
      if (!group.victims.empty()) break;
      requested_ids.pop_front();
      return make_rewrite_group(*segment, *rewrite_key);
    }
    // Another triple does not justify another partly filled output.
    const bool fits_last_output =
        !key.is_coded && !group.key.is_coded && key.deferred_target_id == group.key.deferred_target_id &&
        !context_.range.is_primary(*segment) &&
        group.zone_count + table_.get_live_zone_count(*segment) <= std::max(1.0, std::ceil(group.zone_count));
    if (!group.victims.empty() && ((key != group.key && !fits_last_output) || !table_.is_groupable(*segment) ||
                                   !table_.is_groupable(group.victims[0])))
      break;
    // A coded group has one output, and must empty the requested victims.
    if (key.is_coded && !group.victims.empty() &&
        group.zone_count + table_.get_live_zone_count(*segment) >
            static_cast<double>(count_output_zones(group.victims[0]))) {
      break;
    }
    if (group.victims.empty()) group.key = key;
    add_victim(group, *segment);
  }
  if (group.victims.empty()) return {};
  group.requested_count = group.victims.size();
  group.output_count = static_cast<size_t>(
      std::min(std::ceil(group.zone_count), std::max(1.0, count_spare_zones(context_.space, group.key))));
  if (group.key.is_coded && group.zone_count > 0) group.output_count = count_output_zones(group.victims.front());
  fill_last_output(group);
  return group;
}

std::vector<SegmentId> GroupBuilder::find_conversion() {
  const std::optional<CodingPolicy> policy = table_.get_conversion_policy();
  if (!policy || !table_.can_convert()) return {};
  return candidates_.conversions.find_group(*policy, [&](SegmentId segment_id) {
    if (!table_.is_available(segment_id) || context_.is_in_use(segment_id)) return 0.0;
    return table_.get_live_zone_count(*context_.find_segment(segment_id));
  });
}

VictimGroup GroupBuilder::take_conversion_group() {
  VictimGroup group{.key = {.is_coded = true}, .is_conversion = true};
  for (const SegmentId segment_id : find_conversion()) {
    table_.activate_victim(segment_id);
    group.victims.push_back(*context_.find_segment(segment_id));
    group.output_count = count_output_zones(group.victims.front());
  }
  group.requested_count = group.victims.size();
  return group;
}

size_t GroupBuilder::count_output_zones(const pb::Segment& leader) const {
  const std::optional<CodingPolicy> policy = table_.get_output_policy(leader);
  return policy ? policy->data_count : 1;
}

VictimGroup GroupBuilder::make_rewrite_group(pb::Segment segment, const OutputKey& key) {
  const uint64_t zone_capacity = context_.targets.get_zones().get_min_zone_capacity();
  if (zone_capacity == 0 || !table_.activate_victim(segment.segment_id())) return {};
  ZS_PROBE("gc.segment_rewritten");
  // One more output takes what the padding of larger blocks displaces. Unused outputs are reset.
  const double output_count =
      std::ceil(static_cast<double>(segment.capacity_bytes() * RedundancyScheme(segment).get_data_count()) /
                static_cast<double>(zone_capacity)) +
      1;
  const double max_output_count = std::clamp(kGroupSpareZoneShare * count_spare_zones(context_.space, key), 1.0,
                                             static_cast<double>(context_.config.max_group_size));
  VictimGroup group{
      .key = key, .output_count = static_cast<size_t>(std::min(output_count, max_output_count)), .requested_count = 1};
  group.victims.push_back(std::move(segment));
  return group;
}

// Does nothing if `segment` is being evacuated, or needs another deferred target than the group's first victim.
void GroupBuilder::add_victim(VictimGroup& group, const pb::Segment& segment) {
  // Targets may have failed or returned since the scan.
  const OutputKey key = make_output_key(context_, segment);
  if (group.victims.empty() && key.deferred_target_id != group.key.deferred_target_id) group.key = key;
  if (key.deferred_target_id != group.key.deferred_target_id || !table_.activate_victim(segment.segment_id())) return;
  table_.get_quota().start_victim(segment);
  group.victims.push_back(segment);
  group.zone_count += table_.get_live_zone_count(segment);
}

// Adds candidates until the outputs are full: first those on the group's targets, then any.
void GroupBuilder::fill_last_output(VictimGroup& group) {
  if (group.victims.empty() || !table_.is_groupable(group.victims.front())) return;
  for (const bool is_local : {true, false}) {
    for (const auto& [key, victims] : candidates_.victims) {
      if (key.second || key.first.is_coded != group.key.is_coded || is_local != (key.first == group.key)) continue;
      for (const Victim& victim : victims) {
        if (group.zone_count >= static_cast<double>(group.output_count) ||
            group.victims.size() >= group.requested_count + context_.config.max_group_size) {
          return;
        }
        if (!table_.is_available(victim.segment_id)) continue;
        const pb::Segment& segment = *context_.find_segment(victim.segment_id);
        // A request's answer must not wait for further ranges.
        if (group.requested_count > 0 && context_.is_shared(segment)) continue;
        if (!table_.get_quota().is_new_victim(segment) || count_new_shared_victims(group.key) >= 1)
          add_victim(group, segment);
      }
    }
  }
}

}  // namespace zonestore
