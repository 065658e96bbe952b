#pragma once

#include "rebuild/drive_survey.h"
#include "rebuild/zone_inventory.h"

// Whether the drives that a rebuild would read have one history.
namespace zonestore {

// What a rebuild adds to the highest epoch. Epochs also advance without leaving a zone, and a missing target may hold
// higher ones.
inline constexpr uint64_t kEpochMargin = uint64_t{1} << 20;

// Cluster ids whose drives have replicas of the same segment name one cluster: all but the oldest are temporary ids of
// version 0.2.0 or 0.1.0.
//
// Errors: kInvalidArgument unless the drives name exactly one cluster.
Result<uint64_t> find_cluster_id(const DriveSurvey& survey);

// Errors: kInvalidArgument if a target has refused a drive because it has served in a declared rehearsal.
Result<void> check_rehearsed_drives(const DriveSurvey& survey);

// Errors: kInvalidArgument if records would take precedence that were written after a rebuild that any drive
// lacks. An undeclared rehearsal on copies of the drives is such a rebuild.
Result<void> check_rebuild_ids(const DriveSurvey& survey, const ZoneInventory& inventory);

// Errors: kInvalidArgument if targets in three failure domains have missed a change of the pb::TargetList, as copies of
// their drives from before that change have.
Result<void> check_target_lists(const DriveSurvey& survey);

}  // namespace zonestore
