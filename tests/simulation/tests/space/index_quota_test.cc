#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

// One range whose index has many small entries, and a few large ones that exceed the reserve.
class IndexQuotaTest : public ScenarioTest {
 protected:
  static constexpr size_t kSmallObjectCount = 40'000;
  static constexpr size_t kLargeEntryCount = 500;

  IndexQuotaTest()
      : ScenarioTest({.target_count = 3,
                      .failure_domain_count = 3,
                      .geometry{.zone_count = 128, .zone_capacity_bytes = 512 << 10}}) {}

  static ObjectName make_name(size_t index) { return {kMainBucket, fmt::format("{:06}", index)}; }

  Task<Response> put_indexed_object(size_t index, size_t size) {
    return client.execute_request(make_name(index),
                                  {.kind = RequestKind::kPut, .body = make_body(client.allocate_id(), size)});
  }

  void run_concurrently(size_t count, const std::function<Task<>(size_t)>& send_request) {
    TaskScope scope;
    for (size_t first_index = 0; first_index < client_count; ++first_index) {
      start_task(scope, [&, first_index]() -> Task<> {
        for (size_t index = first_index; index < count; index += client_count) co_await send_request(index);
      });
    }
    run_task(scope.join_tasks());
    cluster.get_client_process().deliver_input([&] { scope.cancel_tasks(); });
  }

  void change_large_entries(const std::function<Task<Result<void>>(ObjectService&, ObjectName)>& change) {
    run_concurrently(kLargeEntryCount, [&](size_t index) -> Task<> {
      const ObjectName name = make_name(index * (kSmallObjectCount / kLargeEntryCount));
      co_await retry_until_success("change an object's attributes", change_timeout, [&]() -> Task<Problem> {
        const Result<void> changed = co_await cluster.call_gateway<void>(
            [change, name](GatewayThread thread) { return change(thread.service, name); });
        co_return changed ? Problem() : changed.error().message;
      });
    });
  }

  std::string make_large_value() {
    std::string value;
    while (value.size() < 15'000) value += static_cast<char>(simulator.get_random().draw_bits());
    return value;
  }

  void fill_cluster() {
    while (!run_task(put_indexed_object(end_index, kChunkSize)).has_error(ErrorCode::kNoSpace)) ++end_index;
  }

  void fill_cluster_with_large_entries() {
    run_concurrently(kSmallObjectCount, [&](size_t index) -> Task<> { co_await put_indexed_object(index, 1); });
    change_large_entries([&](ObjectService& service, ObjectName name) {
      pb::ObjectAttributes attributes;
      attributes.add_tags()->set_value(make_large_value());
      return service.set_tags(std::move(name), std::move(attributes), /*conditions=*/{});
    });
    fill_cluster();
  }

  void remove_holds() {
    change_large_entries([](ObjectService& service, ObjectName name) {
      return service.set_legal_hold(std::move(name), /*is_held=*/false, /*conditions=*/{});
    });
  }

  void expect_deletes_to_free_space() {
    run_concurrently(end_index - kSmallObjectCount, [&](size_t index) -> Task<> {
      co_await retry_until_definite("delete an object", 10s, [&] {
        return client.execute_request(make_name(kSmallObjectCount + index), {.kind = RequestKind::kDelete});
      });
    });
    const Response response =
        run_task(retry_until_definite("write again", 60s, [&] { return put_indexed_object(end_index, kChunkSize); }));
    EXPECT_EQ(response.outcome, Outcome::kSucceeded);
  }

  size_t client_count = 64;
  Duration change_timeout = 10s;
  size_t end_index = kSmallObjectCount;  // Of the objects that fill the cluster.
};

TEST_F(IndexQuotaTest, HoldNeedsNoCheckpointWhileZonesAreFree) {
  run_concurrently(2000, [&](size_t index) -> Task<> { co_await put_indexed_object(index, 1); });
  const auto set_tags = [&](GatewayThread thread) {
    pb::ObjectAttributes attributes;
    attributes.add_tags()->set_value(std::string(15'000, 'a'));
    return thread.service.set_tags(make_name(0), std::move(attributes), /*conditions=*/{});
  };
  ASSERT_TRUE(run_task(cluster.call_gateway<void>(set_tags)));
  cluster.get_coordinator_store().has_quorum = false;
  for (int count = 0; count < 20; ++count) {  // They exceed half a zone.
    EXPECT_TRUE(run_task(cluster.call_gateway<void>([](GatewayThread thread) {
      return thread.service.set_legal_hold(make_name(0), /*is_held=*/true, /*conditions=*/{});
    })));
  }
  cluster.get_coordinator_store().has_quorum = true;
}

// Each removal writes all attributes of its object again.
TEST_F(IndexQuotaTest, RemovedHoldsDoNotUseUpTheReserve) {
  fill_cluster_with_large_entries();
  remove_holds();
  expect_deletes_to_free_space();
}

// All removals arrive at once, and a slow drive makes them wait together for each checkpoint.
TEST_F(IndexQuotaTest, ConcurrentlyRemovedHoldsDoNotUseUpTheReserve) {
  fill_cluster_with_large_entries();
  DriveFaults& faults = cluster.get_nodes(Role::kTarget).front()->drives.front().get_faults();
  simulator.schedule_event(5s, [&faults, healthy = faults] { faults = healthy; });
  faults.min_latency = faults.max_latency = 20ms;
  client_count = kLargeEntryCount;
  change_timeout = 60s;  // The last removal waits for the merges of all others.
  TaskScope deletes;
  start_task(deletes, [&]() -> Task<> {
    for (size_t index = 1; index < kSmallObjectCount / kLargeEntryCount; ++index) {
      co_await retry_until_definite("delete an object during the removals", 10s, [&] {
        return client.execute_request(make_name(index), {.kind = RequestKind::kDelete});
      });
    }
  });
  remove_holds();
  run_task(deletes.join_tasks());
  cluster.get_client_process().deliver_input([&] { deletes.cancel_tasks(); });
  expect_deletes_to_free_space();
}

// A completion copies the attributes from the upload's entry into the object's. No object or chunk dies.
TEST_F(IndexQuotaTest, CompletedUploadsDoNotUseUpTheReserve) {
  std::vector<uint64_t> upload_ids(kLargeEntryCount);
  const Buffer part = make_body(client.allocate_id(), 1);
  run_concurrently(kLargeEntryCount, [&](size_t index) -> Task<> {
    pb::ObjectAttributes attributes;
    attributes.add_tags()->set_value(make_large_value());
    pb::UploadInfo upload;
    upload.set_attributes(attributes.SerializeAsString());
    const auto create = [=](GatewayThread thread) { return thread.service.create_multipart(make_name(index), upload); };
    upload_ids[index] = (co_await cluster.call_gateway<uint64_t>(create)).value_or(0);
    EXPECT_TRUE(co_await client.upload_part(make_name(index), upload_ids[index], 1, part));
  });
  fill_cluster();
  run_concurrently(kLargeEntryCount, [&](size_t index) -> Task<> {
    const Request request{.kind = RequestKind::kPut, .writer_id = client.allocate_id(), .body = part};
    const Response response = co_await retry_until_definite("complete an upload", 10s, [&] {
      return client.complete_multipart(make_name(index), upload_ids[index], request);
    });
    EXPECT_EQ(response.outcome, Outcome::kSucceeded);
  });
  expect_deletes_to_free_space();
}

}  // namespace
}  // namespace zonestore::simulation
