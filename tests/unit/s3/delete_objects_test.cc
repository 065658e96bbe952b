#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "http/message_reader.h"
#include "support/fake_s3_environment.h"

namespace zonestore {
namespace {

// The bucket is deleted as soon as its only object is.
struct SingleObjectService : EmptyObjectService {
  Task<Result<void>> delete_object(ObjectName /*name*/, pb::WriteConditions /*conditions*/) override {
    if (std::exchange(has_object, false)) co_return {};
    co_return error;
  }

  bool has_object = true;
  Result<void> error = make_error(ErrorCode::kNoSuchBucket, "the bucket does not exist");
};

std::string delete_two_objects(SingleObjectService& objects) {
  FakeS3Environment environment;
  environment.service = S3Service::create(environment.runtime, environment.keys, objects, environment.config);
  const FakeRequest request =
      environment.sign_request({.method = "POST",
                                .target = "/bucket?delete",
                                .body = "<Delete><Object><Key>a</Key></Object><Object><Key>b</Key></Object></Delete>"},
                               environment.root_credentials);
  return environment.send_request(request);
}

TEST(DeleteObjectsTest, FailsForMissingBucketOnlyIfNothingWasDeleted) {
  SingleObjectService objects;
  EXPECT_THAT(delete_two_objects(objects), testing::HasSubstr("<Deleted><Key>a</Key></Deleted>"));
  EXPECT_THAT(delete_two_objects(objects), testing::HasSubstr("<Error><Code>NoSuchBucket</Code>"));
}

TEST(DeleteObjectsTest, RetryableErrorOfOneKeyFailsTheRequestWithAnUnknownOutcome) {
  SingleObjectService objects;
  objects.error = make_error(ErrorCode::kOverloaded, "the owner is overloaded");
  const std::string response = delete_two_objects(objects);
  EXPECT_THAT(response, testing::HasSubstr("<Error><Code>SlowDown</Code>"));
  EXPECT_THAT(response, testing::Not(testing::HasSubstr("overloaded")));
}

TEST(DeleteObjectsTest, OnlyARefusalWithoutAnEffectNamesOverload) {
  for (const ErrorCode code : {ErrorCode::kOverloaded, ErrorCode::kUnknownOutcome}) {
    SingleObjectService objects;
    objects.has_object = false;
    objects.error = make_error(code, "a later step failed: the owner is overloaded");
    FakeS3Environment environment;
    environment.service = S3Service::create(environment.runtime, environment.keys, objects, environment.config);
    const std::string response = environment.send_request(
        environment.sign_request({.method = "DELETE", .target = "/bucket/a"}, environment.root_credentials));
    EXPECT_THAT(response, testing::HasSubstr("a later step failed"));
    EXPECT_EQ(response.contains("overloaded"), code == ErrorCode::kOverloaded);
  }
}

// Like an overloaded owner, it refuses a fraction of the keys while too many are in progress.
struct SheddingService : EmptyObjectService {
  explicit SheddingService(Runtime& service_runtime) : runtime(service_runtime) {}

  Task<Result<void>> delete_object(ObjectName /*name*/, pb::WriteConditions /*conditions*/) override {
    const bool is_refused = ++active_count > 1024 && runtime.generate_random() % 10 == 0;
    co_await runtime.sleep_for(100ms);
    --active_count;
    if (is_refused) co_return make_error(ErrorCode::kOverloaded, "the owner is overloaded");
    ++deleted_count;
    co_return {};
  }

  Runtime& runtime;
  size_t active_count = 0;
  size_t deleted_count = 0;
};

TEST(DeleteObjectsTest, ExcessIsRefusedAsWholeRequests) {
  constexpr size_t kKeyCount = 1000;
  constexpr size_t kRequestCount = 64;
  FakeS3Environment environment;
  SheddingService objects(environment.runtime);
  environment.service = S3Service::create(environment.runtime, environment.keys, objects, environment.config);
  std::string body = "<Delete>";
  for (size_t index = 0; index < kKeyCount; ++index) body += fmt::format("<Object><Key>{}</Key></Object>", index);
  const FakeRequest request = environment.sign_request(
      {.method = "POST", .target = "/bucket?delete", .body = body + "</Delete>"}, environment.root_credentials);
  std::deque<FakeExchange> exchanges;
  TaskScope scope;
  while (exchanges.size() < kRequestCount)
    scope.spawn(environment.service->handle_request(exchanges.emplace_back(request)));
  environment.runtime.run_task(scope.join_tasks());

  const auto count_responses = [&](std::string_view text) -> size_t {
    return std::ranges::count_if(exchanges,
                                 [&](const auto& exchange) { return exchange.response_body.contains(text); });
  };
  const size_t success_count = count_responses("<DeleteResult");
  EXPECT_GT(success_count, kRequestCount / 2);
  EXPECT_LT(success_count, kRequestCount);
  EXPECT_EQ(count_responses("overloaded"), kRequestCount - success_count);
  EXPECT_EQ(objects.deleted_count, success_count * kKeyCount);
  EXPECT_THAT(environment.send_request(request), testing::HasSubstr("<DeleteResult"));
}

// Like RangeClient for a key that has changed recently.
struct CloseAwaitingService : EmptyObjectService {
  Task<Result<void>> delete_object(ObjectName name, pb::WriteConditions /*conditions*/) override {
    co_await wait_for_close(name.caller);
    co_return {};
  }
};

TEST(DeleteObjectsTest, QueuedRequestsAwaitTheirClosesConcurrently) {
  FakeS3Environment environment;
  CloseAwaitingService objects;
  environment.service = S3Service::create(environment.runtime, environment.keys, objects, environment.config);
  const FakeRequest request = environment.sign_request(
      {.method = "POST", .target = "/bucket?delete", .body = "<Delete><Object><Key>key</Key></Object></Delete>"},
      environment.root_credentials);
  const TimePoint start_time = environment.runtime.get_time();
  std::deque<FakeExchange> exchanges;
  TaskScope scope;
  while (exchanges.size() < 200) scope.spawn(environment.service->handle_request(exchanges.emplace_back(request)));
  environment.runtime.run_task(scope.join_tasks());

  EXPECT_EQ((environment.runtime.get_time() - start_time) / environment.config.close_wait, 1);
  EXPECT_THAT(exchanges.back().response_body, testing::HasSubstr("<DeleteResult"));
}

}  // namespace
}  // namespace zonestore
