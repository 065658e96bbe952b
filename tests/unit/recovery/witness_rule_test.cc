#include "recovery/witness_rule.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace zonestore {
namespace {

enum ReplicaOutcome : uint8_t { kRunning, kRestarted, kTorn, kDamaged, kSilent, kFailed, kGone };
using enum WitnessStrength;

// Checks every order of `outcomes`.
void expect_strength(std::array<ReplicaOutcome, kReplicaCount> outcomes, WitnessStrength expected,
                     bool is_closed = false) {
  std::ranges::sort(outcomes);
  do {
    SealedSegment segment;
    if (is_closed) segment.listing.set_last_lsn(1);
    for (int index = 0; index < kReplicaCount; ++index) {
      if (outcomes[index] == kFailed) segment.absences[index] = Absence::kFailed;
      if (outcomes[index] == kGone) segment.absences[index] = Absence::kGone;
      if (outcomes[index] >= kSilent) continue;
      pb::ReadSummaryResponse& summary = segment.summaries[index].emplace();
      summary.set_restarted(outcomes[index] == kRestarted || outcomes[index] == kTorn);
      summary.set_torn_tail(outcomes[index] == kTorn);
      summary.set_damaged(outcomes[index] == kDamaged);
    }
    EXPECT_EQ(get_witness_strength(segment), expected) << testing::PrintToString(outcomes);
  } while (std::ranges::next_permutation(outcomes).found);
}

TEST(WitnessRuleTest, OneRunningReplicaSufficesUnlessItIsDamaged) {
  expect_strength({kRunning, kSilent, kSilent}, kSufficient);
  expect_strength({kDamaged, kSilent, kSilent}, kInsufficient);
}

TEST(WitnessRuleTest, RestartedReplicasDoNotSufficeWhileAnotherIsSilent) {
  for (const ReplicaOutcome second : {kRestarted, kTorn, kDamaged, kSilent, kFailed, kGone}) {
    expect_strength({kRestarted, second, kSilent}, kInsufficient);
    expect_strength({kTorn, second, kSilent}, kInsufficient);
  }
}

TEST(WitnessRuleTest, FailureExcusesOnlyTheThirdReplica) {
  expect_strength({kRestarted, kRestarted, kFailed}, kSufficient);
  expect_strength({kTorn, kTorn, kFailed}, kSufficient);
  for (const ReplicaOutcome second : {kDamaged, kFailed, kGone})
    expect_strength({kRestarted, second, kFailed}, kInsufficient);
}

TEST(WitnessRuleTest, GoneReplicasAreNotAwaitedIfAnotherIsUndamaged) {
  expect_strength({kRestarted, kGone, kGone}, kComplete);
  expect_strength({kTorn, kDamaged, kGone}, kComplete);
  expect_strength({kDamaged, kDamaged, kGone}, kInsufficient);
  expect_strength({kGone, kGone, kGone}, kInsufficient);
}

TEST(WitnessRuleTest, ClosedSegmentNeedsNoSummary) {
  expect_strength({kSilent, kSilent, kSilent}, kSufficient, /*is_closed=*/true);
}

}  // namespace
}  // namespace zonestore
