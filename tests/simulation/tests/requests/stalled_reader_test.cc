#include "protocol/target_methods.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

class StalledReaderTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kObjectSize = 64 * kChunkSize;

  StalledReaderTest() : ScenarioTest({.gateway{.read_ahead_bytes = 16 * kChunkSize, .chunk_cache_bytes = 0}}) {
    put_object(object.key, kObjectSize);
  }

  Task<> read_object(Duration transfer_delay) {
    const CallOptions options{
        .gateway = &gateway, .timeout = 10h, .transfer_delay = transfer_delay, .retains_version = true};
    const Response response = co_await client.get_object(object, {}, options);
    EXPECT_EQ(response.error.value_or(Error()).message, "");
    EXPECT_EQ(response.observation.bytes.size(), kObjectSize);
  }

  // A GET that gets nothing from the thread's read-ahead budget needs more, smaller reads.
  int count_target_reads_of_get() {
    int read_count = 0;
    const auto previous_filter =
        std::exchange(cluster.get_network().filter_request, [&](uint16_t method_id, const RpcMessage&) -> Result<void> {
          read_count += method_id == kReadExtents.id ? 1 : 0;
          return {};
        });
    run_task(read_object(/*transfer_delay=*/0s));
    cluster.get_network().filter_request = previous_filter;
    return read_count;
  }

  const ObjectName object{kMainBucket, "object"};
  Node& gateway = get_gateway(/*is_owner=*/false);
  TaskScope get_scope;
};

TEST_F(StalledReaderTest, ReleasesItsReadAheadAndFinishes) {
  const int initial_count = count_target_reads_of_get();
  for (int index = 0; index < 8; ++index) start_task(get_scope, [this] { return read_object(/*transfer_delay=*/20s); });
  simulator.run_for(21s);
  ASSERT_GT(count_target_reads_of_get(), initial_count + 2);
  simulator.run_for(14s);
  EXPECT_LE(count_target_reads_of_get(), initial_count + 2);
  EXPECT_EQ(delete_object(object.key).outcome, Outcome::kSucceeded);
  run_task(get_scope.join_tasks());
}

}  // namespace
}  // namespace zonestore::simulation
