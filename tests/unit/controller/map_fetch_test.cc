#include "base/probe.h"
#include "unit/controller/controller_fixture.h"

namespace zonestore {
namespace {

using MapFetchTest = ControllerFixture;

TEST_F(MapFetchTest, StartingGatewayReceivesALargeMapOnceHoweverManyHeartbeatsItSends) {
  constexpr int kRangeCount = 2000;
  start_cluster({.gateway_count = 2, .thread_count = 4, .range_count = kRangeCount});
  const uint64_t fetch_count = get_probe_counts()["membership.map_fetched"];
  for (int index = 0; index < shape_.thread_count; ++index) send_delays_[fmt::format("gateway-2:{}", index)] = 4ms;
  start_gateway("gateway-2");
  for (int step = 0; step < 100; ++step) {
    gateways_.at(fmt::format("gateway-2:{}", step % shape_.thread_count))->get_membership().request_report();
    runtime_.run_for(2ms);
  }
  for (int index = 0; index < shape_.thread_count; ++index) {
    const ClusterView& view = gateways_.at(fmt::format("gateway-2:{}", index))->get_membership();
    EXPECT_EQ(view.get_targets().size(), shape_.target_count);
    EXPECT_NE(view.find_route(make_key(kRangeCount / 2)), nullptr);
  }
  EXPECT_EQ(get_probe_counts()["membership.map_fetched"], fetch_count + 1);
}

}  // namespace
}  // namespace zonestore
