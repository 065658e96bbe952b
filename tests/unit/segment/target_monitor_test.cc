#include "segment/target_monitor.h"

#include <gtest/gtest.h>

#include "support/segment_services_fixture.h"

namespace zonestore {
namespace {

class TargetMonitorTest : public testing::Test, protected SegmentServicesFixture {
 protected:
  static pb::TargetSpace make_space(uint32_t write_latency_ms) {
    pb::TargetSpace space;
    space.set_free_zone_count(100);
    space.set_write_latency_ms(write_latency_ms);
    return space;
  }

  void add_targets(size_t target_count) {
    for (size_t index = 0; index < target_count; ++index) view.add_target(index, 100);
  }
};

TEST_F(TargetMonitorTest, SlowTargetThatAnswersProbesIsSuspectedUntilItRecovers) {
  add_targets(4);
  pb::AllocateZoneResponse probe_reply;
  *probe_reply.mutable_space() = make_space(500);
  RpcDispatcher dispatcher(network.get_transport("target-1"));
  dispatcher.register_handler(
      kAllocateZone, [&](pb::AllocateZoneRequest) -> Task<Result<pb::AllocateZoneResponse>> { co_return probe_reply; });

  monitor.record_space(1, probe_reply.space());
  runtime.run_for(5s);
  EXPECT_TRUE(monitor.is_suspected(1));

  *probe_reply.mutable_space() = make_space(1);
  runtime.run_for(1s);
  EXPECT_FALSE(monitor.is_suspected(1));
}

TEST_F(TargetMonitorTest, LongCallSurvivesADelayOfTheCallersThread) {
  add_targets(3);
  RpcDispatcher dispatcher(network.get_transport("target-1"));
  dispatcher.register_handler(kAllocateZone, [&](pb::AllocateZoneRequest) -> Task<Result<pb::AllocateZoneResponse>> {
    co_await runtime.sleep_for(40ms);
    co_return {};
  });
  const auto run_call = [&]() -> Task<Result<void>> {
    co_await runtime.sleep_for(10ms);
    runtime.skip_time(95ms);
    co_await runtime.sleep_for(1s);
    co_return {};
  };
  pb::Replica replica;
  replica.set_target_id(1);
  EXPECT_TRUE(runtime.run_task(monitor.supervise_call(replica, run_call())));
}

TEST_F(TargetMonitorTest, SlowTargetIsUsedIfItIsTheThirdFailureDomain) {
  add_targets(3);
  monitor.record_space(1, make_space(500));
  EXPECT_FALSE(monitor.is_suspected(1));
}

TEST_F(TargetMonitorTest, TargetIsNotSlowAmongSimilarOnes) {
  add_targets(6);
  for (uint32_t target_id = 2; target_id <= 6; ++target_id) monitor.record_space(target_id, make_space(90));
  monitor.record_space(1, make_space(200));
  EXPECT_FALSE(monitor.is_suspected(1));
}

}  // namespace
}  // namespace zonestore
