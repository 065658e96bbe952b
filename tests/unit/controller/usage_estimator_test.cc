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
  EXPECT_EQ(report_usage({{"", {61, 3001, true}}, {"x", {22, 5, true}}}), std::pair(83, 3006));
  EXPECT_EQ(report_usage({{"", {50, 2000, true}}, {"m", {61, 3001, false}}, {"x", {23, 6, true}}}),
            std::pair(84, 3007));
  EXPECT_EQ(report_usage({{"", {50, 2000, true}}, {"m", {9, 900, true}}, {"x", {23, 6, true}}}), std::pair(82, 2906));
}

TEST_F(UsageEstimatorTest, FailoverAndMergeKeepObjectCount) {
  EXPECT_EQ(report_usage({{"", {7, 70, false}}, {"m", {0, 0, false}}}), std::pair(7, 70));
  report_usage({{"", {40, 1000, true}}, {"m", {43, 2000, true}}});
  EXPECT_EQ(report_usage({{"", {0, 0, false}}, {"m", {0, 0, false}}}), std::pair(83, 3000));
  EXPECT_EQ(report_usage({{"", {0, 0, false}}}), std::pair(83, 3000));
}

}  // namespace
}  // namespace zonestore
