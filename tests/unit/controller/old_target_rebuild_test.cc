#include "rebuild/rebuild.h"
#include "unit/controller/controller_fixture.h"

namespace zonestore {
namespace {

using OldTargetRebuildTest = ControllerFixture;

// Like a target of version 0.2.0, a FakeTarget has no handler for kDescribeDrives.
TEST_F(OldTargetRebuildTest, RefusalNamesTheVersionAtOnce) {
  start_cluster({.target_count = 3});
  std::optional<Result<RebuildReport>> report;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    report = co_await rebuild_coordinator(make_environment("rebuild"), {.target_count = 3, .halts_cluster = true});
  });
  ASSERT_TRUE(wait_until([&] { return report.has_value(); }, 1s));
  const Result<RebuildReport> result = report.value_or(RebuildReport());
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::ContainsRegex("target=target-. runs a version before 0.3.0"));
}

}  // namespace
}  // namespace zonestore
