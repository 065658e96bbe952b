#include "target/scrubber.h"

#include "unit/target/target_fixture.h"

namespace zonestore {
namespace {

TEST(ScrubRateTest, CoversAProductionDriveInAWeek) {
  const DriveGeometry geometry{.zone_count = 8000, .zone_capacity_bytes = 1 << 30};
  const double pass_seconds = static_cast<double>(geometry.get_capacity_bytes()) / compute_scrub_rate({}, geometry);
  EXPECT_LE(pass_seconds + to_seconds(TargetConfig().scrub_interval), to_seconds(7 * 24h));
}

// A replica of one record takes about 70 s to scrub.
class ScrubberTest : public TargetFixture {
 public:
  ScrubberTest() {
    config.min_scrub_bytes_per_second = 0;
    config.max_scrub_duration = geometry.get_capacity_bytes() / 100 * 1s;
  }
};

TEST_F(ScrubberTest, PassEndsAlthoughRestartsAreMoreFrequent) {
  std::vector<pb::Replica> replicas;
  while (replicas.size() < 8) ASSERT_THAT(seal_replica(replicas.emplace_back(create_replica(0, {0}))), is_successful());
  runtime.run_for(1s);
  corrupt_payload(std::ranges::max(replicas, {}, &pb::Replica::replica_id), 0);
  int restart_count = 0;
  for (; restart_count < 6 && !report_zones(0).entries(7).damaged(); ++restart_count) {
    start_target(0);
    runtime.run_for(170s);
  }
  EXPECT_EQ(restart_count, 4);
}

}  // namespace
}  // namespace zonestore
