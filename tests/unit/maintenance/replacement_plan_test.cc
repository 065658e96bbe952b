#include "maintenance/replacement_plan.h"

#include <gmock/gmock.h>

#include "support/coded_segment.h"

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

// A 4+3 segment. Each member is intact, and at the position of its member index.
class CodedReplacementPlanTest : public testing::Test {
 protected:
  CodedReplacementPlanTest() {
    for (uint32_t index = 0; index < members.size(); ++index) members.at(index).member_index = index;
  }

  void set_state(std::initializer_list<int> indexes, ReplicaState state) {
    for (const int index : indexes) members.at(index).state = state;
  }
  ReplacementPlan make_plan() const { return plan_replacements(members, RedundancyScheme(segment)); }

  pb::Segment segment = make_coded_segment(4, 3, 10);
  std::array<ReplicaCondition, 7> members;
};

TEST_F(CodedReplacementPlanTest, LacksCopiesAlthoughThreeRemain) {
  EXPECT_FALSE(make_plan().lacks_copies);
  set_state({6}, ReplicaState::kLost);
  EXPECT_EQ(make_plan().intact_count, 3);
  EXPECT_TRUE(make_plan().lacks_copies);
  EXPECT_THAT(make_plan().replaced_indexes, ElementsAre(6));
}

TEST_F(CodedReplacementPlanTest, SkipsTheGracePeriodIfEveryRemainingMemberIsNeeded) {
  set_state({0, 5}, ReplicaState::kUnreachable);
  EXPECT_FALSE(make_plan().is_urgent());
  EXPECT_THAT(make_plan().replaced_indexes, IsEmpty());
  set_state({6}, ReplicaState::kLost);
  EXPECT_TRUE(make_plan().is_urgent());
  EXPECT_THAT(make_plan().replaced_indexes, ElementsAre(6, 0, 5));
}

TEST_F(CodedReplacementPlanTest, IsUnreadableWithFewerMembersThanDataCount) {
  set_state({0, 1, 2, 3}, ReplicaState::kLost);
  EXPECT_FALSE(make_plan().is_readable);
  EXPECT_EQ(make_plan().intact_count, 0);
}

// The controller erases a stale drive only if no segment has a verified_count of exactly 0.
TEST_F(CodedReplacementPlanTest, HasNoVerifiedCopyHoweverManyMembersAreUnverified) {
  for (int index = 0; index < 7; ++index) {
    members.at(index).is_verified = false;
    EXPECT_EQ(make_plan().verified_count, std::max(0, 3 - index));
  }
}

TEST_F(CodedReplacementPlanTest, TwoMembersInOneFailureDomainCountOnce) {
  members[1].failure_domain = members[6].failure_domain = "rack1";
  EXPECT_EQ(make_plan().intact_count, 3);
  EXPECT_THAT(make_plan().replaced_indexes, ElementsAre(6));
}

}  // namespace
}  // namespace zonestore
