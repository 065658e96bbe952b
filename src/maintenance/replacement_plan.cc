#include "maintenance/replacement_plan.h"

namespace zonestore {

ReplacementPlan plan_replacements(std::span<const ReplicaCondition> replicas) {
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

  ReplacementPlan plan;
  plan.intact_count = static_cast<int>(std::ranges::count_if(replicas, is_intact));
  plan.is_readable = std::ranges::any_of(replicas, is_readable);
  plan.is_draining = std::ranges::count(replicas, ReplicaState::kDraining, &ReplicaCondition::state) > 0;
  if (!plan.is_readable) return plan;

  append_matches(plan.replaced_indexes, [](ReplicaCondition replica) { return replica.state == ReplicaState::kLost; });
  append_matches(plan.replaced_indexes, is_defective);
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
