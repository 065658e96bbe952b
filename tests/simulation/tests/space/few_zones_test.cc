// journal/bugs/few-zones-refuse-writes.md
#include "simulation/tests/high_fill_fixture.h"

namespace zonestore::simulation {
namespace {

class FewZonesTest : public HighFillTest {
 protected:
  FewZonesTest(size_t target_count, DriveGeometry geometry, size_t gateway_count)
      : HighFillTest(make_small_config(target_count, geometry, gateway_count)) {}

  void TearDown() override { EXPECT_EQ(simulator.get_violation().value_or(""), ""); }

  double get_fill() {
    simulator.run_for(2s);
    const pb::ClusterStatus status = get_status();
    return static_cast<double>(status.live_bytes()) / static_cast<double>(status.capacity_bytes());
  }
};

// The worst case of the manual's minimum: with this many zones, the targets just get a third range. The zones are half
// as large as the minimum, and so are the objects.
class MinimumZoneCountTest : public FewZonesTest {
 protected:
  MinimumZoneCountTest()
      : FewZonesTest(/*target_count=*/3, {.zone_count = 256, .zone_capacity_bytes = 2 << 20}, /*gateway_count=*/3) {}
};

TEST_F(MinimumZoneCountTest, NoWriteGets507At85Percent) {
  for (uint64_t index = 1; index <= kLargeObjectCount; ++index)
    run_task(put_object(fmt::format("{}/large", 2 * index), kLargeObjectSize));
  run_task(fill_cluster(0.816));
  EXPECT_GE(get_fill(), 0.85);
  run_task(overwrite_objects(10s, 20ms));
  EXPECT_LE(to_seconds(longest_wait), to_seconds(kMaxWait));
  EXPECT_EQ(no_space_count, 0);
}

// The floors and the open segments of its three ranges take a tenth of the zones.
class UsableCapacityTest : public FewZonesTest {
 protected:
  UsableCapacityTest()
      : FewZonesTest(/*target_count=*/3, {.zone_count = 256, .zone_capacity_bytes = 1 << 20}, /*gateway_count=*/3) {}
};

// The large objects fill it to 89%, where GC still frees a few zones.
TEST_F(UsableCapacityTest, WritesGet507InsteadOfWaitingBelowTheFillCeiling) {
  run_task(fill_cluster(0.84));
  EXPECT_EQ(no_space_count, 0);
  run_task(overwrite_objects(20s, 10ms));
  EXPECT_LE(to_seconds(longest_wait), to_seconds(kMaxWait));
  EXPECT_GT(no_space_count, 0);
}

class TooFewZonesTest : public FewZonesTest {
 protected:
  explicit TooFewZonesTest(size_t target_count = 3)
      : FewZonesTest(target_count, {.zone_count = 48, .zone_capacity_bytes = 2 << 20}, /*gateway_count=*/1) {}
};

TEST_F(TooFewZonesTest, WritesGet507PromptlyAndOnlyOnceNoZoneIsLeft) {
  run_task(fill_cluster(0.68));
  EXPECT_EQ(no_space_count, 0);
  run_task(fill_cluster(0.8));
  ASSERT_GT(no_space_count, 0);
  EXPECT_LE(to_seconds(longest_wait), to_seconds(kMaxWait));
  longest_wait = {};
  no_space_count = 0;
  run_task(put_object("last", kSmallObjectSize));
  EXPECT_EQ(no_space_count, 1);
  EXPECT_LE(to_seconds(longest_wait), 0.25);
}

class TooFewZonesDrainTest : public TooFewZonesTest {
 protected:
  TooFewZonesDrainTest() : TooFewZonesTest(/*target_count=*/4) {}

  // `fill_fraction` is that of the three remaining targets.
  Result<void> fill_and_drain(double fill_fraction) {
    run_task(fill_cluster(0.75 * fill_fraction));
    EXPECT_LT(get_fill(), 0.75 * 0.85);
    return run_task(cluster.get_admin_client().drain_node("target0"));
  }
};

TEST_F(TooFewZonesDrainTest, DrainThatWouldEndWritesIsRefused) {
  const Result<void> drained = fill_and_drain(0.8);
  ASSERT_FALSE(drained);
  EXPECT_THAT(drained.error().message, testing::HasSubstr("so writes would get 507"));
}

TEST_F(TooFewZonesDrainTest, WritesContinueAfterAnAcceptedDrain) {
  ASSERT_TRUE(fill_and_drain(0.6));
  simulator.run_for(20s);
  EXPECT_EQ(get_status().draining_segments(), 0);
  for (uint64_t index = 0; index < 500; ++index) run_task(put_object(make_small_key(index), kSmallObjectSize));
  EXPECT_EQ(no_space_count, 0);
}

}  // namespace
}  // namespace zonestore::simulation
