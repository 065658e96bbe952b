#include "maintenance/shared_segments.h"
#include "simulation/tests/high_fill_fixture.h"

namespace zonestore::simulation {
namespace {

// One range fills the cluster and is then split, so every segment with garbage is shared by all ranges.
class LateSplitTest : public HighFillTest, public testing::WithParamInterface<size_t> {
 protected:
  LateSplitTest()
      : HighFillTest(make_small_config(/*target_count=*/8, {.zone_count = 256, .zone_capacity_bytes = 512 << 10},
                                       /*gateway_count=*/GetParam())) {}

  void fill_and_split(double fill_fraction) {
    const Node* owner = &get_gateway(/*is_owner=*/true);
    for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
      if (gateway != owner) gateway->process.crash_process();
    }
    simulator.run_for(5s);
    run_task(fill_cluster(fill_fraction));
    ASSERT_EQ(cluster.read_roots().size(), 1);
    for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.start_process();
    run_task(read_until_split());
  }

  // Reads cause the split, and no garbage.
  Task<> read_until_split() {
    const Duration end_time = simulator.get_time() + 30s;
    TaskScope readers;
    for (int count = 0; count < 16; ++count) {
      readers.spawn([&]() -> Task<> {
        while (cluster.read_roots().size() < GetParam() && simulator.get_time() < end_time)
          co_await client.get_object({kMainBucket, draw_key()}, {});
      });
    }
    co_await readers.join_tasks();
  }

  // The other ranges thus fall behind the primary, as on a busy machine.
  void refuse_polls_after_first_evacuation(Duration duration) {
    simulator.on_probe = [this, duration](Process&, std::string_view name) {
      if (name == "gc.evacuation_requested" && !refusal_end_time) refusal_end_time = simulator.get_time() + duration;
    };
    cluster.get_network().filter_request = [this](uint16_t method_id, const RpcMessage&) -> Result<void> {
      if (method_id != kPollSegments.id || simulator.get_time() >= refusal_end_time.value_or(0s)) return {};
      return make_error(ErrorCode::kUnavailable, "the test refuses the poll");
    };
  }

  Task<> overwrite_in_closed_loop(Duration duration) {
    const Duration end_time = simulator.get_time() + duration;
    TaskScope writers;
    for (int count = 0; count < 64; ++count) {
      writers.spawn([&]() -> Task<> {
        for (; simulator.get_time() < end_time && no_space_count == 0; ++write_count)
          co_await put_object(draw_key(), kSmallObjectSize);
      });
    }
    co_await writers.join_tasks();
  }

  std::string draw_key() { return make_small_key(simulator.get_random().draw_integer(0, object_count - 1)); }

  std::optional<Duration> refusal_end_time;
  uint64_t write_count = 0;
};

TEST_P(LateSplitTest, SharedVictimsLeaveGcItsLastZones) {
  fill_and_split(0.835);
  ASSERT_EQ(cluster.read_roots().size(), GetParam());
  expect_fill_within_promise();
  refuse_polls_after_first_evacuation(1s);
  run_task(overwrite_in_closed_loop(6s));
  RecordProperty("result", fmt::format("write_count={}, longest_wait={:.2f}s", write_count, to_seconds(longest_wait)));
  EXPECT_TRUE(refusal_end_time.has_value());
  EXPECT_EQ(no_space_count, 0);
  EXPECT_LE(longest_wait, kMaxWait);
  EXPECT_EQ(simulator.get_violation().value_or(""), "");
}

INSTANTIATE_TEST_SUITE_P(RangeCounts, LateSplitTest, testing::Values(2, 3));

}  // namespace
}  // namespace zonestore::simulation
