#include "rebuild/cluster_selection.h"

#include <absl/algorithm/container.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace zonestore {
namespace {

using DrivesById = std::map<uint64_t, std::vector<SurveyedDrive>>;

uint64_t find_lowest_epoch(const std::vector<SurveyedDrive>& drives) {
  uint64_t lowest_epoch = UINT64_MAX;
  for (const SurveyedDrive& entry : drives) lowest_epoch = std::min(lowest_epoch, entry.drive->lowest_epoch());
  return lowest_epoch;
}

// Segment ids start at a random number, so separate clusters share none.
bool are_connected_by_segments(const DrivesById& clusters) {
  std::map<SegmentId, uint64_t> first_cluster_ids;
  std::set<std::pair<uint64_t, uint64_t>> edges;
  for (const auto& [cluster_id, drives] : clusters) {
    for (const SurveyedDrive& entry : drives) {
      for (const SegmentId segment_id : entry.drive->segment_ids())
        edges.emplace(first_cluster_ids.try_emplace(segment_id, cluster_id).first->second, cluster_id);
    }
  }
  std::set<uint64_t> reached_ids{clusters.begin()->first};
  for (size_t pass = 1; pass < clusters.size(); ++pass) {
    for (const auto& [first, second] : edges) {
      if (reached_ids.contains(first) || reached_ids.contains(second)) reached_ids.insert({first, second});
    }
  }
  return reached_ids.size() == clusters.size();
}

// The drives that have served after one rebuild, or those that have not.
struct DriveGroup {
  std::vector<SurveyedDrive> drives;
  std::set<uint64_t> rebuild_ids;
  uint64_t highest_epoch = 0;

  void add_drive(const SurveyedDrive& entry, const ZoneInventory& inventory) {
    drives.push_back(entry);
    rebuild_ids.insert(entry.drive->rebuild_ids().begin(), entry.drive->rebuild_ids().end());
    const auto epoch = inventory.highest_written_epochs.find(entry.drive->drive_id());
    if (epoch != inventory.highest_written_epochs.end()) highest_epoch = std::max(highest_epoch, epoch->second);
  }
};

// Epochs from the same number of rebuilds differ by much less than kEpochMargin. If the others have had a rebuild of
// their own, then both groups may have used the same epochs.
bool may_take_precedence(const DriveGroup& rebuilt, const DriveGroup& others) {
  constexpr uint64_t kTolerance = kEpochMargin / 2;
  if (std::ranges::includes(rebuilt.rebuild_ids, others.rebuild_ids))
    return rebuilt.highest_epoch > others.highest_epoch + kTolerance;
  return rebuilt.highest_epoch > kTolerance && rebuilt.highest_epoch + kTolerance > others.highest_epoch;
}

}  // namespace

Result<uint64_t> find_cluster_id(const DriveSurvey& survey) {
  DrivesById clusters;
  for (const SurveyedDrive& entry : list_surveyed_drives(survey)) clusters[entry.drive->cluster_id()].push_back(entry);
  if (clusters.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no running target has a drive with data. Mount the disks, and start the targets with their "
                      "previous names");
  }
  // A drive that an earlier version formatted in a halt has a temporary id, and no data until that halt ends.
  const auto has_no_segment = [](const DrivesById::value_type& cluster) {
    return find_lowest_epoch(cluster.second) == UINT64_MAX;
  };
  if (!std::ranges::all_of(clusters, has_no_segment)) std::erase_if(clusters, has_no_segment);
  if (clusters.size() == 1 || are_connected_by_segments(clusters)) {
    const auto rank_cluster = [](const DrivesById::value_type& cluster) {
      return std::pair(find_lowest_epoch(cluster.second), ~cluster.second.size());
    };
    return std::ranges::min_element(clusters, {}, rank_cluster)->first;
  }
  std::vector<std::string> descriptions;
  for (const auto& [cluster_id, drives] : clusters)
    descriptions.push_back(fmt::format("cluster_id={:016x} has {}", cluster_id, format_drives(drives)));
  return make_error(ErrorCode::kInvalidArgument,
                    "the drives belong to several clusters, so nothing was changed: {}. Stop the targets with another "
                    "cluster's drives, or restart them without those, and repeat this command",
                    fmt::join(descriptions, "; "));
}

