#include "controller/balancer.h"

#include <algorithm>
#include <cmath>

#include "base/log.h"
#include "cluster/placeable_space.h"
#include "controller/cluster_summary.h"
#include "protocol/keys.h"
#include "protocol/range_methods.h"

namespace zonestore {
namespace {

constexpr double kMinFreeSegmentCount = 3;  // And one more per range.
// A changed range abandons its partly filled segments, which GC must copy. So load causes no change while the free
// zones are near the reserve at which writes stop, and fewer changes below the higher threshold.
constexpr double kScarceFreeSegmentsPerRange = 5;
constexpr double kSufficientFreeSegmentsPerChangedRange = 32;
constexpr Duration kBacklogDuration = 10s;
constexpr int kBurstRoundCount = 5;
constexpr Duration kSampleTimeout = 300ms;
constexpr double kSevereOverloadRatio = 2;
constexpr double kColdLoadRatio = 0.1;
// A load that is averaged over a few seconds of Poisson arrivals has a standard deviation of half its square root.
constexpr double kNoiseFactor = 1.5;

}  // namespace

Task<> Balancer::balance_ranges() {
  TaskScope changes;
  while (true) {
    co_await state_.environment.runtime.sleep_for(config_.interval);
    if (summarize_cluster(state_).has_down_target) backlog_end_time_ = state_.uptime + kBacklogDuration;
    BalancePlanner planner(state_);
    if (!can_change_ranges(planner.get_model())) continue;
    planner.plan_evacuations();
    if (changes.empty() && planner.get_changes().empty() && state_.uptime >= retry_time_) co_await plan_round(&planner);
    for (const RangeChange& change : planner.get_changes()) changes.spawn(execute_change(change));
  }
}

double Balancer::count_free_segments() const {
  return compute_placeable_space(summarize_cluster(state_).domain_free_zone_counts);
}

// Closing a range writes a checkpoint, and so does opening one. That needs free zones in three failure domains.
bool Balancer::can_change_ranges(const LoadModel& model) const {
  return state_.halt_reason.empty() && !model.get_threads().empty() &&
         can_own_ranges(state_, state_.members.at(model.get_threads().begin()->first)) &&
         count_free_segments() >= kMinFreeSegmentCount + static_cast<double>(state_.ranges.size());
}

Task<> Balancer::plan_round(BalancePlanner* planner) {
  const LoadModel& model = planner->get_model();
  const double cold_load = kColdLoadRatio * std::max(model.get_mean().load, config_.min_thread_load);
  for (auto& [range_id, range] : state_.ranges) {
    if (range.meter.get_load() > cold_load) range.last_warm_time = state_.uptime;
  }

  const std::vector<MemberId> sources = find_overloaded_threads(model);
  const double free_segment_count = count_free_segments();
  // While a target is down, GC gains nothing from its segments, and may be unable to replace the zones of a change.
  // After its return, retries of refused writes distort the load.
  const double required_count_per_range =
      state_.uptime < backlog_end_time_ ? kSufficientFreeSegmentsPerChangedRange : kScarceFreeSegmentsPerRange;
  if (free_segment_count >= required_count_per_range * static_cast<double>(state_.ranges.size()) &&
      rate_limit_time_ <= state_.uptime + (kBurstRoundCount - 1) * config_.rebalance_period) {
    for (const MemberId source : sources) {
      if (is_overloaded(model, source) && !planner->plan_load_move(source)) co_await plan_repartition(planner, source);
      overload_start_times_.erase(source);
    }
    size_t changed_count = 0;
    for (const RangeChange& change : planner->get_changes()) changed_count += change.range_ids.size();
    if (changed_count > 0) {
      const double period_count = std::max(
          1.0, kSufficientFreeSegmentsPerChangedRange * static_cast<double>(changed_count) / free_segment_count);
      rate_limit_time_ = std::max(rate_limit_time_, state_.uptime) +
                         std::chrono::round<Duration>(period_count * config_.rebalance_period);
    }
  }
  planner->plan_size_splits();
  planner->plan_merges(/*keeps_range_per_thread=*/sources.empty());
  if (planner->get_changes().empty()) planner->plan_memory_move();
}

bool Balancer::is_overloaded(const LoadModel& model, MemberId thread) const {
  const double mean = model.get_mean().load;
  return model.get_threads().at(thread).load >
         std::max({config_.min_thread_load, config_.overload_ratio * mean, mean + (kNoiseFactor * std::sqrt(mean))});
}

// Returns the busiest thread first.
std::vector<MemberId> Balancer::find_overloaded_threads(const LoadModel& model) {
  std::erase_if(overload_start_times_, [&](const auto& entry) {
    return !model.get_threads().contains(entry.first) || !is_overloaded(model, entry.first);
  });
  std::vector<MemberId> sources;
  for (const auto& [id, usage] : model.get_threads()) {
    if (!is_overloaded(model, id)) continue;
    const Duration start_time = overload_start_times_.try_emplace(id, state_.uptime).first->second;
    const bool is_severe = usage.load >= kSevereOverloadRatio * model.get_mean().load;
    if (is_severe || state_.uptime - start_time >= config_.overload_duration) sources.push_back(id);
  }
  std::ranges::sort(sources, std::greater(), [&](MemberId id) { return model.get_threads().at(id).load; });
  return sources;
}

Task<> Balancer::plan_repartition(BalancePlanner* planner, MemberId source) {
  const std::vector<uint64_t> window = planner->choose_window(source);
  std::vector<Task<std::vector<std::string>>> calls;
  calls.reserve(window.size());
  for (const uint64_t range_id : window) calls.push_back(sample_keys(range_id));
  auto samples = co_await when_all(std::move(calls));

  KeyLoads key_loads;
  size_t sample_count = 0;
  for (size_t index = 0; index < window.size(); ++index) {
    const RangeEntry* range = find_value(state_.ranges, window[index]);
    if (range == nullptr) co_return;
    std::vector<std::string>& keys = samples[index];
    // In both cases the range's load is indivisible.
    if (is_ascending_sequence(keys)) keys = {std::ranges::max(keys)};
    if (keys.empty()) keys = {range->root.interval().start()};
    for (const std::string& key : keys) key_loads[key] += range->meter.get_load() / static_cast<double>(keys.size());
    sample_count += keys.size();
  }
  planner->plan_repartition(source, window, key_loads, sample_count);
}

Task<std::vector<std::string>> Balancer::sample_keys(uint64_t range_id) {
  std::vector<std::string> keys;
  const RangeEntry* range = find_value(state_.ranges, range_id);
  if (range == nullptr) co_return keys;
  const pb::KeyInterval interval = range->root.interval();
  pb::SampleKeysRequest request;
  request.set_range_id(range_id);
  const auto reply = co_await call_rpc(state_.environment.transport, range->root.owner().address(), kSampleKeys,
                                       request, kSampleTimeout);
  if (!reply) co_return keys;
  for (const std::string& key : reply->message.keys()) {
    if (contains_key(interval, key)) keys.push_back(key);
  }
  co_return keys;
}

Task<> Balancer::execute_change(RangeChange change) {
  const TimePoint start_time = state_.environment.runtime.get_time();
  const Result<void> result = co_await assigner_.change_ranges(change);
  if (!result) retry_time_ = state_.uptime + config_.rebalance_period;
  log_info("change of range_count={} from range_id={:016x} into child_count={} ended after {} ms: {}",
           change.range_ids.size(), change.range_ids.front(), change.children.size(),
           (state_.environment.runtime.get_time() - start_time) / 1ms, result ? "committed" : result.error().message);
}

}  // namespace zonestore
