#include "quota/ledger.h"

#include <gtest/gtest.h>

#include "support/manual_runtime.h"

namespace zonestore {
namespace {

pb::QuotaReport make_report(std::string_view start, std::string_view end, uint64_t epoch, uint64_t sequence = 1) {
  pb::QuotaReport report;
  *report.mutable_interval() = make_interval(start, end);
  report.set_epoch(epoch);
  report.set_sequence(sequence);
  return report;
}

class PrefixChargesTest : public testing::Test {
 protected:
  // Returns the total if it is complete.
  std::optional<uint64_t> put_charge(std::string_view start, std::string_view end, uint64_t epoch, uint64_t bytes) {
    EXPECT_TRUE(charges.put_charge(make_report(start, end, epoch), bytes));
    return charges.get_total().is_complete() ? std::optional(charges.get_total().bytes()) : std::nullopt;
  }

  PrefixCharges charges{"p"};
};

TEST_F(PrefixChargesTest, IsCompleteOnceReportsCoverThePrefix) {
  EXPECT_EQ(put_charge("p3", "p6", 1, 20), std::nullopt);
  EXPECT_EQ(put_charge("p6", "", 1, 300), std::nullopt);
  EXPECT_EQ(put_charge("", "p3", 1, 1), 321);
  EXPECT_EQ(put_charge("p3", "p6", 2, 50), 351);
}

TEST_F(PrefixChargesTest, CountsNoByteTwiceDuringSplitsAndMerges) {
  EXPECT_EQ(put_charge("a", "z", 1, 100), 100);
  EXPECT_EQ(put_charge("p3", "p6", 2, 30), 100);
  EXPECT_EQ(put_charge("a", "p3", 2, 5), 105);
  EXPECT_EQ(put_charge("p6", "z", 2, 65), 100);
  EXPECT_EQ(put_charge("p3", "z", 3, 90), 95);
  EXPECT_EQ(put_charge("p8", "z", 4, 40), 95);
  EXPECT_EQ(put_charge("", "", 5, 7), 7);
}

TEST_F(PrefixChargesTest, IgnoresAReportThatALaterOneOverlaps) {
  ASSERT_TRUE(charges.put_charge(make_report("p3", "p6", /*epoch=*/2, /*sequence=*/5), 30));
  EXPECT_FALSE(charges.put_charge(make_report("", "", /*epoch=*/1, /*sequence=*/9), 1));
  EXPECT_FALSE(charges.put_charge(make_report("p3", "p6", /*epoch=*/2, /*sequence=*/4), 1));
  EXPECT_EQ(charges.get_total().bytes(), 30);
}

TEST(QuotaLedgerTest, FindsOverlapsInBothDirections) {
  ManualRuntime runtime;
  QuotaLedger ledger(runtime);
  for (const char* prefix : {"a/1", "b"}) ledger.set_quota(prefix, 1);
  for (const char* prefix : {"", "a", "a/", "a/10"}) EXPECT_EQ(ledger.find_overlap(prefix), "a/1") << prefix;
  for (const char* prefix : {"a/0", "a/1", "a/2", "a0", "c"}) EXPECT_EQ(ledger.find_overlap(prefix), std::nullopt);
}

TEST(QuotaLedgerTest, SendsOnlyTheChangesThatARangeHasMissed) {
  ManualRuntime runtime;
  QuotaLedger ledger(runtime);
  for (const char* prefix : {"b", "c", "d"}) ledger.set_quota(prefix, 1);
  pb::QuotaReport report = make_report("b5", "x", /*epoch=*/1);
  const auto fetch_rules = [&] {
    const pb::QuotaUpdate update = ledger.answer_report(report);
    report.set_rules_version(update.rules_version());
    std::string text = update.has_all_rules() ? "all" : "changes";
    for (const auto& rule : update.rules()) text += fmt::format(" {}={}", rule.index_prefix(), rule.max_bytes());
    return text;
  };
  EXPECT_EQ(fetch_rules(), "all b=1 c=1 d=1");
  for (const char* prefix : {"a", "b", "x"}) ledger.set_quota(prefix, 2);
  ledger.remove_quota("d");
  EXPECT_EQ(fetch_rules(), "changes b=2 d=0");
  for (int count = 0; count < 2000; ++count) ledger.set_quota("a", 3);
  EXPECT_EQ(fetch_rules(), "all b=2 c=1");
}

// Production's counts of ranges and prefixes, with boundaries that never coincide.
TEST(QuotaLedgerTest, SendsEachRangeOnlyItsOwnRulesAndOnlyAfterAChange) {
  constexpr int kRangeCount = 11'520;
  constexpr int kPrefixCount = 10'000;
  ManualRuntime runtime;
  QuotaLedger ledger(runtime);
  for (int index = 0; index < kPrefixCount; ++index) ledger.set_quota(fmt::format("{:04}/", index), 1000);
  const auto make_boundary = [](int index) {
    return index % kRangeCount == 0 ? "" : fmt::format("{:04}/{:05}", index * kPrefixCount / kRangeCount, index);
  };
  int rule_count = 0;
  for (int index = 0; index < kRangeCount; ++index) {
    pb::QuotaReport report = make_report(make_boundary(index), make_boundary(index + 1), /*epoch=*/1);
    const pb::QuotaUpdate update = ledger.answer_report(report);
    rule_count += update.rules_size();
    report.set_rules_version(update.rules_version());
    for (const pb::QuotaUpdate::Rule& rule : update.rules()) {
      report.add_charges()->set_index_prefix(rule.index_prefix());
      report.mutable_charges()->rbegin()->set_bytes(1);
    }
    ASSERT_EQ(ledger.answer_report(report).rules_size(), 0);
  }
  EXPECT_EQ(rule_count, kRangeCount + kPrefixCount - 1);
  uint64_t total_bytes = 0;
  for (const auto& [prefix, quota] : ledger.get_quotas()) {
    ASSERT_TRUE(quota.charges.get_total().is_complete()) << prefix;
    total_bytes += quota.charges.get_total().bytes();
  }
  EXPECT_EQ(total_bytes, rule_count);
}

}  // namespace
}  // namespace zonestore
