#include "protocol/range_methods.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

constexpr Duration kStagedBodyTimeout = 70s;

class SlowBodyTest : public ScenarioTest {
 protected:
  SlowBodyTest() : ScenarioTest(make_config()) {}

  static ClusterConfig make_config() {
    ClusterConfig config;
    config.gateway.maintenance.lifecycle.staged_body_timeout = kStagedBodyTimeout;
    return config;
  }
};

TEST_F(SlowBodyTest, BodyWhosePiecesOutlastTheIdleTimeoutIsStored) {
  const uint64_t size = kMaxRequestPayloadSize + 1;
  const Request request{.kind = RequestKind::kAppend, .body = make_body(client.allocate_id(), size)};
  CallOptions options{.timeout = 4 * kStagedBodyTimeout};
  options.transfer_delay = kStagedBodyTimeout + 20s;
  const Response response = run_task(client.execute_request(trip, request, options));
  ASSERT_EQ(response.outcome, Outcome::kSucceeded) << response.error.value_or(Error()).message;
  trip_size = size;
  expect_complete_trip();
}

}  // namespace
}  // namespace zonestore::simulation
