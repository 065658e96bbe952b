#include "rebuild/target_coverage.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/node_id.h"
#include "rebuild/target_access.h"

namespace zonestore {

TargetCoverage compute_target_coverage(const pb::ClusterStatus& status, size_t expected_target_count,
                                       const std::set<uint64_t>& read_drive_ids,
                                       const std::map<uint64_t, uint32_t>& required_drives) {
  std::set<uint32_t> incomplete_ids;
  for (const auto& [drive_id, target_id] : required_drives) {
    if (!read_drive_ids.contains(drive_id)) incomplete_ids.insert(target_id);
  }
  const auto is_unread = [&](const pb::ClusterStatus::Drive& drive) {
    return drive.state() != "removed" && !read_drive_ids.contains(drive.drive_id());
  };
  std::map<std::string, std::vector<std::string>> names_by_domain;
  size_t target_count = 0;
  for (const pb::ClusterStatus::Node& node : status.nodes()) {
    if (node.role() != "target") continue;
    ++target_count;
    if (incomplete_ids.erase(node.node_id()) > 0 || !is_running_target(node) ||
        std::ranges::any_of(node.drives(), is_unread)) {
      names_by_domain[node.failure_domain()].push_back(node.name());
    }
  }

  TargetCoverage coverage{.unregistered_target_ids = std::move(incomplete_ids)};
  for (const auto& [domain, names] : names_by_domain) {
    coverage.incomplete_domains.push_back(fmt::format("{} in {}", fmt::join(names, ", "), domain));
  }
  for (const uint32_t target_id : coverage.unregistered_target_ids) {
    coverage.incomplete_domains.push_back(make_unknown_node_name(target_id));
    ++target_count;
  }
  for (; target_count < expected_target_count; ++target_count)
    coverage.incomplete_domains.emplace_back("an unknown target");
  return coverage;
}

}  // namespace zonestore
