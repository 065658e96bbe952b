#pragma once

#include <set>
#include <vector>

#include "controller/cluster_state.h"
#include "controller/cluster_summary.h"
#include "controller/key_partition.h"
#include "controller/load_model.h"
#include "controller/range_assigner.h"

namespace zonestore {

// Plans one round of changes on a LoadModel. No range is part of two changes.
class BalancePlanner {
 public:
  BalancePlanner(const ClusterState& state, const ClusterSummary& summary, bool may_add_ranges);

  const LoadModel& get_model() const { return model_; }
  const std::vector<RangeChange>& get_changes() const { return changes_; }
  size_t get_changed_range_count() const { return planned_range_ids_.size(); }

  // Moves the ranges of draining and departing gateways.
  void plan_evacuations();
  void plan_size_splits();
  // Merges small cold neighbours. `keeps_range_per_thread` applies as far as the capacity allows.
  void plan_merges(bool keeps_range_per_thread);
  // Moves one range to a thread that has none, or away from the gateway whose indexes use the most memory.
  void plan_memory_move();

  // Adds the expected growth to the load of the range of `source` whose keys ascend, so that a change leaves its next
  // owner room for it.
  void reserve_growth(MemberId source);
  double get_reserved_load(uint64_t range_id) const;
  // Moves one whole range away from `source`, to a thread that then has at most `max_load_ratio` times its fair load.
  // Returns false if no move lowers the peak load enough.
  bool plan_load_move(MemberId source, double max_load_ratio);
  // Returns the fewest adjacent ranges, around the busiest one of `source`, that a repartition can bring close to the
  // mean load. It is more than one only if the range count is near its limit.
  std::vector<uint64_t> choose_window(MemberId source) const;
  // Redraws the boundaries within `window` from its sampled keys, if that lowers the load of `source` enough.
  void plan_repartition(MemberId source, const std::vector<uint64_t>& window, const KeyLoads& key_loads,
                        size_t sample_count);

 private:
  struct Destinations {
    std::vector<MemberId> threads;   // By descending headroom.
    std::vector<double> base_loads;  // Without the ranges of the window.
    double level = 0;                // The scaled load of each thread after a perfect division.
  };

  ResourceUsage get_usage(const RangeEntry& range) const;
  bool is_changeable(uint64_t range_id) const;
  bool is_measured(uint64_t range_id) const;
  bool is_rebalanceable(uint64_t range_id) const;
  std::vector<const RangeEntry*> get_rebalanceable_ranges(MemberId owner) const;
  Destinations choose_destinations(const std::vector<uint64_t>& window, size_t max_count) const;
  bool is_improvement(MemberId source, MemberId destination, double destination_load) const;
  void add_move(const RangeEntry& range, MemberId destination);
  void add_change(RangeChange change);

  const ClusterState& state_;
  const BalancerConfig& config_;
  LoadModel model_;
  size_t range_count_;
  size_t idle_range_count_ = 0;
  size_t affordable_range_count_ = 0;
  size_t capacity_range_limit_ = 0;
  size_t load_range_limit_ = 0;
  std::map<uint64_t, double> reserved_loads_;  // By range id.
  std::set<uint64_t> planned_range_ids_;
  std::vector<RangeChange> changes_;
};

}  // namespace zonestore
