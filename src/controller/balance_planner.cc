#include "controller/balance_planner.h"

#include <algorithm>

#include "cluster/placeable_space.h"
#include "protocol/coding_policy.h"
#include "protocol/keys.h"

namespace zonestore {
namespace {

// The parents and children of a change share one etcd transaction of at most 128 writes.
constexpr size_t kMaxWindowSize = 48;
constexpr size_t kMaxChildCount = 48;
constexpr size_t kMaxChangesPerRound = 32;
constexpr size_t kMinSamplesPerChild = 8;
constexpr double kTargetLoadRatio = 1.04;
// A change must bring every thread that it affects below this share of the source's load.
constexpr double kRequiredLoadRatio = 0.93;
constexpr double kMaxMemoryRatio = 1.25;
// Each change loads the index again. This bounds the mean rate at which a range does so because of its load.
constexpr double kMaxReloadBytesPerSecond = 8e6;
constexpr double kUrgentRangeLoadRatio = 2;
constexpr double kGrowthLoadRatio = 0.35;
constexpr int kUrgentMergeFactor = 15;

}  // namespace

BalancePlanner::BalancePlanner(const ClusterState& state, const ClusterSummary& summary, bool may_add_ranges)
    : state_(state),
      config_(state.config.balancer),
      model_(state, LoadModel::ImpairedThreads::kSaturated),
      range_count_(state.ranges.size()) {
  const size_t thread_count = model_.get_threads().size();
  size_t limit = summary.zone_count / kRequiredFailureDomainCount / std::max(config_.min_segments_per_range, 1U);
  if (config_.active_segments_per_range > 0) {
    limit =
        std::min(limit, summary.active_zone_limit / kRequiredFailureDomainCount / config_.active_segments_per_range);
  }
  const double segment_count = compute_placeable_space(summary.domain_capacity_bytes) *
                               static_cast<double>(summary.zone_count) /
                               std::max(1.0, static_cast<double>(summary.capacity_bytes));
  // With a code, each member adds about one segment to a range's six: those that await conversion, and GC's outputs.
  constexpr double kSegmentsPerRange = 6;
  const double cost_factor = 1 + (decode_coding_policy(state.coding_policy).get_member_count() / kSegmentsPerRange);
  affordable_range_count_ =
      std::max<size_t>(1, static_cast<size_t>(segment_count / cost_factor / config_.required_segments_per_range));
  idle_range_count_ = std::min(thread_count, affordable_range_count_);
  // A full cluster cannot build up the reserve of free zones that each additional range needs.
  constexpr double kFreeSegmentsPerRange = 4;
  const auto space_limit =
      static_cast<size_t>(compute_placeable_space(summary.domain_free_zone_counts) / kFreeSegmentsPerRange);
  capacity_range_limit_ = std::min({std::max(limit, thread_count),
                                    std::max(may_add_ranges ? space_limit : 0, range_count_), affordable_range_count_});
  const size_t size_range_count = 2 * summary.index_bytes / std::max<uint64_t>(config_.split_index_bytes, 1);
  load_range_limit_ =
      std::min(capacity_range_limit_, (config_.max_ranges_per_thread * thread_count) + size_range_count);
  // With fewer ranges than threads, every owner would exceed the mean of all threads whatever its share is.
  if (const size_t owner_count = std::max({load_range_limit_, range_count_, size_t{1}}); owner_count < thread_count)
    model_ = LoadModel(state, LoadModel::ImpairedThreads::kSaturated, owner_count);
}

void BalancePlanner::plan_evacuations() {
  for (const auto& [range_id, range] : state_.ranges) {
    const Member* member = state_.find_owner(range);
    if (member == nullptr || can_own_ranges(state_, *member) || !is_changeable(range_id)) continue;
    if (const std::optional<MemberId> owner = model_.choose_owner(range, {})) add_move(range, *owner);
  }
}

void BalancePlanner::plan_size_splits() {
  for (const auto& [range_id, range] : state_.ranges) {
    if (range.report.index_bytes() <= config_.split_index_bytes || !is_measured(range_id)) continue;
    const pb::KeyInterval& interval = range.root.interval();
    const std::string& split_key = range.report.median_key();
    if (range_count_ >= capacity_range_limit_ || split_key == interval.start() || !contains_key(interval, split_key)) {
      continue;
    }
    const double load = range.meter.get_load() / 2;
    const MemberId owner = model_.choose_owner(range, {}).value_or(range.get_owner_id());
    add_change({{range_id}, {{interval.start(), range.get_owner_id(), load}, {split_key, owner, load}}});
  }
}

void BalancePlanner::plan_merges(bool keeps_range_per_thread) {
  const size_t min_range_count = keeps_range_per_thread ? idle_range_count_ : 1;
  // An overloaded thread cannot split its ranges while cold ones keep the count near its limit.
  const bool is_urgent =
      !keeps_range_per_thread && range_count_ + (model_.get_threads().size() / 2) > load_range_limit_;
  const Duration merge_delay = config_.merge_delay / (is_urgent ? kUrgentMergeFactor : 1);
  const RangeEntry* left = nullptr;
  for (const auto& [start_key, range_id] : state_.range_ids) {
    const RangeEntry& right = state_.ranges.at(range_id);
    const bool is_warm = state_.uptime - right.last_warm_time < merge_delay;
    if (!is_measured(range_id) || (is_warm && range_count_ <= affordable_range_count_)) {
      left = nullptr;
    } else if (left == nullptr || range_count_ <= min_range_count ||
               left->report.index_bytes() + right.report.index_bytes() >= config_.merge_index_bytes) {
      left = &right;
    } else {
      const auto get_range_count = [&](MemberId owner) { return model_.get_threads().at(owner).range_count; };
      const MemberId owner = std::ranges::min(left->get_owner_id(), right.get_owner_id(), {}, get_range_count);
      add_change({{left->root.range_id(), range_id},
                  {{left->root.interval().start(), owner, left->meter.get_load() + right.meter.get_load()}}});
      left = nullptr;
    }
  }
}

void BalancePlanner::plan_memory_move() {
  const ResourceUsage& mean = model_.get_mean();
  const auto get_memory = [&](MemberId thread) { return model_.get_gateway_mean(thread.node_id).index_bytes; };
  const auto& [destination, usage] = *std::ranges::min_element(model_.get_threads(), {}, [&](const auto& thread) {
    return std::tuple(model_.get_load_share(thread.first) < 1, thread.second.range_count > 0, get_memory(thread.first),
                      thread.second.index_bytes);
  });
  const auto get_rank = [&](const RangeEntry& range) {
    return std::pair(get_memory(range.get_owner_id()), range.report.index_bytes());
  };
  if (model_.get_load_share(destination) < 1) return;
  const double max_load = std::max(config_.min_thread_load, kTargetLoadRatio * mean.load);
  const double max_memory =
      std::max(kMaxMemoryRatio * mean.index_bytes, static_cast<double>(config_.merge_index_bytes));
  const RangeEntry* best = nullptr;
  for (const auto& [range_id, range] : state_.ranges) {
    if (!is_measured(range_id) || usage.load + range.meter.get_load() > max_load) continue;
    const MemberId source = range.get_owner_id();
    const double memory = get_memory(source);
    const bool reduces_memory_peak =
        memory > max_memory && get_memory(destination) + get_range_usage(range).index_bytes < memory;
    if (model_.get_threads().at(source).range_count < 2 || (usage.range_count > 0 && !reduces_memory_peak)) continue;
    if (best == nullptr || get_rank(range) > get_rank(*best)) best = &range;
  }
  if (best != nullptr) add_move(*best, destination);
}

void BalancePlanner::reserve_growth(MemberId source) {
  for (const RangeEntry* range : get_rebalanceable_ranges(source)) {
    if (!range->meter.has_ascending_keys()) continue;
    const double load = reserved_loads_[range->root.range_id()] = kGrowthLoadRatio * model_.get_mean().load;
    model_.add_usage(source, {.load = load});
    return;
  }
}

double BalancePlanner::get_reserved_load(uint64_t range_id) const {
  const double* load = find_value(reserved_loads_, range_id);
  return load == nullptr ? 0 : *load;
}

ResourceUsage BalancePlanner::get_usage(const RangeEntry& range) const {
  ResourceUsage usage = get_range_usage(range);
  usage.load += get_reserved_load(range.root.range_id());
  return usage;
}

// A thread that has been saturated gets no more than it has served, even from one that is overloaded.
bool BalancePlanner::is_improvement(MemberId source, MemberId destination, double destination_load) const {
  return destination_load / model_.get_load_share(destination) < kRequiredLoadRatio * model_.get_scaled_load(source) &&
         (destination == source || destination_load < state_.members.at(destination).capacity.load);
}

bool BalancePlanner::plan_load_move(MemberId source, double max_load_ratio) {
  double best_peak = kRequiredLoadRatio * model_.get_scaled_load(source);
  const RangeEntry* best = nullptr;
  MemberId best_destination;
  for (const RangeEntry* range : get_rebalanceable_ranges(source)) {
    const double load = get_usage(*range).load;
    const auto& [destination, usage] = *std::ranges::min_element(model_.get_threads(), {}, [&](const auto& thread) {
      return (thread.second.load + load) / model_.get_load_share(thread.first);
    });
    const double peak = std::max(model_.get_scaled_load(source, -load), model_.get_scaled_load(destination, load));
    if (peak < best_peak && is_improvement(source, destination, usage.load + load) &&
        usage.load + load <= max_load_ratio * model_.get_fair_load(destination)) {
      best_peak = peak;
      best = range;
      best_destination = destination;
    }
  }
  if (best != nullptr) add_move(*best, best_destination);
  return best != nullptr && planned_range_ids_.contains(best->root.range_id());
}

std::vector<uint64_t> BalancePlanner::choose_window(MemberId source) const {
  const std::vector<const RangeEntry*> ranges = get_rebalanceable_ranges(source);
  if (ranges.empty()) return {};
  const RangeEntry* busiest = std::ranges::max(ranges, {}, [](const auto* range) { return range->meter.get_load(); });
  std::vector<uint64_t> window = {busiest->root.range_id()};
  auto first = state_.range_ids.find(busiest->root.interval().start());
  auto end = std::next(first);
  const auto get_load = [&](auto position) { return state_.ranges.at(position->second).meter.get_load(); };
  while (window.size() < kMaxWindowSize &&
         choose_destinations(window, kMaxChildCount).level > kTargetLoadRatio * model_.get_mean().load) {
    const bool has_left = first != state_.range_ids.begin() && is_rebalanceable(std::prev(first)->second);
    const bool has_right = end != state_.range_ids.end() && is_rebalanceable(end->second);
    if ((!has_left && !has_right) || range_count_ + kMaxChildCount <= load_range_limit_) break;
    if (has_left && (!has_right || get_load(std::prev(first)) < get_load(end))) {
      window.insert(window.begin(), (--first)->second);
    } else {
      window.push_back((end++)->second);
    }
  }
  return window;
}

BalancePlanner::Destinations BalancePlanner::choose_destinations(const std::vector<uint64_t>& window,
                                                                 size_t max_count) const {
  LoadModel remainder = model_;
  double total_load = 0;
  for (const uint64_t range_id : window) {
    const RangeEntry& range = state_.ranges.at(range_id);
    remainder.add_usage(range.get_owner_id(), get_usage(range), -1);
    total_load += get_usage(range).load;
  }
  // Among idle threads, the thread index comes first, so that a few partitions reach different gateways.
  std::set<std::tuple<double, uint32_t, MemberId>> candidates;
  for (const auto& [id, usage] : remainder.get_threads())
    candidates.emplace(usage.load - model_.get_fair_load(id), id.thread_index, id);

  max_count = std::min(max_count, window.size() + load_range_limit_ - std::min(load_range_limit_, range_count_));
  Destinations destinations;
  double total_share = 0;
  for (const auto& [excess_load, thread_index, id] : candidates) {
    if (!destinations.threads.empty() && remainder.get_scaled_load(id) >= destinations.level) break;
    destinations.threads.push_back(id);
    total_load += destinations.base_loads.emplace_back(remainder.get_threads().at(id).load);
    total_share += model_.get_load_share(id);
    destinations.level = total_load / total_share;
    if (destinations.threads.size() == max_count || destinations.level <= kTargetLoadRatio * model_.get_mean().load)
      break;
  }
  return destinations;
}

void BalancePlanner::plan_repartition(MemberId source, const std::vector<uint64_t>& window, const KeyLoads& key_loads,
                                      size_t sample_count) {
  if (key_loads.empty() || !std::ranges::all_of(window, [&](uint64_t id) { return is_measured(id); })) return;
  const Destinations destinations =
      choose_destinations(window, std::clamp<size_t>(sample_count / kMinSamplesPerChild, 2, kMaxChildCount));
  RangeChange change{.range_ids = window};
  std::multimap<double, size_t, std::greater<>> child_indexes;   // By descending load.
  std::vector<double> occupied_loads = destinations.base_loads;  // With the part of the level that exceeds the share.
  for (size_t index = 0; index < occupied_loads.size(); ++index)
    occupied_loads[index] += destinations.level * (1 - model_.get_load_share(destinations.threads[index]));
  for (KeyPartition& partition : partition_keys(key_loads, occupied_loads)) {
    child_indexes.emplace(partition.load, change.children.size());
    change.children.push_back({.start_key = std::move(partition.first_key), .load = partition.load});
  }
  change.children.front().start_key = state_.ranges.at(window.front()).root.interval().start();
  for (size_t rank = 0; const auto& [load, child_index] : child_indexes) {
    if (!is_improvement(source, destinations.threads[rank], load + destinations.base_loads[rank])) return;
    change.children[child_index].owner = destinations.threads[rank++];
  }
  add_change(std::move(change));
}

bool BalancePlanner::is_changeable(uint64_t range_id) const {
  const RangeEntry* range = find_value(state_.ranges, range_id);
  return range != nullptr && state_.is_serving(*range) && !range->next_owner && !range->is_changing &&
         !planned_range_ids_.contains(range_id) && changes_.size() < kMaxChangesPerRound;
}

bool BalancePlanner::is_measured(uint64_t range_id) const {
  if (!is_changeable(range_id)) return false;
  const RangeEntry& range = state_.ranges.at(range_id);
  return range.meter.get_measured_time() >= config_.min_measurement_time && range.report.is_index_loaded() &&
         range.report.stalled_ms() * 1ms < state_.config.partitioned_stall_timeout &&
         model_.get_threads().contains(range.get_owner_id());
}

bool BalancePlanner::is_rebalanceable(uint64_t range_id) const {
  if (!is_measured(range_id)) return false;
  const RangeEntry& range = state_.ranges.at(range_id);
  const ResourceUsage usage = get_range_usage(range);
  return usage.index_bytes <= kMaxReloadBytesPerSecond * to_seconds(range.meter.get_measured_time()) ||
         usage.load >= kUrgentRangeLoadRatio * model_.get_fair_load(range.get_owner_id());
}

std::vector<const RangeEntry*> BalancePlanner::get_rebalanceable_ranges(MemberId owner) const {
  std::vector<const RangeEntry*> ranges;
  for (const auto& [range_id, range] : state_.ranges) {
    if (range.get_owner_id() == owner && is_rebalanceable(range_id)) ranges.push_back(&range);
  }
  return ranges;
}

void BalancePlanner::add_move(const RangeEntry& range, MemberId destination) {
  add_change({{range.root.range_id()}, {{range.root.interval().start(), destination, range.meter.get_load()}}});
}

void BalancePlanner::add_change(RangeChange change) {
  double child_index_bytes = 0;
  std::map<uint32_t, double> added_bytes;  // By gateway.
  for (const uint64_t range_id : change.range_ids) {
    const RangeEntry& range = state_.ranges.at(range_id);
    child_index_bytes += get_range_usage(range).index_bytes / static_cast<double>(change.children.size());
    added_bytes[range.get_owner_id().node_id] -= get_range_usage(range).index_bytes;
  }
  for (const auto& child : change.children) added_bytes[child.owner.node_id] += child_index_bytes;
  for (const auto& [node_id, byte_count] : added_bytes) {
    if (byte_count >= 1 && byte_count > model_.get_free_memory(node_id)) return;
  }

  for (const uint64_t range_id : change.range_ids) {
    const RangeEntry& range = state_.ranges.at(range_id);
    model_.add_usage(range.get_owner_id(), get_usage(range), -1);
    planned_range_ids_.insert(range_id);
  }
  for (const auto& child : change.children) model_.add_usage(child.owner, {child.load, child_index_bytes, 1});
  range_count_ = range_count_ + change.children.size() - change.range_ids.size();
  changes_.push_back(std::move(change));
}

}  // namespace zonestore
