#include "controller/usage_estimator.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

class UsageEstimatorTest : public testing::Test {
 protected:
  // Returns the total live bytes and object count.
  std::pair<int, int> report_usage(const UsageMap& reported) {
    estimator_.record_usage(reported);
    std::pair<int, int> totals;
    for (const auto& [start_key, usage] : estimator_.estimate_usage(reported)) {
      totals.first += static_cast<int>(usage.live_bytes);
      totals.second += static_cast<int>(usage.object_count);
    }
    return totals;
  }

 private:
  UsageEstimator estimator_;
};

TEST_F(UsageEstimatorTest, SplitDoesNotCountParentTwice) {
  EXPECT_EQ(report_usage({{"", {61, 3001, true, 100}}, {"x", {22, 5, true, 100}}}), std::pair(83, 3006));
  EXPECT_EQ(report_usage({{"", {50, 2000, true, 100}}, {"m", {61, 3001, false, 100}}, {"x", {23, 6, true, 100}}}),
            std::pair(84, 3007));
  EXPECT_EQ(report_usage({{"", {50, 2000, true, 100}}, {"m", {9, 900, true, 100}}, {"x", {23, 6, true, 100}}}),
            std::pair(82, 2906));
}

TEST_F(UsageEstimatorTest, FailoverAndMergeKeepObjectCount) {
  EXPECT_EQ(report_usage({{"", {7, 70, false, 100}}, {"m", {0, 0, false, 100}}}), std::pair(7, 70));
  report_usage({{"", {40, 1000, true, 100}}, {"m", {43, 2000, true, 100}}});
  EXPECT_EQ(report_usage({{"", {0, 0, false, 100}}, {"m", {0, 0, false, 100}}}), std::pair(83, 3000));
  EXPECT_EQ(report_usage({{"", {0, 0, false, 100}}}), std::pair(83, 3000));
}

TEST_F(UsageEstimatorTest, OutdatedReportDoesNotRaiseFillAfterLossOfTarget) {
  report_usage({{"", {498, 1, true, 600}}});
  EXPECT_EQ(report_usage({{"", {498, 1, false, 500}}}), std::pair(415, 1));
}

}  // namespace
}  // namespace zonestore
