#include "controller/balancer.h"

#include <algorithm>
#include <cmath>

#include "base/log.h"
#include "cluster/placeable_space.h"
#include "controller/capacity_estimator.h"
#include "controller/cluster_summary.h"
#include "policy/fill_ceiling.h"
#include "protocol/keys.h"
#include "protocol/range_methods.h"

namespace zonestore {
namespace {

constexpr size_t kMinNodesPerOverdueNode = 40;
// Each range that opens sends a request to every target, so a round without a severe overload stops at this count.
constexpr size_t kMaxChangedRangeCount = 32;
constexpr Duration kIntervalPerRange = 80us;  // Each round visits every range several times.
constexpr int kBurstRoundCount = 5;
constexpr Duration kSampleTimeout = 300ms;
constexpr int kAscendingKeyRoundsPerPeriod = 4;
constexpr int kSaturationRoundsPerPeriod = 2;
constexpr double kSignificantGainRatio = 1.1;
constexpr Duration kMinReliefDuration = 15s;
constexpr Duration kSplitRetryDelay = 20s;
constexpr double kColdLoadRatio = 0.1;

}  // namespace

Task<> Balancer::balance_ranges() {
  Runtime& runtime = state_.environment.runtime;
  TaskScope changes;
  while (true) {
    const Duration interval = std::max(config_.interval, kIntervalPerRange * std::ssize(state_.ranges));
    co_await runtime.sleep_for(interval);
    co_await runtime.wait_for_step();  // Each step visits every range.
    estimate_capacities(state_, interval);
    const ClusterSummary summary = summarize_cluster(state_);
    is_above_fill_ceiling_ = exceeds_fill_ceiling(make_cluster_space(state_, summary));
    co_await runtime.wait_for_step();
    BalancePlanner planner(state_, summary, /*may_add_ranges=*/state_.uptime >= split_retry_time_);
    if (!can_change_ranges(planner.get_model(), summary)) continue;
    planner.plan_evacuations();
    if (changes.empty() && planner.get_changes().empty() && state_.uptime >= retry_time_ && !has_undecided_failures()) {
      co_await plan_round(&planner);
    }
    for (const RangeChange& change : planner.get_changes()) changes.spawn(execute_change(change));
  }
}

// A change that meets a silent node pauses its ranges for several hedge delays.
bool Balancer::has_undecided_failures() const {
  return state_.is_congested || state_.count_overdue_nodes() * kMinNodesPerOverdueNode > state_.nodes.size();
}

// The load is then mostly retries, and a change adds to GC's work: it ends segments early, and a repartition shares
// them.
bool Balancer::has_space_backlog() const {
  return std::ranges::any_of(state_.members, [](const auto& entry) {
    return entry.second.liveness == Liveness::kUp && entry.second.gc.has_space_backlog();
  });
}

// A repartition adds processors and costs zones. While writes wait for zones, or will once the data has three copies,
// a high request count is thus not enough.
bool Balancer::may_repartition(MemberId source) const {
  const Member* member = find_value(state_.members, source);
  return member != nullptr && (member->utilization == pb::THREAD_UTILIZATION_HIGH ||
                               (!has_space_backlog() && (member->capacity.is_saturated || !is_above_fill_ceiling_)));
}

// Closing a range writes a checkpoint, and so does opening one. Those have reserved zones, in three failure domains.
bool Balancer::can_change_ranges(const LoadModel& model, const ClusterSummary& summary) const {
  return state_.halt_reason.empty() && !model.get_threads().empty() &&
         can_own_ranges(state_, state_.members.at(model.get_threads().begin()->first)) &&
         compute_placeable_space(summary.domain_capacity_bytes) > 0;
}

Task<> Balancer::plan_round(BalancePlanner* planner) {
  const LoadModel& model = planner->get_model();
  const double cold_load = kColdLoadRatio * std::max(model.get_mean().load, config_.min_thread_load);
  for (auto& [range_id, range] : state_.ranges) {
    if (range.meter.get_load() > cold_load) range.last_warm_time = state_.uptime;
  }

  if (overload_detector_.detect_owner_change()) rate_limit_time_ = optional_rate_limit_time_ = {};
  std::vector<Overload> overloads = overload_detector_.find_overloads(model);
  if (has_space_backlog()) {
    std::erase_if(overloads, [](const Overload& overload) { return !is_urgent(overload.cause); });
  }
  const auto is_rate_limited = [&](Duration rate_limit_time, Duration period) {
    return rate_limit_time > state_.uptime + (kBurstRoundCount - 1) * period;
  };
  if (is_rate_limited(optional_rate_limit_time_, config_.optional_rebalance_period))
    std::erase_if(overloads, [](const Overload& overload) { return overload.has_spare_capacity; });
  // In a closed loop, some thread is always saturated. Relieving it is worthwhile if that raises the total load, or
  // leaves none saturated.
  if (std::ranges::any_of(overloads, &Overload::is_near_peak)) saturation_time_ = state_.uptime;
  if (model.get_total_load() > kSignificantGainRatio * peak_round_load_ ||
      state_.uptime - saturation_time_ > kMinReliefDuration)
    peak_rate_limit_time_ = {};
  if (is_rate_limited(peak_rate_limit_time_, config_.optional_rebalance_period))
    std::erase_if(overloads, [](const Overload& overload) { return overload.is_near_peak; });
  if (!is_rate_limited(rate_limit_time_, config_.rebalance_period)) co_await plan_load_changes(planner, overloads);
  co_await state_.environment.runtime.wait_for_step();
  planner->plan_size_splits();
  planner->plan_merges(/*keeps_range_per_thread=*/overloads.empty());
  co_await state_.environment.runtime.wait_for_step();
  if (planner->get_changes().empty()) planner->plan_memory_move();
}

Task<> Balancer::plan_load_changes(BalancePlanner* planner, std::vector<Overload> overloads) {
  std::set<Overload::Cause> causes;
  bool has_optional_change = false;
  bool has_peak_change = false;
  for (const auto& [source, cause, has_spare_capacity, is_near_peak] : overloads) {
    if (cause != Overload::Cause::kSevere && planner->get_changed_range_count() >= kMaxChangedRangeCount) continue;
    co_await state_.environment.runtime.wait_for_step();
    const size_t change_count = planner->get_changes().size();
    planner->reserve_growth(source);
    const auto is_overloaded = [&] { return overload_detector_.is_overloaded(planner->get_model(), source); };
    while (is_overloaded() && planner->plan_load_move(source, config_.overload_ratio)) continue;
    if (is_overloaded() && (planner->get_changes().size() == change_count || cause == Overload::Cause::kSaturation) &&
        may_repartition(source))
      co_await plan_repartition(planner, source);
    // If its load is indivisible, an overloaded owner is still better than a saturated one.
    if (cause == Overload::Cause::kSaturation && !is_near_peak && planner->get_changes().size() == change_count)
      planner->plan_load_move(source, /*max_load_ratio=*/INFINITY);
    overload_detector_.record_attempt(source);
    if (planner->get_changes().size() == change_count) continue;
    causes.insert(cause);
    has_optional_change |= has_spare_capacity;
    has_peak_change |= is_near_peak;
  }
  if (causes.empty()) co_return;
  overload_detector_.record_round(causes);
  const auto count_round = [&](Duration& rate_limit_time, Duration period) {
    rate_limit_time = std::max(rate_limit_time, state_.uptime) + period;
  };
  int rounds_per_period = causes.contains(Overload::Cause::kSaturation) ? kSaturationRoundsPerPeriod : 1;
  if (causes == std::set{Overload::Cause::kAscendingKeys}) rounds_per_period = kAscendingKeyRoundsPerPeriod;
  count_round(rate_limit_time_, config_.rebalance_period / rounds_per_period);
  if (has_optional_change) count_round(optional_rate_limit_time_, config_.optional_rebalance_period);
  if (!has_peak_change) co_return;
  count_round(peak_rate_limit_time_, config_.optional_rebalance_period);
  peak_round_load_ =
      std::max(planner->get_model().get_total_load(),
               peak_rate_limit_time_ > state_.uptime + config_.optional_rebalance_period ? peak_round_load_ : 0);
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
    key_loads[std::ranges::max(keys)] += planner->get_reserved_load(window[index]);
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
  if (has_error(result, ErrorCode::kNoSpace)) {
    split_retry_time_ = state_.uptime + kSplitRetryDelay;
  } else if (!result && !has_error(result, ErrorCode::kTimeout)) {  // A timeout is a delay already.
    retry_time_ = state_.uptime + config_.rebalance_period;
  }
  log_info("change of range_count={} from range_id={:016x} into child_count={} ended after {} ms: {}",
           change.range_ids.size(), change.range_ids.front(), change.children.size(),
           (state_.environment.runtime.get_time() - start_time) / 1ms, result ? "committed" : result.error().message);
}

}  // namespace zonestore
