#include "gateway/system_records.h"
#include "protocol/quota_methods.h"
#include "protocol/range_methods.h"
#include "quota/ledger.h"
#include "simulation/tests/rebuild_fixture.h"
#include "simulation/workload/quota_workload.h"

namespace zonestore::simulation {
namespace {

constexpr uint64_t kAllowanceBytes = 16'000;

ClusterConfig make_config() {
  ClusterConfig config{.gateway_count = 3, .geometry{.zone_count = 256, .zone_capacity_bytes = 1 << 20}};
  config.gateway.range.min_allowance_bytes = kAllowanceBytes;
  config.controller.balancer.min_segments_per_range = 16;
  config.controller.balancer.required_segments_per_range = 16;
  config.controller.balancer.merge_delay = 1h;
  return config;
}

ClusterConfig make_single_range_config() {
  ClusterConfig config = make_config();
  config.controller.balancer.min_thread_load = 1e9;
  return config;
}

class QuotaTest : public RebuildTest {
 protected:
  explicit QuotaTest(const ClusterConfig& config = make_config()) : RebuildTest(config) {
    cluster.get_network().filter_request = [this](uint16_t method_id, const RpcMessage&) -> Result<void> {
      if (method_id != kReportQuotas.id) return {};
      ++report_count;
      return drops_reports ? make_error(ErrorCode::kUnavailable, "the test drops the report") : Result<void>();
    };
  }

  void expect_set_quota(std::string prefix, std::optional<uint64_t> max_bytes) {
    const auto result = run_task(set_quota(cluster, std::move(prefix), max_bytes));
    ASSERT_TRUE(result) << result.error().message;
  }

  uint64_t get_object_bytes(std::string prefix) {
    return run_task(get_usage(cluster, std::move(prefix))).value_or(pb::Usage()).object_bytes();
  }

  Task<Response> try_put(std::string key, uint64_t size) {
    const uint64_t id = client.allocate_id();
    return client.execute_request({kMainBucket, std::move(key)},
                                  {.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, size)});
  }

  // Reads of the keys p/0 to p/9 divide that prefix among three ranges.
  Task<> split_prefix() {
    TaskScope readers;
    for (int index = 0; index < 10; ++index) {
      readers.spawn([this, index]() -> Task<> {
        while (cluster.read_roots().size() < 3 && simulator.get_time() < 60s) {
          std::ignore = co_await cluster.call_gateway<pb::ObjectInfo>([index](GatewayThread thread) {
            return thread.service.head_object({kMainBucket, fmt::format("p/{}", index)});
          });
        }
      });
    }
    co_await readers.join_tasks();
    co_await cluster.get_client_process().sleep_for(2s);
    EXPECT_EQ(cluster.read_roots().size(), 3);
  }

  // Ten clients write new keys until each has had an error. Returns the acknowledged bytes.
  Task<uint64_t> write_until_errors(ErrorCode expected_code) {
    uint64_t written_bytes = 0;
    TaskScope writers;
    for (int index = 0; index < 10; ++index) {
      writers.spawn([&, index]() -> Task<> {
        Response response;
        while (written_bytes < 1'000'000 &&
               !(response = co_await try_put(fmt::format("p/{}/{}", index, client.allocate_id()), 1000)).error)
          written_bytes += 1000;
        EXPECT_TRUE(response.has_error(expected_code)) << response.error.value_or(Error()).message;
      });
    }
    co_await writers.join_tasks();
    co_return written_bytes;
  }

