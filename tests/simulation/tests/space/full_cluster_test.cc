#include <gtest/gtest.h>

#include <set>

#include "gateway/system_records.h"
#include "simulation/runner/test_harness.h"
#include "simulation/tests/scenario_seed.h"
#include "simulation/workload/workload.h"

namespace zonestore::simulation {
namespace {

constexpr const char* kFullBucket = "full";

// The keys are long and the values short, so the records that delete them need more space than the reserve has.
class FullClusterTest : public testing::Test, public TestHarness {
 protected:
  explicit FullClusterTest(uint64_t seed = get_scenario_seed(), uint32_t zone_count = 96,
                           uint64_t zone_capacity_bytes = 512 << 10)
      : TestHarness(seed, {.geometry{.zone_count = zone_count, .zone_capacity_bytes = zone_capacity_bytes}},
                    get_scenario_trace_level()) {
    run_task(create_bucket(kMainBucket));
    run_task(create_bucket(kFullBucket));
  }

  void TearDown() override {
    durability.trace_segments();
    run_task(retry_until_success("free the deleted data", 60s, [&]() -> Task<Problem> {
      const Result<pb::ClusterStatus> status = co_await cluster.get_admin_client().get_status();
      if (!status) co_return status.error().message;
      if (status->live_bytes() < status->capacity_bytes() / 4) co_return std::nullopt;
      co_return fmt::format("live_bytes={}", status->live_bytes());
    }));
    const auto put_large_object = [&] { return put_object({kMainBucket, "key"}, 1 << 20); };
    EXPECT_EQ(run_task(retry_until_definite("write again", 10s, put_large_object)).outcome, Outcome::kSucceeded);
    EXPECT_EQ(simulator.get_violation().value_or(""), "");
  }

  // Key order is unrelated to write order, so deletes empty no segment until the end.
  std::string make_key() { return fmt::format("{:x<1000}", cluster.get_client_process().generate_random()); }

  Task<Response> put_object(ObjectName name, size_t size) {
    return client.execute_request(std::move(name),
                                  {.kind = RequestKind::kPut, .body = make_body(client.allocate_id(), size)});
  }

  static Task<> run_clients(int client_count, std::function<Task<>()> run_client) {
    TaskScope scope;
    for (int count = 0; count < client_count; ++count) scope.spawn(run_client());
    co_await scope.join_tasks();
  }

  std::set<std::string> fill_cluster(size_t object_size) {
    std::set<std::string> keys;
    run_task(run_clients(8, [&]() -> Task<> {
      while (true) {
        const Response response = co_await put_object({kFullBucket, *keys.insert(make_key()).first}, object_size);
        if (response.has_error(ErrorCode::kNoSpace)) co_return;
      }
    }));
    return keys;
  }

  void delete_objects(std::set<std::string> keys) {
    run_task(run_clients(128, [&]() -> Task<> {
      while (!keys.empty()) {
        const ObjectName name{kFullBucket, keys.extract(keys.begin()).value()};
        co_await retry_until_definite("delete an object", 10s,
                                      [&] { return client.execute_request(name, {.kind = RequestKind::kDelete}); });
      }
    }));
  }

  void fill_and_delete_objects(size_t object_size) { delete_objects(fill_cluster(object_size)); }

  // The result does not compress.
  std::string make_random_bytes(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(cluster.get_client_process().generate_random());
    return bytes;
  }

