#include "rebuild/drive_survey.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/admin_client.h"
#include "cluster/coordinator_keys.h"
#include "cluster/node_id.h"
#include "protocol/target_methods.h"
#include "rebuild/target_access.h"
#include "rebuild/zone_inventory.h"

namespace zonestore {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr size_t kMaxNamedDriveCount = 12;

bool is_mounted(const pb::ClusterStatus::Node& node, const pb::DescribeDrivesResponse& description,
                uint64_t cluster_id) {
  const auto is_reported = [&](const pb::DescribeDrivesResponse::Drive& identified) {
    return std::ranges::any_of(node.drives(), [&](const pb::ClusterStatus::Drive& drive) {
      return drive.drive_id() == identified.drive_id() && (cluster_id == 0 || drive.state() != "waiting");
    });
  };
  return description.cluster_id() == cluster_id && std::ranges::all_of(description.drives(), is_reported);
}

// A target that has mounted drives has had no replica unless etcd also lists it, or has no list.
Task<Result<std::set<std::string>>> read_recorded_target_names(Coordinator& coordinator) {
  ZS_CO_ASSIGN(const auto records, co_await coordinator.read_prefix(kDriveGenerationsKeyPrefix));
  ZS_CO_ASSIGN(const StoredTargetList stored, co_await read_target_list(coordinator));
  const pb::TargetList& list = stored.record.list();
  std::set<std::string> names;
  for (const CoordinatorEntry& record : records) {
    const std::string name = record.key.substr(std::string_view(kDriveGenerationsKeyPrefix).size());
    if (list.version() == 0 || has_target(list, compute_node_id(name))) names.insert(name);
  }
  co_return names;
}

}  // namespace

Task<Result<DriveSurvey>> survey_drives(NodeEnvironment environment, uint64_t cluster_id) {
  DriveSurvey survey;
  AdminClient admin(environment);
  ZS_CO_ASSIGN(survey.status, co_await admin.get_status());
  const auto describe_target = [&](size_t index) -> Task<Result<void>> {
    const pb::ClusterStatus::Node& node = survey.status.nodes(static_cast<int>(index));
    if (!is_running_target(node)) co_return {};
    auto reply = co_await call_rpc(environment.transport, node.address(), kDescribeDrives, {}, kRequestTimeout);
    if (!reply || !is_mounted(node, reply->message, cluster_id)) {
      co_return make_error(ErrorCode::kUnavailable, "target={} has not yet mounted its drives{}", node.name(),
                           reply ? "" : ": " + reply.error().message);
    }
    survey.descriptions[node.node_id()] = std::move(reply->message);
    co_return {};
  };
  ZS_CO_TRY(co_await run_concurrently(survey.status.nodes_size(), describe_target));
  ZS_CO_ASSIGN(survey.recorded_target_names, co_await read_recorded_target_names(environment.coordinator));
  survey.listed_targets = merge_target_lists(survey, /*has_single_history=*/false);
  co_return survey;
}

std::set<uint64_t> list_identified_drive_ids(const DriveSurvey& survey) {
  std::set<uint64_t> drive_ids;
  for (const auto& [target_id, description] : survey.descriptions) {
    for (const pb::DescribeDrivesResponse::Drive& drive : description.drives()) drive_ids.insert(drive.drive_id());
  }
  return drive_ids;
}

std::vector<SurveyedDrive> list_surveyed_drives(const DriveSurvey& survey) {
  std::vector<SurveyedDrive> drives;
  for (const pb::ClusterStatus::Node& node : survey.status.nodes()) {
    const auto description = survey.descriptions.find(node.node_id());
    if (description == survey.descriptions.end()) continue;
    for (const pb::DescribeDrivesResponse::Drive& drive : description->second.drives())
      drives.push_back({&node, &drive});
  }
  return drives;
}

std::map<uint64_t, const pb::TargetList*> find_newest_lists(const DriveSurvey& survey) {
  std::map<uint64_t, const pb::TargetList*> lists;
  for (const SurveyedDrive& entry : list_surveyed_drives(survey)) {
    const pb::TargetList& list = entry.drive->target_list();
    const pb::TargetList*& newest = lists[entry.get_last_rebuild_id()];
    if (newest == nullptr || list.version() > newest->version()) newest = &list;
  }
  return lists;
}

TargetNames merge_target_lists(const DriveSurvey& survey, bool has_single_history) {
  const auto newest_lists = find_newest_lists(survey);
  std::map<uint64_t, TargetNames> names_by_rebuild_id;
  for (const auto& [rebuild_id, list] : newest_lists) add_listed_targets(names_by_rebuild_id[rebuild_id], *list);
  std::set<std::pair<uint64_t, uint64_t>> successions;  // A rebuild id, and a later one of the same drive.
  for (const SurveyedDrive& entry : list_surveyed_drives(survey)) {
    const uint64_t rebuild_id = entry.get_last_rebuild_id();
    for (const auto& [target_id, name] : find_omitted_targets(entry.drive->target_list(), *newest_lists.at(rebuild_id)))
      add_target_name(names_by_rebuild_id[rebuild_id], name);
    successions.emplace(0, rebuild_id);
    for (const uint64_t earlier_id : entry.drive->rebuild_ids()) successions.emplace(earlier_id, rebuild_id);
  }
  for (const auto& [earlier_id, later_id] : successions) {
    if (!has_single_history || earlier_id == later_id) continue;
    for (const auto& removal : newest_lists.at(later_id)->removals())
      names_by_rebuild_id[earlier_id].erase(removal.target_id());
  }
  TargetNames merged_names;
  for (const auto& [rebuild_id, names] : names_by_rebuild_id) {
    for (const auto& [target_id, name] : names) add_target_name(merged_names, name);
  }
  return merged_names;
}

std::string format_drives(std::span<const SurveyedDrive> drives) {
  std::vector<std::string> names;
  for (const auto& [node, drive] : drives.first(std::min(drives.size(), kMaxNamedDriveCount)))
    names.push_back(fmt::format("{} of {}", drive->name(), node->name()));
  if (names.size() < drives.size()) names.emplace_back("...");
  return fmt::format("drive_count={} ({})", drives.size(), fmt::join(names, ", "));
}

}  // namespace zonestore