Result<void> check_rehearsed_drives(const DriveSurvey& survey) {
  std::set<std::string> target_names;
  std::set<std::string> rehearsals;
  for (const pb::ClusterStatus::Node& node : survey.status.nodes()) {
    const auto description = survey.descriptions.find(node.node_id());
    if (description == survey.descriptions.end()) continue;
    for (const std::string& rehearsal : description->second.refused_rehearsals()) {
      target_names.insert(node.name());
      rehearsals.insert(rehearsal);
    }
  }
  if (target_names.empty()) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "drives of {} are copies that have served in rehearsal={}; the targets' logs name them. Restart those "
      "targets with the originals, or without those drives, and repeat this command",
      fmt::join(target_names, ", "), fmt::join(rehearsals, ","));
}

// A drive stores the id of a rebuild before it accepts a record. The number of drives with that id proves nothing,
// because a rehearsal leaves it on a copy of each.
Result<void> check_rebuild_ids(const DriveSurvey& survey, const ZoneInventory& inventory) {
  const std::vector<SurveyedDrive> drives = list_surveyed_drives(survey);
  std::set<uint64_t> last_ids;
  for (const SurveyedDrive& entry : drives) last_ids.insert(entry.get_last_rebuild_id());
  last_ids.erase(0);
  for (const uint64_t rebuild_id : last_ids) {
    DriveGroup rebuilt;
    DriveGroup others;
    for (const SurveyedDrive& entry : drives)
      (absl::c_linear_search(entry.drive->rebuild_ids(), rebuild_id) ? rebuilt : others).add_drive(entry, inventory);
    if (others.drives.empty() || !may_take_precedence(rebuilt, others)) continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "the drives have different histories: {} served after rebuild_id={:016x}, and {} did not. If the first are "
        "copies that were rebuilt elsewhere, as in a rehearsal, stop all nodes, attach the originals, start with an "
        "empty etcd, and repeat this command. Pass --accept-old-drives only if this cluster itself had that rebuild",
        format_drives(rebuilt.drives), rebuild_id, format_drives(others.drives));
  }
  return {};
}

Result<void> check_target_lists(const DriveSurvey& survey) {
  const auto newest_lists = find_newest_lists(survey);
  std::vector<SurveyedDrive> drives = list_surveyed_drives(survey);
  std::set<uint32_t> current_target_ids;
  for (const SurveyedDrive& entry : drives) {
    const pb::TargetList& list = entry.drive->target_list();
    const pb::TargetList& newest = *newest_lists.at(entry.get_last_rebuild_id());
    if (list.version() == newest.version() || !find_omitted_targets(list, newest).empty())
      current_target_ids.insert(entry.node->node_id());
  }
  // Neither a removed target nor a version before 0.3.0 receives the list.
  std::erase_if(drives, [&](const SurveyedDrive& entry) {
    const uint32_t target_id = entry.node->node_id();
    return current_target_ids.contains(target_id) || !survey.listed_targets.contains(target_id) ||
           entry.drive->target_list().version() == 0;
  });
  std::set<std::string> domains;
  for (const SurveyedDrive& entry : drives) domains.insert(entry.node->failure_domain());
  if (domains.size() < kReplicaCount) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "drives in {} failure domains predate the addition or removal of a target: {}. If they are copies, stop all "
      "nodes, attach the originals, start with an empty etcd, and repeat this command. Pass --accept-old-drives only "
      "if they are the originals, and their targets were down",
      domains.size(), format_drives(drives));
}

}  // namespace zonestore
