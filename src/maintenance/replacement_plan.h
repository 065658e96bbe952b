#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <span>
#include <string_view>

#include "cluster/cluster_view.h"
#include "format/redundancy_scheme.h"

namespace zonestore {

struct ReplicaCondition {
  ReplicaState state = ReplicaState::kHealthy;
  bool is_defective = false;  // Missing, short or damaged in its target's last zone report.
  // Empty for a target that was missing at a rebuild of etcd and has not registered since. None if it was removed.
  std::optional<std::string_view> failure_domain;
  bool is_verified = true;  // See ZoneReconciler::is_verified().
  uint32_t member_index = 0;
};

using ReplicaIndexes = boost::container::small_vector<int, kReplicaCount>;

struct ReplacementPlan {
  bool is_urgent() const { return intact_count <= 1; }

  // The copies in the replicas that are readable and have no known defect, one replica per failure domain.
  int intact_count = 0;
  int verified_count = 0;  // The same, without unverified_indexes.
  bool lacks_copies = false;
  // The intact replicas that are not verified. They count against health, but are not replaced until they are
  // disproved.
  ReplicaIndexes unverified_indexes;
  bool is_readable = false;  // The readable replicas, defective or not, amount to a copy.
  bool is_draining = false;
  ReplicaIndexes replaced_indexes;  // Replicas that may be replaced now, the least useful first.
};

ReplacementPlan plan_replacements(std::span<const ReplicaCondition> conditions, const RedundancyScheme& scheme = {});

}  // namespace zonestore
