#pragma once

#include <boost/container/small_vector.hpp>
#include <span>

#include "cluster/cluster_view.h"
#include "format/record_limits.h"

namespace zonestore {

struct ReplicaCondition {
  ReplicaState state = ReplicaState::kHealthy;
  bool is_defective = false;  // Missing, short or damaged in its target's last zone report.
};

using ReplicaIndexes = boost::container::small_vector<int, kReplicaCount>;

struct ReplacementPlan {
  bool is_urgent() const { return intact_count <= 1; }

  int intact_count = 0;  // Replicas that are readable and have no known defect.
  bool is_readable = false;
  bool is_draining = false;
  ReplicaIndexes replaced_indexes;  // Replicas that may be replaced now, the least useful first.
};

ReplacementPlan plan_replacements(std::span<const ReplicaCondition> replicas);

}  // namespace zonestore
