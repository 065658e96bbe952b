#include "controller/fill_balance.h"

#include <algorithm>
#include <cmath>

#include "controller/target_map.h"
#include "format/record_limits.h"
#include "policy/fill_ceiling.h"

namespace zonestore {
namespace {

// A deviation begins above the first pair of bounds, which exceeds the variation that GC causes, and ends below the
// second.
constexpr double kStartFraction = 0.05;
constexpr double kStartZoneCount = 8;
constexpr double kEndFraction = 0.02;
constexpr double kEndZoneCount = 2;
// If clients write more than this fraction of the capacity per fill_balance_delay, placement evens the drives out.
constexpr double kSlowTurnoverFraction = 0.05;

struct DriveExcess {
  NodeEntry* node = nullptr;
  uint64_t drive_id = 0;
  double zone_count = 0;  // Negative if the drive is below its expected fill.
  bool is_outlier = false;
};

// Returns the fill of each failure domain in a balanced cluster. A domain holds at most one replica of each segment.
std::map<std::string, double> compute_expected_fills(const ClusterSummary& summary) {
  std::vector<std::pair<double, std::string>> domains;
  domains.reserve(summary.domain_capacity_bytes.size());
  for (const auto& [domain, capacity_bytes] : summary.domain_capacity_bytes)
    domains.emplace_back(capacity_bytes, domain);
  std::ranges::sort(domains, std::greater());
  auto remaining_capacity_bytes = static_cast<double>(summary.capacity_bytes);
  double remaining_used_bytes = remaining_capacity_bytes - static_cast<double>(summary.free_bytes);
  const double max_domain_bytes = remaining_used_bytes / summary.get_mean_width();
  std::map<std::string, double> fills;
  for (const auto& [capacity_bytes, domain] : domains) {
    if (capacity_bytes == 0) break;
    fills[domain] = std::min(remaining_used_bytes / remaining_capacity_bytes, max_domain_bytes / capacity_bytes);
    remaining_used_bytes -= fills[domain] * capacity_bytes;
    remaining_capacity_bytes -= capacity_bytes;
  }
  return fills;
}

bool has_slow_turnover(const ClusterState& state, const ClusterSummary& summary, const DeviationStart& start) {
  const double delay_count = to_seconds(state.uptime - start.uptime) / to_seconds(state.config.fill_balance_delay);
  return delay_count >= 1 && static_cast<double>((state.written_bytes - start.written_bytes) * kReplicaCount) <
                                 delay_count * kSlowTurnoverFraction * static_cast<double>(summary.capacity_bytes);
}

// Also updates NodeEntry::deviation_starts.
std::vector<DriveExcess> measure_drives(ClusterState& state, const ClusterSummary& summary, bool is_urgent) {
  std::map<std::string, double> expected_fills = compute_expected_fills(summary);
  std::vector<DriveExcess> drives;
  for (auto& [node_id, node] : state.nodes) {
    const auto starts = std::exchange(node.deviation_starts, {});
    if (!node.is_target() || get_target_state(state, node_id) != pb::TARGET_STATE_UP) continue;
    for (const pb::DriveReport& drive : node.drives) {
      if (!node.is_drive_writable(drive)) continue;
      const double total_count = drive.total_zone_count();
      const double excess = (total_count * (1 - expected_fills[node.failure_domain])) - drive.free_zone_count();
      const DeviationStart* start = find_value(starts, drive.drive_id());
      const double tolerance = start == nullptr ? std::max(kStartZoneCount, kStartFraction * total_count)
                                                : std::max(kEndZoneCount, kEndFraction * total_count);
      bool is_outlier = false;
      if (std::abs(excess) > tolerance) {
        DeviationStart& stored = node.deviation_starts[drive.drive_id()];
        stored = start == nullptr ? DeviationStart{state.uptime, state.written_bytes} : *start;
        is_outlier = is_urgent || has_slow_turnover(state, summary, stored);
      }
      drives.push_back({&node, drive.drive_id(), excess, is_outlier});
    }
  }
  return drives;
}

}  // namespace

void plan_fill_balance(ClusterState& state, const ClusterSummary& summary, const pb::ClusterSpace& space) {
  for (auto& [node_id, node] : state.nodes) {
    node.donor_drive_ids.clear();
    node.missing_zone_count = 0;
  }
  const bool is_urgent = are_moves_urgent(space);
  const std::vector<DriveExcess> drives = measure_drives(state, summary, is_urgent);
  if (summary.has_down_target || summary.has_unknown_target ||
      (!is_urgent && summary.under_replicated_segments + summary.draining_segments > 0)) {
    return;
  }
  const bool has_full_outlier =
      std::ranges::any_of(drives, [](const auto& drive) { return drive.is_outlier && drive.zone_count > 0; });
  const bool has_empty_outlier =
      std::ranges::any_of(drives, [](const auto& drive) { return drive.is_outlier && drive.zone_count < 0; });
  for (const DriveExcess& drive : drives) {
    if (drive.zone_count > 0 && (drive.is_outlier || has_empty_outlier)) {
      drive.node->donor_drive_ids.push_back(drive.drive_id);
    } else if (drive.zone_count < 0 && (drive.is_outlier || has_full_outlier)) {
      drive.node->missing_zone_count += static_cast<uint32_t>(std::ceil(-drive.zone_count));
    }
  }
}

}  // namespace zonestore
