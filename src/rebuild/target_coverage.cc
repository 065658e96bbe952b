#include "rebuild/target_coverage.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/node_id.h"

namespace zonestore {
namespace {

using NamesByDomain = std::map<std::string, std::vector<std::string>>;

std::string describe_domain(const std::string& domain, const std::vector<std::string>& names) {
  return fmt::format("{} in {}", fmt::join(names, ", "), domain);
}

bool has_unread_drive(const DriveSurvey& survey, const pb::ClusterStatus::Node& node,
                      const std::set<uint64_t>& read_drive_ids) {
  const auto description = survey.descriptions.find(node.node_id());
  if (description == survey.descriptions.end() || description->second.lacks_drives()) return true;
  const auto is_unread = [&](const auto& drive) { return !read_drive_ids.contains(drive.drive_id()); };
  if (description->second.has_complete_drive_list())
    return std::ranges::any_of(description->second.drives(), is_unread);
  return std::ranges::any_of(node.drives(), [&](const pb::ClusterStatus::Drive& drive) {
    return drive.state() != "removed" && is_unread(drive);
  });
}

bool has_identified_drive(const DriveSurvey& survey, uint32_t target_id) {
  const auto description = survey.descriptions.find(target_id);
  return description != survey.descriptions.end() && !description->second.drives().empty();
}

bool has_served(const DriveSurvey& survey, const pb::ClusterStatus::Node& node) {
  return survey.recorded_target_names.contains(node.name()) || has_identified_drive(survey, node.node_id());
}

// A target without data may be one of the missing ones, or a new one while those are in any domains.
void add_missing_targets(TargetCoverage& coverage, size_t missing_count, const NamesByDomain& targets_without_data,
                         bool is_provisional) {
  for (const auto& [domain, names] : targets_without_data) {
    for (size_t index = 0; index < names.size() && missing_count > 0; ++index, --missing_count) {
      if (is_provisional && index > 0) continue;
      coverage.incomplete_domains.push_back(
          describe_domain(domain, is_provisional ? names : std::vector{names[index]}));
    }
  }
  coverage.incomplete_domains.insert(coverage.incomplete_domains.end(), missing_count, "an unknown target");
}

}  // namespace

TargetCoverage compute_target_coverage(const DriveSurvey& survey, const TargetNames& listed_targets,
                                       size_t expected_target_count, const std::set<uint64_t>& read_drive_ids,
                                       const std::map<uint64_t, uint32_t>* required_drives) {
  std::set<uint32_t> incomplete_ids;
  if (required_drives != nullptr) {
    for (const auto& [drive_id, target_id] : *required_drives) {
      if (!read_drive_ids.contains(drive_id)) incomplete_ids.insert(target_id);
    }
  }
  for (const auto& [target_id, name] : listed_targets) {
    if (!has_identified_drive(survey, target_id)) incomplete_ids.insert(target_id);
  }
  TargetCoverage coverage{.targets = listed_targets};
  NamesByDomain incomplete_targets;
  NamesByDomain targets_without_data;
  for (const pb::ClusterStatus::Node& node : survey.status.nodes()) {
    if (node.role() != "target") continue;
    const bool lacks_required_drive = incomplete_ids.erase(node.node_id()) > 0;
    if (!lacks_required_drive && !has_served(survey, node)) {
      targets_without_data[node.failure_domain()].push_back(node.name());
      continue;
    }
    add_target_name(coverage.targets, node.name());
    if (lacks_required_drive || has_unread_drive(survey, node, read_drive_ids))
      incomplete_targets[node.failure_domain()].push_back(node.name());
  }

  coverage.unregistered_target_ids = std::move(incomplete_ids);
  for (const uint32_t target_id : coverage.unregistered_target_ids) {
    add_target_name(coverage.targets, make_unknown_node_name(target_id));
    coverage.incomplete_domains.push_back(coverage.targets.at(target_id));
  }
  // Without any list, a target whose disks are not mounted cannot be distinguished from a new one.
  if (listed_targets.empty() && survey.recorded_target_names.empty()) {
    const size_t registered_count = std::ranges::count(survey.status.nodes(), "target", &pb::ClusterStatus::Node::role);
    expected_target_count = std::max(expected_target_count, registered_count);
  }
  size_t missing_count = expected_target_count - std::min(coverage.targets.size(), expected_target_count);
  for (auto& [domain, names] : incomplete_targets) {
    if (const auto entry =
            required_drives == nullptr ? targets_without_data.extract(domain) : NamesByDomain::node_type()) {
      names.insert(names.end(), entry.mapped().begin(), entry.mapped().end());
      missing_count -= std::min(missing_count, entry.mapped().size());
    }
    coverage.incomplete_domains.push_back(describe_domain(domain, names));
  }
  add_missing_targets(coverage, missing_count, targets_without_data, /*is_provisional=*/required_drives == nullptr);
  return coverage;
}

}  // namespace zonestore