  uint64_t report_count = 0;
  bool drops_reports = false;
};

class SingleRangeQuotaTest : public QuotaTest {
 protected:
  SingleRangeQuotaTest() : QuotaTest(make_single_range_config()) {}
};

TEST_F(SingleRangeQuotaTest, SendsNoReportWithoutAQuotaAndNoneForEachAppend) {
  append_chunks(10);
  get_gateway(/*is_owner=*/true).process.crash_process();
  simulator.run_for(5s);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.start_process();
  simulator.run_for(5s);
  EXPECT_EQ(get_object_bytes(""), trip_size);
  EXPECT_EQ(report_count, 0);

  expect_set_quota("trip", uint64_t{1} << 40);
  simulator.run_for(1s);
  report_count = 0;
  const Duration start_time = simulator.get_time();
  append_chunks(200);
  EXPECT_LE(report_count, 1 + ((simulator.get_time() - start_time) / 500ms));
}

TEST_F(QuotaTest, RangesShareTheQuotaOfAPrefix) {
  run_task(split_prefix());
  expect_set_quota("p/", 200'000);
  const uint64_t written_bytes = run_task(write_until_errors(ErrorCode::kQuotaExceeded));
  EXPECT_THAT(written_bytes, testing::AllOf(testing::Ge(200'000), testing::Le(200'000 + (3 * kAllowanceBytes))));
  EXPECT_EQ(get_object_bytes("p/"), written_bytes);
}

TEST_F(QuotaTest, ReservationInAnotherRangeCausesOnlyARetryableError) {
  run_task(split_prefix());
  expect_set_quota("p/", 3 * kMaxRequestPayloadSize);
  const uint64_t id = client.allocate_id();
  const Request upload{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, 3 * kMaxRequestPayloadSize)};
  TaskScope scope;
  start_task(scope, [&]() -> Task<> {
    co_await client.execute_request({kMainBucket, "p/0"}, upload, {.timeout = 60s, .transfer_delay = 5s});
  });
  simulator.run_for(2s);
  EXPECT_TRUE(run_task(try_put("p/9z", 100'000)).has_error(ErrorCode::kUnavailable));
  ASSERT_TRUE(simulator.run_until([&] { return scope.empty(); }, 60s));
  EXPECT_TRUE(run_task(try_put("p/9z", 100'000)).has_error(ErrorCode::kQuotaExceeded));
}

TEST_F(QuotaTest, DeletionInAnotherRangeMakesRoomAtOnce) {
  run_task(split_prefix());
  expect_set_quota("p/", 100'000);
  for (int round = 0; round < 10; ++round) {
    const auto [key, other_key] = round % 2 == 0 ? std::pair("p/0", "p/9z") : std::pair("p/9z", "p/0");
    put_object(key, 100'000);
    ASSERT_TRUE(run_task(try_put(other_key, 100'000)).has_error(ErrorCode::kQuotaExceeded)) << round;
    ASSERT_EQ(delete_object(key).outcome, Outcome::kSucceeded);
  }
}

TEST_F(QuotaTest, OutageOfTheLedgerCostsAtMostOneAllowancePerRange) {
  run_task(split_prefix());
  expect_set_quota("p/", 500'000);
  expect_set_quota("trip", 500'000);
  put_object("p/deleted", 1000);
  const Request append{.kind = RequestKind::kAppend, .body = make_body(client.allocate_id(), 2 * kAllowanceBytes)};
  ASSERT_EQ(run_task(client.execute_request(trip, append)).outcome, Outcome::kSucceeded);
  simulator.run_for(1s);

  drops_reports = true;
  const uint64_t written_bytes = run_task(write_until_errors(ErrorCode::kUnavailable));
  EXPECT_EQ(written_bytes, 3 * kAllowanceBytes);
  EXPECT_EQ(run_task(client.execute_request(trip, append)).outcome, Outcome::kSucceeded);
  EXPECT_EQ(delete_object("p/deleted").outcome, Outcome::kSucceeded);
  put_object("unlimited", 100'000);

  drops_reports = false;
  EXPECT_GE(written_bytes + run_task(write_until_errors(ErrorCode::kQuotaExceeded)), 500'000);
}

TEST_F(QuotaTest, FullPrefixStaysFullAfterRestartsAndARebuild) {
  run_task(split_prefix());
  expect_set_quota("p/", 50'000);
  const uint64_t written_bytes = run_task(write_until_errors(ErrorCode::kQuotaExceeded));
  for (const bool rebuilds : {false, true}) {
    for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.crash_process();
    if (rebuilds) {
      lose_coordinator();
      expect_rebuild();
    }
    start_nodes(cluster.get_nodes(Role::kGateway));
    EXPECT_EQ(run_task(write_until_errors(ErrorCode::kQuotaExceeded)), 0);
    EXPECT_EQ(get_object_bytes("p/"), written_bytes);
  }
}

TEST_F(QuotaTest, RecordsOfAChangedQuotaAndOfADeletedBucketAreRemoved) {
  const auto count_records = [&] {
    const auto names = run_task(cluster.call_gateway<std::vector<std::string>>(
        [](GatewayThread thread) { return thread.system_records.list_records(std::string(kQuotaRecordPrefix)); }));
    return names.value().size();
  };
  for (const uint64_t max_bytes : {1, 2, 3}) expect_set_quota("a", max_bytes);
  expect_set_quota("b", 1);
  simulator.run_for(30s);
  EXPECT_EQ(count_records(), 2);
  ASSERT_EQ(run_task(client.execute_bucket_request(kMainBucket, RequestKind::kDelete)).outcome, Outcome::kSucceeded);
  simulator.run_for(30s);
  EXPECT_EQ(count_records(), 0);
  report_count = 0;
  simulator.run_for(5s);
  EXPECT_EQ(report_count, 0);
}

TEST_F(SingleRangeQuotaTest, EnforcesTenThousandQuotasAfterAFailover) {
  constexpr int kQuotaCount = 10'000;
  constexpr int kAdministratorCount = 500;
  const auto set_quotas = [&]() -> Task<> {
    TaskScope administrators;
    for (int first_index = 0; first_index < kAdministratorCount; ++first_index) {
      administrators.spawn([this, first_index]() -> Task<> {
        for (int index = first_index; index < kQuotaCount; index += kAdministratorCount)
          EXPECT_TRUE(co_await set_quota(cluster, fmt::format("{}/", index), 1 + index)) << index;
      });
    }
    co_await administrators.join_tasks();
  };
  run_task(set_quotas());
  Node& owner = get_gateway(/*is_owner=*/true);
  owner.process.crash_process();
  owner.process.start_process();
  simulator.run_for(3s);
  for (int index = 0; index < kQuotaCount; index += 99) {
    EXPECT_TRUE(run_task(try_put(fmt::format("{}/key", index), 2 + index)).has_error(ErrorCode::kQuotaExceeded));
    put_object(fmt::format("{}/key", index), 1 + index);
  }
}

// A new owner needs 2 ms per entry to load the index.
class SlowCountQuotaTest : public QuotaTest {
 protected:
  SlowCountQuotaTest() : QuotaTest(make_slow_config()) {}

  static ClusterConfig make_slow_config() {
    ClusterConfig config = make_single_range_config();
    config.cpu = CpuModel{.event_cost = 2ms};
    config.gateway.range.index.entries_per_step = 1;
    return config;
  }
};

TEST_F(SlowCountQuotaTest, NewOwnerAcceptsWritesBeforeItHasCounted) {
  for (int index = 0; index < 2000; ++index) put_object(fmt::format("p/{}", index), 1);
  expect_set_quota("p/", 500'000);
  simulator.run_for(35s);
  get_gateway(/*is_owner=*/true).process.crash_process();
  bool is_admitted_before_count = false;
  simulator.on_probe = [&](Process&, std::string_view name) {
    is_admitted_before_count |= name == "quota.write_admitted_before_count";
  };
  const Duration crash_time = simulator.get_time();
  run_task(retry_until_definite("write", 10s, [&] { return try_put("p/new", 1000); }));
  EXPECT_LT(simulator.get_time() - crash_time, 4s);
  EXPECT_TRUE(is_admitted_before_count);
  simulator.on_probe = nullptr;
  simulator.run_for(60s);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.start_process();
  simulator.run_for(5s);
  EXPECT_EQ(get_object_bytes("p/"), 3000);
}

class UnfinalizedQuotaTest : public QuotaTest {
 protected:
  UnfinalizedQuotaTest() : QuotaTest({.cluster_version = 1}) {}
};

TEST_F(UnfinalizedQuotaTest, QuotaCountsTheObjectsOfTheEarlierVersion) {
  append_chunks(3);
  EXPECT_TRUE(has_error(run_task(set_quota(cluster, "", 1)), ErrorCode::kNotImplemented));
  ASSERT_TRUE(run_task(cluster.get_admin_client().finalize_upgrade()));
  simulator.run_for(2s);
  expect_set_quota("", 4 * kChunkSize);
  append_chunks(1);
  EXPECT_TRUE(append_chunk().has_error(ErrorCode::kQuotaExceeded));
}

TEST_F(QuotaTest, BucketsAreCountedOnlyWhileQueriesArrive) {
  int expiration_count = 0;
  simulator.on_probe = [&](Process&, std::string_view name) {
    if (name == "quota.bucket_counts_expired") ++expiration_count;
  };
  put_object("a", 100);
  for (int index = 0; index < 2; ++index) {
    EXPECT_EQ(get_object_bytes(""), 100);
    simulator.run_for(6min);
  }
  EXPECT_EQ(expiration_count, 0);
  simulator.run_for(5min);
  EXPECT_EQ(expiration_count, cluster.read_roots().size());
  simulator.on_probe = nullptr;
  put_object("b", 20);
  EXPECT_EQ(get_object_bytes(""), 120);
}

}  // namespace
}  // namespace zonestore::simulation
