#pragma once

#include <map>
#include <optional>
#include <vector>

#include "controller/cluster_state.h"

namespace zonestore {

bool can_own_ranges(const ClusterState& state, const Member& member);

struct ResourceUsage {
  double load = 0;
  double index_bytes = 0;
  double range_count = 0;
};

ResourceUsage get_range_usage(const RangeEntry& range);

// A snapshot of the usage of every gateway thread that may receive ranges. Planners add their decisions to it.
class LoadModel {
 public:
  explicit LoadModel(const ClusterState& state);

  const std::map<MemberId, ResourceUsage>& get_threads() const { return threads_; }
  // Includes the ranges that still need an owner.
  const ResourceUsage& get_mean() const { return mean_; }
  ResourceUsage get_gateway_mean(uint32_t node_id) const;

  // Adds `usage`, multiplied by `factor`, to a thread. Ignores a thread that is not in the model.
  void add_usage(MemberId thread, const ResourceUsage& usage, double factor = 1);
  // Returns the least used thread, if possible of another gateway than the range's owner. Requires: a thread exists.
  MemberId choose_owner(const RangeEntry& range) const;

 private:
  std::map<MemberId, ResourceUsage> threads_;
  ResourceUsage mean_;
};

}  // namespace zonestore
