#include "quota/allowance.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

using enum Allowance::Decision;

constexpr uint64_t kMaxBytes = 1000;
constexpr uint64_t kAllowanceBytes = 100;
constexpr TimePoint kStart{1h};

class AllowanceTest : public testing::Test {
 protected:
  void set_total(uint64_t bytes, bool is_complete) {
    pb::QuotaUpdate::Rule rule;
    rule.set_max_bytes(kMaxBytes);
    rule.mutable_total()->set_bytes(bytes);
    rule.mutable_total()->set_is_complete(is_complete);
    allowance.update_rule(rule);
  }

  void report_bytes(uint64_t used_bytes, uint64_t other_bytes) {
    allowance.start_report(used_bytes, kStart);
    allowance.acknowledge_report(other_bytes);
  }

  Allowance allowance{kMaxBytes, kAllowanceBytes, kStart};
};

TEST_F(AllowanceTest, AdmitsExactlyTheRoomThatOtherRangesLeave) {
  report_bytes(/*used_bytes=*/300, /*other_bytes=*/650);
  EXPECT_EQ(allowance.admit_growth(51, 300, kStart), kRefuse);
  EXPECT_EQ(allowance.admit_growth(50, 300, kStart), kAdmit);
}

TEST_F(AllowanceTest, IsRefilledByAnAnswerAndNotByTime) {
  report_bytes(0, 0);
  EXPECT_EQ(allowance.admit_growth(50, 0, kStart), kAdmit);
  EXPECT_FALSE(allowance.take_refill_request());
  EXPECT_EQ(allowance.admit_growth(40, 50, kStart), kAdmit);
  EXPECT_TRUE(allowance.take_refill_request());
  EXPECT_FALSE(allowance.take_refill_request());
  allowance.start_report(90, kStart);
  EXPECT_EQ(allowance.admit_growth(10, 90, kStart), kAdmit);
  EXPECT_EQ(allowance.admit_growth(1, 100, kStart + 24h), kAwaitLedger);

  // The report lacks the last write.
  allowance.acknowledge_report(0);
  EXPECT_EQ(allowance.admit_growth(91, 100, kStart), kAwaitLedger);
  EXPECT_EQ(allowance.admit_growth(90, 100, kStart), kAdmit);
}

TEST_F(AllowanceTest, ReportsALargeWriteBeforeItIsAdmitted) {
  report_bytes(200, 0);
  EXPECT_EQ(allowance.admit_growth(500, 200, kStart), kAwaitLedger);
  EXPECT_EQ(allowance.start_report(200, kStart), 700);
  allowance.acknowledge_report(0);
  EXPECT_EQ(allowance.admit_growth(500, 200, kStart), kAdmit);
  EXPECT_EQ(allowance.admit_growth(101, 700, kStart), kAwaitLedger);
}

TEST_F(AllowanceTest, LosesAnExpiredReservationEvenWithoutAnAnswer) {
  report_bytes(200, 0);
  EXPECT_EQ(allowance.admit_growth(500, 200, kStart), kAwaitLedger);
  report_bytes(200, 0);
  EXPECT_EQ(allowance.start_report(200, kStart + 1s), 200);
  EXPECT_EQ(allowance.admit_growth(500, 200, kStart + 1s), kAwaitLedger);
}

TEST_F(AllowanceTest, NewOwnerStaysWithinItsPredecessorsTotal) {
  set_total(950, /*is_complete=*/true);
  EXPECT_EQ(allowance.admit_growth(50, std::nullopt, kStart), kAdmit);
  EXPECT_EQ(allowance.admit_growth(1, std::nullopt, kStart), kAwaitLedger);
}

TEST_F(AllowanceTest, NewOwnerWithoutATotalGetsOneAllowanceAfterADelay) {
  set_total(0, /*is_complete=*/false);
  EXPECT_EQ(allowance.admit_growth(1, std::nullopt, kStart), kAwaitLedger);
  EXPECT_EQ(allowance.admit_growth(kAllowanceBytes, std::nullopt, kStart + 200ms), kAdmit);
  EXPECT_EQ(allowance.admit_growth(1, std::nullopt, kStart + 24h), kAwaitLedger);
}

TEST_F(AllowanceTest, RangeThatHasCountedWaitsLongerForTheOthers) {
  set_total(0, /*is_complete=*/false);
  EXPECT_EQ(allowance.admit_growth(1, 0, kStart + 900ms), kAwaitLedger);
  EXPECT_EQ(allowance.admit_growth(1, 0, kStart + 1s), kAdmit);
}

TEST(AllowanceSizeTest, IsOnePercentOfTheQuotaUpTo256MiB) {
  for (const auto [max_bytes, expected] :
       {std::pair<uint64_t, uint64_t>{50'000, 500}, {uint64_t{1} << 50, 256 << 20}}) {
    Allowance allowance(max_bytes, kAllowanceBytes, kStart);
    EXPECT_EQ(allowance.admit_growth(expected + 1, std::nullopt, kStart + 1s), kAwaitLedger);
    EXPECT_EQ(allowance.admit_growth(expected, std::nullopt, kStart + 1s), kAdmit);
  }
}

}  // namespace
}  // namespace zonestore
