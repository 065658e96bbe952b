#include "controller/load_model.h"

#include <algorithm>

namespace zonestore {
namespace {

// Below these means, differences between threads have no practical effect.
constexpr double kNegligibleLoad = 100;
constexpr double kNegligibleIndexBytes = 256 << 20;
constexpr double kRangeCountWeight = 0.25;

void accumulate_usage(ResourceUsage& total, const ResourceUsage& usage, double factor) {
  total.load += usage.load * factor;
  total.index_bytes += usage.index_bytes * factor;
  total.range_count += usage.range_count * factor;
}

double compute_cost(const ResourceUsage& usage, const ResourceUsage& mean) {
  return (usage.load / std::max(mean.load, kNegligibleLoad)) +
         (usage.index_bytes / std::max(mean.index_bytes, kNegligibleIndexBytes)) +
         (kRangeCountWeight * usage.range_count / std::max(mean.range_count, 1.0));
}

}  // namespace

bool can_own_ranges(const ClusterState& state, const Member& member) {
  return member.role == pb::NODE_ROLE_GATEWAY && member.liveness == Liveness::kUp && !member.is_partitioned &&
         !member.is_departing && !state.nodes.at(member.id.node_id).record.is_draining();
}

ResourceUsage get_range_usage(const RangeEntry& range) {
  return {range.meter.get_load(), static_cast<double>(range.report.index_bytes()), 1};
}

LoadModel::LoadModel(const ClusterState& state) {
  // Only the best non-empty class is used: unimpaired threads, then those that cannot reach a target, then those of
  // draining gateways, then overdue ones.
  std::map<int, std::vector<MemberId>> classes;
  for (const auto& [id, member] : state.members) {
    if (can_own_ranges(state, member) && state.is_overdue(member)) {
      classes[3].push_back(id);
    } else if (can_own_ranges(state, member)) {
      classes[state.has_unreachable_target(member) ? 1 : 0].push_back(id);
    } else if (member.role == pb::NODE_ROLE_GATEWAY && member.liveness == Liveness::kUp && !member.is_partitioned &&
               !member.is_departing) {
      classes[state.is_overdue(member) ? 4 : 2].push_back(id);
    }
  }
  if (classes.empty()) return;
  for (const MemberId id : classes.begin()->second) threads_[id] = {};
  for (const auto& [range_id, range] : state.ranges) {
    if (range.next_owner || state.find_owner(range) != nullptr) {
      add_usage(range.next_owner.value_or(range.get_owner_id()), get_range_usage(range));
    }
    accumulate_usage(mean_, get_range_usage(range), 1 / static_cast<double>(threads_.size()));
  }
  const double mean_range_load = mean_.load;
  for (auto& [id, usage] : threads_) {
    const double penalty = state.members.at(id).load_penalty * mean_range_load;
    usage.load += penalty;
    mean_.load += penalty / static_cast<double>(threads_.size());
  }
}

ResourceUsage LoadModel::get_gateway_mean(uint32_t node_id) const {
  const auto first = threads_.lower_bound({node_id, 0});
  const auto last = threads_.upper_bound({node_id, UINT32_MAX});
  const auto thread_count = static_cast<double>(std::distance(first, last));
  ResourceUsage mean;
  for (auto thread = first; thread != last; ++thread) accumulate_usage(mean, thread->second, 1 / thread_count);
  return mean;
}

void LoadModel::add_usage(MemberId thread, const ResourceUsage& usage, double factor) {
  if (ResourceUsage* total = find_value(threads_, thread)) accumulate_usage(*total, usage, factor);
}

MemberId LoadModel::choose_owner(const RangeEntry& range) const {
  const auto get_rank = [&](const auto& thread) {
    const uint32_t node_id = thread.first.node_id;
    return std::pair(node_id == range.get_owner_id().node_id,
                     compute_cost(thread.second, mean_) + compute_cost(get_gateway_mean(node_id), mean_));
  };
  return std::ranges::min_element(threads_, {}, get_rank)->first;
}

}  // namespace zonestore
