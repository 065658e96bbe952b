#include "controller/owner_selection.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/probe.h"

namespace zonestore {
namespace {

constexpr Duration kFirstHeartbeatTimeout = 200ms;
// After an outage, the next gateway is awaited for this long per range that a thread would otherwise take.
constexpr Duration kReturnTimeoutPerRange = 200ms;
constexpr Duration kMinReturnTimeout = 1s;
constexpr Duration kMaxReturnDuration = 5s;  // For all gateways. Half of the 10 s in which ranges must serve again.
constexpr size_t kMaxConcentrationFactor = 4;
constexpr size_t kSafeRangesPerThread = 16;

// At the start of a term, the first gateways to be heard must not receive every range. One that has restarted
// counts as down until it registers.
bool awaits_first_heartbeats(const ClusterState& state) {
  return state.uptime < kFirstHeartbeatTimeout && std::ranges::any_of(
                                                      state.members,
                                                      [](const auto& entry) {
                                                        return entry.second.role == pb::NODE_ROLE_GATEWAY &&
                                                               entry.second.liveness != Liveness::kUp;
                                                      });
}

// A root of version 0.1.0, or from a rebuild, has no size. The first ranges that serve supply a mean.
void estimate_unknown_sizes(const ClusterState& state, std::span<RangeEntry* const> ranges) {
  uint64_t total_bytes = 0;
  uint64_t known_count = 0;
  for (const auto& [range_id, range] : state.ranges) {
    total_bytes += range.report.index_bytes();
    if (range.report.index_bytes() > 0) ++known_count;
  }
  for (RangeEntry* range : ranges) {
    if (range->report.index_bytes() == 0 && !range->root.has_index_bytes() && known_count > 0)
      range->report.set_index_bytes(total_bytes / known_count);
  }
}

struct ThreadCounts {
  size_t total_count = 0;
  size_t absent_count = 0;
};

ThreadCounts count_threads(const ClusterState& state) {
  size_t thread_count = 0;
  size_t absent_count = 0;
  for (const auto& [id, member] : state.members) {
    if (member.role != pb::NODE_ROLE_GATEWAY) continue;
    ++thread_count;
    if (member.liveness != Liveness::kUp || member.is_departing || member.is_excluded || state.is_overdue(member))
      ++absent_count;
  }
  return {thread_count, absent_count};
}

bool are_most_threads_absent(const ClusterState& state) {
  const ThreadCounts counts = count_threads(state);
  return counts.absent_count >= kMaxConcentrationFactor * (counts.total_count - counts.absent_count);
}

}  // namespace

std::vector<RangeEntry*> OwnerSelection::select_owners(std::vector<RangeEntry*> ranges, size_t max_count) {
  // While the outage lasts, a range that fails again must not wait for the same gateways again.
  if (ranges.empty() && outage_end_time_ && !are_most_threads_absent(state_)) {
    is_in_outage_ = false;
    outage_end_time_.reset();
  }
  if (ranges.empty() || awaits_first_heartbeats(state_)) return {};
  estimate_unknown_sizes(state_, ranges);
  std::ranges::sort(ranges, std::greater(), [](const RangeEntry* range) {
    return std::pair(range->meter.get_load(), range->report.index_bytes());
  });
  std::vector<RangeEntry*> selected;
  for (const auto included : {LoadModel::ImpairedThreads::kNone, LoadModel::ImpairedThreads::kAll}) {
    LoadModel model(state_, included);
    const LoadModel::Limits limits = compute_limits(model);
    uint64_t refused_bytes = UINT64_MAX;
    for (RangeEntry* range : ranges) {
      const bool may_stay = state_.find_owner(*range) != nullptr && model.get_threads().contains(range->get_owner_id());
      if (range->next_owner || (range->report.index_bytes() >= refused_bytes && !may_stay)) continue;
      const std::optional<MemberId> owner = model.choose_owner(*range, limits);
      if (!owner) {
        refused_bytes = std::min(refused_bytes, range->report.index_bytes());
        continue;
      }
      range->next_owner = owner;
      model.add_usage(*owner, get_range_usage(*range));
      selected.push_back(range);
      if (selected.size() == std::min(max_count, ranges.size())) return selected;
    }
  }
  return selected;
}

LoadModel::Limits OwnerSelection::compute_limits(const LoadModel& model) {
  const size_t available_count = model.get_threads().size();
  const auto [thread_count, absent_count] = count_threads(state_);
  LoadModel::Limits limits{.may_exceed_memory_limit = absent_count == 0};
  is_in_outage_ |= absent_count >= kMaxConcentrationFactor * available_count &&
                   state_.ranges.size() > kSafeRangesPerThread * available_count;
  if (available_count == 0) outage_end_time_.reset();
  if (available_count == 0 || !is_in_outage_) return limits;
  if (!outage_end_time_ || absent_count < min_absent_count_) {
    ZS_PROBE("controller.gateways_awaited");
    outage_end_time_ = outage_end_time_.value_or(state_.uptime);
    last_return_time_ = state_.uptime;
    min_absent_count_ = absent_count;
  }
  const Duration timeout = std::max(
      kMinReturnTimeout, kReturnTimeoutPerRange * std::ssize(state_.ranges) / static_cast<int64_t>(available_count));
  if (absent_count == 0 ||
      state_.uptime >= std::min(last_return_time_ + timeout, *outage_end_time_ + kMaxReturnDuration))
    return limits;
  limits.max_ranges_per_thread = (state_.ranges.size() + thread_count - 1) / thread_count;
  const BalancerConfig& config = state_.config.balancer;
  limits.max_thread_load = std::max(config.min_thread_load,
                                    config.overload_ratio * model.get_total_load() / static_cast<double>(thread_count));
  return limits;
}

}  // namespace zonestore
