#include "maintenance/replacement_plan.h"

#include <gmock/gmock.h>

namespace zonestore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ReplicaCondition kIntact{};
constexpr ReplicaCondition kDefective{.is_defective = true};
constexpr ReplicaCondition kUnreachable{.state = ReplicaState::kUnreachable};
constexpr ReplicaCondition kDraining{.state = ReplicaState::kDraining};
constexpr ReplicaCondition kLost{.state = ReplicaState::kLost};

TEST(ReplacementPlanTest, RestartGetsGracePeriodUnlessOneCopyIsLeft) {
  EXPECT_THAT(plan_replacements(std::array{kIntact, kUnreachable, kIntact}).replaced_indexes, IsEmpty());
  const ReplacementPlan plan = plan_replacements(std::array{kUnreachable, kIntact, kLost});
  EXPECT_TRUE(plan.is_urgent());
  EXPECT_THAT(plan.replaced_indexes, ElementsAre(2, 0));
}

TEST(ReplacementPlanTest, DrainingReplicaCountsAsIntactAndIsReplacedLast) {
  const ReplacementPlan plan = plan_replacements(std::array{kDefective, kDraining, kIntact});
  EXPECT_FALSE(plan.is_urgent());
  EXPECT_THAT(plan.replaced_indexes, ElementsAre(0, 1));
}

TEST(ReplacementPlanTest, KeepsReadableReplicasWhileAFailureDomainIsUnknown) {
  ReplicaCondition unknown{.state = ReplicaState::kUnreachable, .failure_domain = ""};
  EXPECT_THAT(plan_replacements(std::array{unknown, kDraining, kIntact}).replaced_indexes, IsEmpty());
  unknown.state = ReplicaState::kLost;
  EXPECT_THAT(plan_replacements(std::array{kDraining, unknown, kIntact}).replaced_indexes, ElementsAre(1));
  const ReplicaCondition deferred{.is_defective = true, .failure_domain = ""};
  EXPECT_THAT(plan_replacements(std::array{kDraining, deferred, kIntact}).replaced_indexes, ElementsAre(1));
}

TEST(ReplacementPlanTest, ReplacesTheSecondReplicaInAFailureDomain) {
  const ReplicaCondition first{.failure_domain = "rack1"};
  const ReplacementPlan plan = plan_replacements(std::array{first, ReplicaCondition{.failure_domain = "rack2"}, first});
  EXPECT_EQ(plan.intact_count, 2);
  EXPECT_THAT(plan.replaced_indexes, ElementsAre(2));
}

TEST(ReplacementPlanTest, NeedsReadableReplica) {
  EXPECT_THAT(plan_replacements(std::array{kUnreachable, kLost, kLost}).replaced_indexes, IsEmpty());
  EXPECT_THAT(plan_replacements(std::array{kDefective, kDefective, kDefective}).replaced_indexes, ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace zonestore
