#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "rebuild/drive_survey.h"

namespace zonestore {

// The targets and drives whose zones a rebuild could not read.
struct TargetCoverage {
  // A description of each failure domain with a missing target or drive. A target whose domain is unknown counts as
  // one.
  std::vector<std::string> incomplete_domains;
  // The targets that are known to have served, whether they were read or not.
  TargetNames targets;
  // Those of them that are not registered in etcd.
  std::set<uint32_t> unregistered_target_ids;
};

// `required_drives` maps the id of each drive that a segment table names to its target's id. While it is null, because
// the tables are not yet read, the result is provisional: targets without data are assumed to be the missing ones.
TargetCoverage compute_target_coverage(const DriveSurvey& survey, const TargetNames& listed_targets,
                                       size_t expected_target_count, const std::set<uint64_t>& read_drive_ids,
                                       const std::map<uint64_t, uint32_t>* required_drives);

}  // namespace zonestore