  // Calls `change` with rising indexes, below `max_count`. Returns whether a full cluster has ended that.
  bool repeat_until_full(size_t max_count, std::function<Task<Result<void>>(ObjectService&, size_t)> change) {
    size_t next_index = 0;
    bool is_full = false;
    run_task(run_clients(8, [&]() -> Task<> {
      while (!is_full && next_index < max_count) {
        const Result<void> result = co_await cluster.call_gateway<void>(
            [&change, index = next_index++](GatewayThread thread) { return change(thread.service, index); });
        is_full |= has_error(result, ErrorCode::kNoSpace);
      }
    }));
    return is_full;
  }
};

TEST_F(FullClusterTest, DeletesABucketOfAbandonedUploads) {
  run_task(run_clients(8, [&]() -> Task<> {
    while (true) {
      const ObjectName name{kFullBucket, make_key()};
      const Result<uint64_t> multipart_id = co_await client.create_multipart(name, {});
      if (has_error(multipart_id, ErrorCode::kNoSpace)) co_return;
      if (multipart_id) co_await client.upload_part(name, *multipart_id, 1, make_body(client.allocate_id(), 4000));
    }
  }));
  run_task(retry_until_definite("delete the bucket", 10s,
                                [&] { return client.execute_bucket_request(kFullBucket, RequestKind::kDelete); }));
}

TEST_F(FullClusterTest, DeletesEveryObjectInABurst) { fill_and_delete_objects(4000); }

TEST_F(FullClusterTest, TagsDoNotUseUpTheReserve) {
  const std::set<std::string> keys = fill_cluster(30'000);
  const std::vector<std::string> tagged_keys(keys.begin(), keys.end());
  repeat_until_full(keys.size(), [&](ObjectService& service, size_t index) {
    pb::ObjectAttributes attributes;
    attributes.add_tags()->set_value(make_random_bytes(15'000));
    return service.set_tags({kFullBucket, tagged_keys[index]}, std::move(attributes), /*conditions=*/{});
  });
  delete_objects(keys);
}

TEST_F(FullClusterTest, BucketsAndTheirSettingsDoNotUseUpTheReserve) {
  constexpr size_t kBucketCount = 300;
  const auto create = [](ObjectService& service, size_t index) {
    return service.create_bucket(fmt::format("bucket-{}", index), {}, nullptr);
  };
  repeat_until_full(kBucketCount, create);
  const std::set<std::string> keys = fill_cluster(30'000);
  repeat_until_full(kBucketCount, [&](ObjectService& service, size_t index) {
    const auto add_document = [value = make_random_bytes(60'000)](pb::BucketSettings& settings) {
      settings.add_documents()->set_value(value);
    };
    return service.update_bucket(fmt::format("bucket-{}", index), add_document, nullptr);
  });
  EXPECT_TRUE(repeat_until_full(50'000, create));
  EXPECT_TRUE(
      run_task(client.execute_bucket_request(kFullBucket, RequestKind::kPut)).has_error(ErrorCode::kAlreadyExists));
  delete_objects(keys);
}

TEST_F(FullClusterTest, LifecycleRulesUseOnlyPartOfTheReserve) {
  constexpr size_t kBucketCount = 300;
  repeat_until_full(kBucketCount, [](ObjectService& service, size_t index) {
    return service.create_bucket(fmt::format("bucket-{}", index), {}, nullptr);
  });
  const std::set<std::string> keys = fill_cluster(30'000);
  const auto add_rule = [&](ObjectService& service, size_t index) {
    const auto modify = [prefix = make_random_bytes(40'000)](pb::BucketSettings& settings) {
      settings.add_lifecycle_rules()->set_prefix(prefix);
    };
    return service.update_bucket(fmt::format("bucket-{}", index), modify, nullptr);
  };
  EXPECT_TRUE(repeat_until_full(kBucketCount, add_rule));
  delete_objects(keys);
}

TEST_F(FullClusterTest, OpenAndAbortedUploadsDoNotBlockDeletes) {
  std::map<size_t, uint64_t> upload_ids;
  const auto make_name = [](size_t index) { return ObjectName{kMainBucket, fmt::format("upload-{}", index)}; };
  repeat_until_full(8000, [&](ObjectService& service, size_t index) -> Task<Result<void>> {
    pb::UploadInfo upload;
    upload.set_attributes(make_random_bytes(2000));
    ZS_CO_ASSIGN(upload_ids[index], co_await service.create_multipart(make_name(index), std::move(upload)));
    co_return {};
  });
  const std::set<std::string> keys = fill_cluster(65'536);
  std::erase_if(upload_ids, [](const auto& entry) { return entry.first % 4 != 0; });
  run_task(run_clients(8, [&]() -> Task<> {
    while (!upload_ids.empty()) {
      const auto upload = upload_ids.extract(upload_ids.begin());
      co_await retry_until_success("abort an upload", 10s, [&]() -> Task<Problem> {
        const Result<void> aborted = co_await client.abort_multipart(make_name(upload.key()), upload.mapped());
        co_return aborted ? Problem() : aborted.error().message;
      });
    }
  }));
  delete_objects(keys);
}

// The parameters are an offset of the seed, and the object size. An index table is larger than the reserve.
class SmallZoneFullClusterTest : public FullClusterTest,
                                 public testing::WithParamInterface<std::tuple<uint64_t, size_t>> {
 protected:
  SmallZoneFullClusterTest()
      : FullClusterTest(get_scenario_seed() + std::get<0>(GetParam()),
                        /*zone_count=*/std::get<1>(GetParam()) < 4000 ? 96 : 256,
                        /*zone_capacity_bytes=*/256 << 10) {}
};

TEST_P(SmallZoneFullClusterTest, DeletesEveryObjectInABurst) { fill_and_delete_objects(std::get<1>(GetParam())); }

INSTANTIATE_TEST_SUITE_P(SeedsAndSizes, SmallZoneFullClusterTest,
                         testing::Combine(testing::Values(0, 1, 2), testing::Values(0, 500, 4000)));
// Seed 20 stalled in a merge of eight runs.
INSTANTIATE_TEST_SUITE_P(Regressions, SmallZoneFullClusterTest, testing::Values(std::tuple<uint64_t, size_t>(13, 0)));

// The parameters are the zone capacity and the object size.
class ReserveLimitTest : public FullClusterTest, public testing::WithParamInterface<std::tuple<uint64_t, size_t>> {
 protected:
  ReserveLimitTest() : FullClusterTest(get_scenario_seed(), /*zone_count=*/96, std::get<0>(GetParam())) {}
};

TEST_P(ReserveLimitTest, DeletesEveryObjectWithRulesAndSystemRecordsAtTheirLimits) {
  const auto [zone_capacity_bytes, object_size] = GetParam();
  constexpr size_t kBucketCount = 30;
  repeat_until_full(kBucketCount, [](ObjectService& service, size_t index) {
    return service.create_bucket(fmt::format("bucket-{}", index), {}, nullptr);
  });
  const std::set<std::string> keys = fill_cluster(object_size);
  EXPECT_TRUE(repeat_until_full(5000, [&](ObjectService& service, size_t index) {
    const auto modify = [prefix = make_random_bytes(2000)](pb::BucketSettings& settings) {
      settings.add_lifecycle_rules()->set_prefix(prefix);
    };
    return service.update_bucket(fmt::format("bucket-{}", index % kBucketCount), modify, nullptr);
  }));
  // Each record has its own round of the log, as with consecutive commands.
  size_t record_count = 0;
  for (Result<void> result; !has_error(result, ErrorCode::kNoSpace); record_count += result ? 1 : 0) {
    ASSERT_LT(record_count, zone_capacity_bytes / 1000);
    result = run_task(cluster.call_gateway<void>([name = make_random_bytes(58)](GatewayThread thread) {
      return thread.system_records.add_records_to_reserve({name});
    }));
  }
  EXPECT_GT(record_count, zone_capacity_bytes / 4000);
  delete_objects(keys);
}

INSTANTIATE_TEST_SUITE_P(Sizes, ReserveLimitTest,
                         testing::Values(std::tuple<uint64_t, size_t>(256 << 10, 0),
                                         std::tuple<uint64_t, size_t>(512 << 10, 4000),
                                         std::tuple<uint64_t, size_t>(2 << 20, 100'000)));

}  // namespace
}  // namespace zonestore::simulation
