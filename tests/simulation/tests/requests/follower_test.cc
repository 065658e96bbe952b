#include <list>

#include "protocol/forwarding.h"
#include "protocol/key_watch_methods.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

// Each gateway has a follower of the trip, which reconnects only if that gateway crashes.
class FollowerTest : public ScenarioTest {
 protected:
  struct Reader {
    std::string bytes;
    Duration read_delay{};
    std::optional<Result<void>> outcome;
  };

  FollowerTest()
      : ScenarioTest({.gateway_count = 3,
                      .geometry{.zone_count = 40, .zone_capacity_bytes = 256 << 10},
                      .controller{.balancer{
                          .split_index_bytes = 8 << 10, .merge_index_bytes = 0, .required_segments_per_range = 1}}}) {
    append_chunks(1);
    for (Node* gateway : cluster.get_nodes(Role::kGateway)) start_reader(*gateway);
    simulator.run_for(1s);
  }

  Reader& start_reader(Node& gateway, Duration read_delay = {}) {
    Reader& reader = readers.emplace_back(Reader{.read_delay = read_delay});
    start_task(reader_scope, [this, &gateway, &reader]() -> Task<> {
      const auto call = [this, &reader](GatewayThread thread) { return follow_trip(thread, reader); };
      while (!reader.outcome) {
        std::ignore = co_await cluster.call_gateway<void>(call, &gateway, /*timeout=*/1h);
        co_await cluster.get_client_process().sleep_for(100ms);
      }
    });
    return reader;
  }

  Task<Result<void>> follow_trip(GatewayThread thread, Reader& reader) {
    ZS_CO_ASSIGN(const auto follower, co_await thread.service.follow_object(trip));
    reader.outcome = co_await read_to_close(thread.runtime, *follower, reader);
    co_return {};
  }

  static Task<Result<void>> read_to_close(Runtime& runtime, ObjectFollower& follower, Reader& reader) {
    while (!follower.is_closed() || reader.bytes.size() < follower.get_size()) {
      if (reader.bytes.size() == follower.get_size()) {
        ZS_CO_TRY(co_await follower.wait_for_change(1h));
        continue;
      }
      if (reader.read_delay > 0s) co_await runtime.sleep_for(reader.read_delay);
      ZS_CO_ASSIGN(const BufferChain bytes, co_await follower.read_bytes(reader.bytes.size(), kChunkSize));
      reader.bytes += bytes.to_string();
    }
    co_return {};
  }

  std::string read_trip() {
    return run_task(retry_until_definite("read the trip", 30s, [&] { return client.get_object(trip, {}, {}); }))
        .observation.bytes.to_string();
  }

  void expect_delivery(Duration timeout) {
    const auto is_delivered = [&](const Reader& reader) { return reader.bytes.size() == trip_size; };
    EXPECT_TRUE(simulator.run_until([&] { return std::ranges::all_of(readers, is_delivered); }, timeout));
  }

  void close_and_expect_complete_streams() {
    const Request request{.kind = RequestKind::kAppend, .append_offset = trip_size, .is_final = true};
    ASSERT_EQ(run_task(client.execute_request(trip, request)).outcome, Outcome::kSucceeded);
    run_task(reader_scope.join_tasks());
    const std::string content = read_trip();
    for (const Reader& reader : readers) {
      EXPECT_TRUE(reader.outcome.value_or(make_error(ErrorCode::kTimeout, "no outcome")));
      EXPECT_TRUE(reader.bytes == content);
    }
  }

  std::list<Reader> readers;
  TaskScope reader_scope;
};

// The owner fails at various points of an append. If that append is dropped, the next one has other bytes.
TEST_F(FollowerTest, StreamsOnlyCommittedBytesAcrossFailovers) {
  for (int round = 0; round < 12; ++round) {
    Node& owner = get_gateway(/*is_owner=*/true);
    const Request request{
        .kind = RequestKind::kAppend, .body = make_body(client.allocate_id(), kChunkSize), .append_offset = trip_size};
    TaskScope scope;
    start_task(scope, [&]() -> Task<> { co_await client.execute_request(trip, request, {.gateway = &owner}); });
    simulator.run_for(round * 250us);
    if (round % 2 == 0) {
      owner.process.pause_process();
    } else {
      cluster.cut_power(owner);
    }
    simulator.run_for(3s);
    round % 2 == 0 ? owner.process.resume_process() : owner.process.start_process();
    run_task(scope.join_tasks());
    simulator.run_for(1s);
    trip_size = read_trip().size();
    append_chunks(1);
    expect_delivery(1s);  // Long before a renewal.
  }
  close_and_expect_complete_streams();
}

TEST_F(FollowerTest, ContinuesAcrossSplitsAndGarbageCollection) {
  int move_count = 0;
  simulator.on_probe = [&](Process&, std::string_view name) { move_count += name == "gc.moves_committed" ? 1 : 0; };
  Reader& slow_reader = start_reader(get_gateway(/*is_owner=*/false), /*read_delay=*/5s);
  for (int index = 0; index < 60; ++index) {
    append_chunks(1);
    for (int count = 0; count < 8; ++count) put_object("filler", kChunkSize);
    for (int count = 0; count < 4; ++count) put_object(fmt::format("{}-{}-{:x<100}", index, count, ""), 1);
    simulator.run_for(1s);
    EXPECT_EQ(readers.front().bytes.size(), trip_size);
  }
  EXPECT_LT(slow_reader.bytes.size(), trip_size);
  EXPECT_GT(cluster.read_roots().size(), 1);
  EXPECT_GT(move_count, 0);
  close_and_expect_complete_streams();
  simulator.on_probe = nullptr;
}

TEST_F(FollowerTest, IdleTripCostsNoReadsAndALostNotificationIsRepaired) {
  int request_count = 0;
  const auto previous_filter = cluster.get_network().filter_request;
  cluster.get_network().filter_request = [&](uint16_t method_id, const RpcMessage& request) -> Result<void> {
    if (method_id == kNotifyChanges.id) return make_error(ErrorCode::kUnreachable, "the test drops notifications");
    request_count += method_id == kExecuteRequestWithOrigin.id && request.header.view().contains(trip.key) ? 1 : 0;
    return {};
  };
  simulator.run_for(60s);
  EXPECT_EQ(request_count, 0);
  append_chunks(1);
  expect_delivery(kWatchRenewalInterval + 1s);
  EXPECT_GT(request_count, 0);
  cluster.get_network().filter_request = previous_filter;
  close_and_expect_complete_streams();
}

TEST_F(FollowerTest, OverwriteAbortsEveryFollower) {
  put_object(trip.key, 2 * kChunkSize);
  simulator.run_for(100ms);
  for (const Reader& reader : readers) {
    EXPECT_TRUE(has_error(reader.outcome.value_or(Result<void>()), ErrorCode::kObjectChanged));
    EXPECT_EQ(reader.bytes.size(), kChunkSize);
  }
}

}  // namespace
}  // namespace zonestore::simulation
