#include "maintenance/replacement_plan.h"

#include <boost/range/algorithm_ext/erase.hpp>

namespace zonestore {

ReplacementPlan plan_replacements(std::span<const ReplicaCondition> conditions, const RedundancyScheme& scheme) {
  boost::container::small_vector<ReplicaCondition, kMaxMemberCount> replicas(conditions.begin(), conditions.end());
  const auto append_matches = [&](ReplicaIndexes& indexes, auto matches) {
    for (int index = 0; index < std::ssize(replicas); ++index) {
      if (matches(replicas[index])) indexes.push_back(index);
    }
  };
  const auto count_copies = [&](auto matches) {
    RedundancyScheme::CopyCounter counter(scheme);
    for (const ReplicaCondition& replica : replicas) {
      if (matches(replica)) counter.add_replica(replica.member_index);
    }
    return counter.get_copy_count();
  };
  const auto is_readable = [](ReplicaCondition replica) { return zonestore::is_readable(replica.state); };
  const auto is_intact = [&](ReplicaCondition replica) { return is_readable(replica) && !replica.is_defective; };
  const auto is_defective = [&](ReplicaCondition replica) { return is_readable(replica) && replica.is_defective; };

  // A target whose failure domain was unknown during a repair may have returned in that of the new replica.
  for (auto replica = replicas.begin(); replica != replicas.end(); ++replica) {
    replica->is_defective |= std::any_of(replicas.begin(), replica, [&](ReplicaCondition earlier) {
      return is_intact(earlier) && earlier.failure_domain && earlier.failure_domain == replica->failure_domain;
    });
  }

  ReplacementPlan plan;
  plan.intact_count = count_copies(is_intact);
  plan.verified_count =
      count_copies([&](ReplicaCondition replica) { return is_intact(replica) && replica.is_verified; });
  plan.lacks_copies = plan.intact_count < scheme.get_full_copy_count();
  append_matches(plan.unverified_indexes,
                 [&](ReplicaCondition replica) { return is_intact(replica) && !replica.is_verified; });
  plan.is_readable = count_copies(is_readable) > 0;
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
  const auto has_unknown_domain = [](ReplicaCondition replica) { return replica.failure_domain == std::string_view(); };
  // Moving a readable replica into the unknown failure domain of another would leave fewer domains than before.
  if (plan.intact_count > 0 && std::ranges::any_of(replicas, has_unknown_domain)) {
    boost::remove_erase_if(plan.replaced_indexes, [&](int index) {
      return is_readable(replicas[index]) && !has_unknown_domain(replicas[index]);
    });
  }
  return plan;
}

}  // namespace zonestore
