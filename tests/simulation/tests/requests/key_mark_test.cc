#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

constexpr Duration kDelay = 60s;

// Each key has a mutation in transit whose client has given up, and a later one that it would undo. The history's
// checker finds it if one executes.
class KeyMarkTest : public RebuildTest, public testing::WithParamInterface<LateDelivery> {
 protected:
  explicit KeyMarkTest(const ClusterConfig& config = {}) : RebuildTest(config) {}

  void abandon_mutations(Node& late_gateway) {
    for (const char* key : {"a-deleted", "m-replaced", "z-tagged"}) put_object(key, 100);
    append_chunks(1);
    const CallOptions late{.gateway = &late_gateway, .timeout = 10ms, .late_delivery = GetParam()};
    for (const char* key : {"a-deleted", "n-missing"}) {
      const uint64_t id = client.allocate_id();
      send_request(key, {.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 100)}, late);
    }
    for (const char* key : {"m-replaced", "trip"}) send_request(key, {.kind = RequestKind::kDelete}, late);
    send_request("z-tagged", {.kind = RequestKind::kSetTags, .tags = {.id = client.allocate_id()}}, late);
    simulator.run_for(2s);

    for (const char* key : {"a-deleted", "n-missing"}) send_request(key, {.kind = RequestKind::kDelete});
    put_object("m-replaced", 200);
    append_chunks(1);
    send_request("z-tagged", {.kind = RequestKind::kSetTags, .tags = {.id = client.allocate_id()}});
  }

  void send_request(const char* key, Request request, CallOptions call_options = {}) {
    const Response response = run_task(client.execute_request({kMainBucket, key}, std::move(request), call_options));
    EXPECT_EQ(response.outcome, call_options.late_delivery ? Outcome::kUnknown : Outcome::kSucceeded) << key;
  }

  void expect_no_effect() {
    int stopped_count = 0;
    simulator.on_probe = [&](Process&, std::string_view name) {
      stopped_count += name == (GetParam().hides_delay ? "write.close_awaited" : "write.late_request_refused") ? 1 : 0;
    };
    simulator.run_for(kDelay + 5s);
    simulator.on_probe = nullptr;
    EXPECT_EQ(stopped_count, 5);
    run_task(read_all_objects(10s));
  }
};

TEST_P(KeyMarkTest, SurvivesAFailover) {
  abandon_mutations(get_gateway(/*is_owner=*/false));
  get_gateway(/*is_owner=*/true).process.crash_process();
  expect_no_effect();
}

TEST_P(KeyMarkTest, SurvivesACheckpointAndAFailover) {
  abandon_mutations(get_gateway(/*is_owner=*/false));
  run_until_probe("checkpoint.installed", [](Process&) {});
  get_gateway(/*is_owner=*/true).process.crash_process();
  expect_no_effect();
}

TEST_P(KeyMarkTest, SurvivesARebuild) {
  abandon_mutations(get_gateway(/*is_owner=*/false));
  lose_coordinator();
  expect_rebuild();
  expect_no_effect();
}

class SplitKeyMarkTest : public KeyMarkTest {
 protected:
  SplitKeyMarkTest()
      : KeyMarkTest({.controller{
            .balancer{.split_index_bytes = 8 << 10, .merge_index_bytes = 0, .required_segments_per_range = 1}}}) {}
};

TEST_P(SplitKeyMarkTest, SurvivesASplit) {
  abandon_mutations(get_gateway(/*is_owner=*/false));
  const size_t range_count = cluster.read_roots().size();
  for (int index = 0; index < 400; ++index) put_object(fmt::format("p-{}", index), 1);
  ASSERT_TRUE(simulator.run_until([&] { return cluster.read_roots().size() > range_count; }, kDelay / 2));
  expect_no_effect();
}

const auto kDeliveries = testing::Values(LateDelivery{.delay = kDelay, .close_delay = 100ms, .hides_delay = true},
                                         LateDelivery{.delay = kDelay, .close_delay = 1h});
INSTANTIATE_TEST_SUITE_P(Deliveries, KeyMarkTest, kDeliveries);
INSTANTIATE_TEST_SUITE_P(Deliveries, SplitKeyMarkTest, kDeliveries);

}  // namespace
}  // namespace zonestore::simulation
