#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/node_environment.h"
#include "cluster/target_list.h"
#include "protocol/controller.pb.h"
#include "protocol/drive_description.pb.h"

namespace zonestore {

// What etcd, the controller and the targets know about the drives, before any zone is read.
struct DriveSurvey {
  pb::ClusterStatus status;
  std::map<uint32_t, pb::DescribeDrivesResponse> descriptions;  // Of the running targets, by target id.
  std::set<std::string> recorded_target_names;                  // Those that have served with this etcd.
  TargetNames listed_targets;                                   // Those that the drives expect.
};

// Errors: kUnavailable, unless every running target has mounted its drives for `cluster_id` (0 if etcd has none), and
// the status shows that.
Task<Result<DriveSurvey>> survey_drives(NodeEnvironment environment, uint64_t cluster_id);

std::set<uint64_t> list_identified_drive_ids(const DriveSurvey& survey);

// It points into a DriveSurvey.
struct SurveyedDrive {
  uint64_t get_last_rebuild_id() const { return drive->rebuild_ids().empty() ? 0 : *drive->rebuild_ids().rbegin(); }

  const pb::ClusterStatus::Node* node = nullptr;
  const pb::DescribeDrivesResponse::Drive* drive = nullptr;
};

std::vector<SurveyedDrive> list_surveyed_drives(const DriveSurvey& survey);

// The list of a rehearsal has a higher version than the later ones of the original cluster, so there is a newest one
// for each last rebuild id. The result points into `survey`.
std::map<uint64_t, const pb::TargetList*> find_newest_lists(const DriveSurvey& survey);

// Returns the targets that the drives expect. `has_single_history` means that no drive is from a rehearsal, so that a
// removal after a rebuild also applies to the lists from before it.
TargetNames merge_target_lists(const DriveSurvey& survey, bool has_single_history);

// For an error message: the count, and the first names.
std::string format_drives(std::span<const SurveyedDrive> drives);

}  // namespace zonestore
