#include "controller/load_model.h"

#include <algorithm>
#include <limits>

namespace zonestore {
namespace {

// Below these means, differences between threads have no practical effect.
constexpr double kNegligibleLoad = 100;
constexpr double kNegligibleIndexBytes = 256 << 20;
constexpr double kRangeCountWeight = 0.25;
constexpr double kAssignableMemoryFraction = 0.9;
constexpr int kOverdueClass = 4;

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

// Returns the gateways on which a range stalls, or recently did. A link that drops only large packets has no other
// symptom. If most gateways are affected, the cause is elsewhere, and the rest must not receive every range.
std::set<uint32_t> find_stalling_gateways(const ClusterState& state) {
  std::set<uint32_t> gateway_ids;
  std::set<uint32_t> stalling_ids;
  for (const auto& [id, member] : state.members) {
    if (!can_own_ranges(state, member)) continue;
    gateway_ids.insert(gateway_ids.end(), id.node_id);
    if (state.uptime < member.avoidance_end_time) stalling_ids.insert(id.node_id);
  }
  for (const auto& [range_id, range] : state.ranges) {
    if (range.has_report() && range.report.stalled_ms() * 1ms - range.excused_stall >= state.config.stall_timeout / 2 &&
        state.find_owner(range) != nullptr && gateway_ids.contains(range.get_owner_id().node_id))
      stalling_ids.insert(range.get_owner_id().node_id);
  }
  if (2 * stalling_ids.size() > gateway_ids.size()) stalling_ids.clear();
  return stalling_ids;
}

}  // namespace

bool can_own_ranges(const ClusterState& state, const Member& member) {
  return member.role == pb::NODE_ROLE_GATEWAY && member.liveness == Liveness::kUp && !member.is_excluded &&
         !member.is_departing && !state.nodes.at(member.id.node_id).record.is_draining();
}

double get_assignable_thread_bytes(const NodeEntry& gateway) {
  const uint64_t limit = gateway.record.thread_memory_limit_bytes();
  return limit == 0 ? std::numeric_limits<double>::infinity() : kAssignableMemoryFraction * static_cast<double>(limit);
}

ResourceUsage get_range_usage(const RangeEntry& range) {
  return {range.meter.get_load(), static_cast<double>(range.report.index_bytes()), 1};
}

LoadModel::LoadModel(const ClusterState& state, ImpairedThreads included, size_t max_owner_count) : state_(&state) {
  // Only the best non-empty class is used: unimpaired threads, then those of gateways whose ranges stall, then those of
  // gateways with a failed link, then those of draining gateways, then those that are overdue or cannot reach etcd.
  const std::set<uint32_t> stalling_ids = find_stalling_gateways(state);
  std::set<uint32_t> impaired_ids;  // Only the threads that have used a link notice its failure.
  for (const auto& [id, member] : state.members) {
    if (member.liveness == Liveness::kUp && (member.is_excluded || state.has_unreachable_target(member)))
      impaired_ids.insert(id.node_id);
  }
  std::map<int, std::vector<MemberId>> classes;
  for (const auto& [id, member] : state.members) {
    if (can_own_ranges(state, member) && (state.is_overdue(member) || member.lacks_coordinator)) {
      classes[kOverdueClass].push_back(id);
    } else if (can_own_ranges(state, member) && impaired_ids.contains(id.node_id)) {
      classes[2].push_back(id);
    } else if (can_own_ranges(state, member)) {
      classes[stalling_ids.contains(id.node_id) ? 1 : 0].push_back(id);
    } else if (member.role == pb::NODE_ROLE_GATEWAY && member.liveness == Liveness::kUp && !member.is_excluded &&
               !member.is_departing) {
      classes[state.is_overdue(member) ? kOverdueClass + 1 : 3].push_back(id);
    }
  }
  if (classes.empty()) return;
  for (const auto& [rank, ids] : classes) {
    const bool is_best = threads_.empty();
    if (!is_best && (included == ImpairedThreads::kNone || rank >= kOverdueClass)) break;
    for (const MemberId id : ids) {
      const Member& member = state.members.at(id);
      const bool is_saturated = member.capacity.is_saturated && can_own_ranges(state, member);
      if (!is_best && included == ImpairedThreads::kSaturated && !is_saturated) continue;
      threads_[id] = {};
      Gateway& gateway = gateways_[id.node_id];
      ++gateway.thread_count;
      gateway.assignable_bytes += get_assignable_thread_bytes(state.nodes.at(id.node_id));
    }
  }
  for (const auto& [range_id, range] : state.ranges) {
    if (range.next_owner || state.find_owner(range) != nullptr) {
      add_usage(range.next_owner.value_or(range.get_owner_id()), get_range_usage(range));
    }
    accumulate_usage(mean_, get_range_usage(range), 1 / static_cast<double>(threads_.size()));
  }
  double total_share = 0;
  for (const auto& [id, usage] : threads_) total_share += get_load_share(id);
  total_load_ = mean_.load * static_cast<double>(threads_.size());
  mean_.load = total_load_ / std::min(total_share, static_cast<double>(max_owner_count));
}

ResourceUsage LoadModel::get_gateway_mean(uint32_t node_id) const {
  ResourceUsage mean;
  if (const Gateway* gateway = find_value(gateways_, node_id))
    accumulate_usage(mean, gateway->total, 1 / gateway->thread_count);
  return mean;
}

double LoadModel::get_free_memory(uint32_t node_id) const {
  const Gateway* gateway = find_value(gateways_, node_id);
  return gateway == nullptr ? 0 : gateway->assignable_bytes - gateway->total.index_bytes;
}

void LoadModel::add_usage(MemberId thread, const ResourceUsage& usage, double factor) {
  ResourceUsage* total = find_value(threads_, thread);
  if (total == nullptr) return;
  accumulate_usage(*total, usage, factor);
  Gateway& gateway = gateways_.at(thread.node_id);
  accumulate_usage(gateway.total, usage, factor);
  gateway.candidate.reset();
}

const LoadModel::Candidate& LoadModel::find_candidate(uint32_t node_id, const Gateway& gateway,
                                                      size_t max_ranges_per_thread) const {
  if (gateway.candidate && gateway.candidate->max_ranges_per_thread == max_ranges_per_thread) return *gateway.candidate;
  Candidate best{.max_ranges_per_thread = max_ranges_per_thread};
  const double gateway_cost = compute_cost(get_gateway_mean(node_id), mean_);
  for (auto thread = threads_.lower_bound({node_id, 0}); thread != threads_.end() && thread->first.node_id == node_id;
       ++thread) {
    // The constant stands for the range in both terms, which also weighs more on a thread with a small share.
    const double cost = (2 + compute_cost(thread->second, mean_) + gateway_cost) / get_load_share(thread->first);
    if (thread->second.range_count < static_cast<double>(max_ranges_per_thread) && (!best.thread || cost < best.cost))
      best = {max_ranges_per_thread, thread->first, cost};
  }
  return gateway.candidate.emplace(best);
}

std::optional<MemberId> LoadModel::choose_owner(const RangeEntry& range, Limits limits) const {
  const MemberId owner = range.get_owner_id();
  const bool has_owner_process = state_->find_owner(range) != nullptr;
  const bool is_counted = has_owner_process && threads_.contains(owner);
  const double index_bytes = get_range_usage(range).index_bytes;
  std::optional<MemberId> best;
  std::tuple<double, bool, double> best_rank;
  for (const auto& [node_id, gateway] : gateways_) {
    const bool has_memory =
        gateway.assignable_bytes - gateway.total.index_bytes >= index_bytes || (is_counted && node_id == owner.node_id);
    if (!has_memory && !limits.may_exceed_memory_limit) continue;
    const Candidate& candidate = find_candidate(node_id, gateway, limits.max_ranges_per_thread);
    const std::tuple rank(has_memory ? 0 : 1 + (gateway.total.index_bytes / gateway.assignable_bytes),
                          has_owner_process && node_id == owner.node_id, candidate.cost);
    if (!candidate.thread || (best && rank >= best_rank)) continue;
    const ResourceUsage& usage = threads_.at(*candidate.thread);
    if (usage.range_count > 0 && usage.load + range.meter.get_load() > limits.max_thread_load) continue;
    best = candidate.thread;
    best_rank = rank;
  }
  return best;
}

}  // namespace zonestore
