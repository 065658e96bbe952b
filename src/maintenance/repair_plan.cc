#include "maintenance/repair_plan.h"

namespace zonestore {

RepairPlan plan_repair(std::span<const ReplicaCondition> replicas) {
  const auto append_matches = [&](ReplicaIndexes& indexes, auto matches) {
    for (int index = 0; index < std::ssize(replicas); ++index) {
      if (matches(replicas[index])) indexes.push_back(index);
    }
  };
  const auto is_readable = [](ReplicaCondition replica) {
    return replica.state == ReplicaState::kHealthy || replica.state == ReplicaState::kDraining;
  };
  const auto is_intact = [&](ReplicaCondition replica) { return is_readable(replica) && !replica.is_defective; };
  const auto is_defective = [&](ReplicaCondition replica) { return is_readable(replica) && replica.is_defective; };

  RepairPlan plan;
  append_matches(plan.source_indexes, is_intact);
  plan.intact_count = static_cast<int>(plan.source_indexes.size());
  append_matches(plan.source_indexes, is_defective);
  for (const ReplicaCondition replica : replicas) plan.is_draining |= replica.state == ReplicaState::kDraining;

  // A copy of defective replicas may be incomplete, so it never replaces a replica that it could not read.
  if (plan.intact_count > 0) {
    append_matches(plan.replaced_indexes,
                   [](ReplicaCondition replica) { return replica.state == ReplicaState::kLost; });
  }
  if (plan.intact_count > 0 || plan.source_indexes.size() == replicas.size()) {
    append_matches(plan.replaced_indexes, is_defective);
  }
  // The last copy does not wait for the restart grace period.
  if (plan.intact_count == 1) {
    append_matches(plan.replaced_indexes,
                   [](ReplicaCondition replica) { return replica.state == ReplicaState::kUnreachable; });
  }
  append_matches(plan.replaced_indexes, [&](ReplicaCondition replica) {
    return replica.state == ReplicaState::kDraining && is_intact(replica);
  });
  return plan;
}

}  // namespace zonestore
