#pragma once

#include <cmath>
#include <map>
#include <optional>
#include <vector>

#include "controller/cluster_state.h"

namespace zonestore {

bool can_own_ranges(const ClusterState& state, const Member& member);

// Returns the index bytes that may be assigned to the gateway for each of its threads. The rest of its limit is for
// growth.
double get_assignable_thread_bytes(const NodeEntry& gateway);

struct ResourceUsage {
  double load = 0;
  double index_bytes = 0;
  double range_count = 0;
};

ResourceUsage get_range_usage(const RangeEntry& range);

// A snapshot of the usage of every gateway thread that may receive ranges. Planners add their decisions to it.
class LoadModel {
 public:
  struct Limits {
    bool may_exceed_memory_limit = false;
    size_t max_ranges_per_thread = SIZE_MAX;
    double max_thread_load = INFINITY;  // A thread without a range may exceed it.
  };

  // Threads that cannot reach a target, stall or are draining are impaired. All are used if there is no other.
  enum class ImpairedThreads : uint8_t { kNone, kSaturated, kAll };

  // If `max_owner_count` is below the thread count, the mean load is that of this many threads.
  explicit LoadModel(const ClusterState& state, ImpairedThreads included, size_t max_owner_count = SIZE_MAX);

  const std::map<MemberId, ResourceUsage>& get_threads() const { return threads_; }
  // Includes the ranges that still need an owner. The load is that of a thread with a full share.
  const ResourceUsage& get_mean() const { return mean_; }
  double get_total_load() const { return total_load_; }
  // Returns the load that `thread` would have if all were divided by ThreadCapacity::load_share.
  double get_fair_load(MemberId thread) const { return get_load_share(thread) * mean_.load; }
  double get_load_share(MemberId thread) const { return state_->members.at(thread).capacity.load_share; }
  // Returns the load of `thread`, with `added_load`, divided by its share. It is comparable to the mean load.
  double get_scaled_load(MemberId thread, double added_load = 0) const {
    return (threads_.at(thread).load + added_load) / get_load_share(thread);
  }
  ResourceUsage get_gateway_mean(uint32_t node_id) const;
  // Returns the index bytes that may still be assigned to the gateway, which may be negative.
  double get_free_memory(uint32_t node_id) const;

  // Adds `usage`, multiplied by `factor`, to a thread. Ignores a thread that is not in the model.
  void add_usage(MemberId thread, const ResourceUsage& usage, double factor = 1);
  // Returns the least used thread within `limits`, if possible of another process than the range's owner.
  std::optional<MemberId> choose_owner(const RangeEntry& range, Limits limits) const;

 private:
  struct Candidate {
    size_t max_ranges_per_thread = 0;  // The limit for which it was chosen.
    std::optional<MemberId> thread;
    double cost = 0;
  };
  struct Gateway {
    mutable std::optional<Candidate> candidate;  // Cached until `total` changes.
    ResourceUsage total;
    double thread_count = 0;
    double assignable_bytes = 0;
  };

  // Returns the least used thread of the gateway that may have another range.
  const Candidate& find_candidate(uint32_t node_id, const Gateway& gateway, size_t max_ranges_per_thread) const;

  const ClusterState* state_;
  std::map<MemberId, ResourceUsage> threads_;
  std::map<uint32_t, Gateway> gateways_;  // Sums over threads_.
  ResourceUsage mean_;
  double total_load_ = 0;
};

}  // namespace zonestore
