#include "base/metrics.h"

#include <gmock/gmock.h>

#include "base/probe.h"

namespace zonestore {
namespace {

TEST(MetricsTest, ReportsCountersAndProbesThatNeverRan) {
  get_counter("zonestore_example_total", "Example.").Increment(3);
  ZS_PROBE("test.executed");
  if (format_metrics().empty()) ZS_PROBE("test.skipped");
  EXPECT_THAT(format_metrics(), testing::HasSubstr("zonestore_example_total{thread=\"0\"} 3"));
  EXPECT_THAT(format_metrics(), testing::HasSubstr("{event=\"test.executed\"} 1"));
  EXPECT_THAT(format_metrics(), testing::HasSubstr("{event=\"test.skipped\"} 0"));
}

}  // namespace
}  // namespace zonestore
