#pragma once

#include <vector>

#include "controller/balance_planner.h"
#include "controller/overload_detector.h"

namespace zonestore {

// Decides when ranges move, split and merge. Each change pauses its ranges, so an imbalance must be both significant
// and persistent, and rounds of changes are rate-limited.
// A shortage of zones never prevents a move, because the imbalance may be its cause.
class Balancer {
 public:
  Balancer(ClusterState& state, RangeAssigner& assigner)
      : state_(state), config_(state.config.balancer), assigner_(assigner) {}

  // Runs until it is cancelled.
  Task<> balance_ranges();

 private:
  bool has_undecided_failures() const;
  bool has_space_backlog() const;
  bool may_repartition(MemberId source) const;
  bool can_change_ranges(const LoadModel& model, const ClusterSummary& summary) const;
  Task<> plan_round(BalancePlanner* planner);
  Task<> plan_load_changes(BalancePlanner* planner, std::vector<Overload> overloads);
  Task<> plan_repartition(BalancePlanner* planner, MemberId source);
  Task<std::vector<std::string>> sample_keys(uint64_t range_id);
  Task<> execute_change(RangeChange change);

  ClusterState& state_;
  const BalancerConfig& config_;
  RangeAssigner& assigner_;
  OverloadDetector overload_detector_{state_};
  Duration retry_time_{};        // Set by a change that failed.
  Duration split_retry_time_{};  // Set by an owner that had no zones for more ranges.
  Duration rate_limit_time_{};   // Each round advances it by rebalance_period.
  Duration optional_rate_limit_time_{};
  Duration peak_rate_limit_time_{};  // The same for the overloads with is_near_peak.
  double peak_round_load_ = 0;       // The total load at the last round for one of them.
  Duration saturation_time_{};       // The last uptime with such an overload.
  bool is_above_fill_ceiling_ = false;
};

}  // namespace zonestore
