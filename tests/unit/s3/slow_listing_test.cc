#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/fake_s3_environment.h"

namespace zonestore {
namespace {

// Each listing takes `step_count` range requests of 100 ms, and then returns `result`.
struct SlowListingService : EmptyObjectService {
  Task<Result<ListPage>> list_objects(ListQuery query) override {
    for (int index = 0; index < step_count; ++index) {
      if (index > 0 && query.report_progress) ZS_CO_TRY(co_await query.report_progress());
      co_await runtime->sleep_for(index == 0 ? first_step_duration : 100ms);
    }
    co_return result;
  }
  Task<Result<ListPage>> list_multipart_uploads(ListQuery query) override { return list_objects(std::move(query)); }

  Runtime* runtime = nullptr;
  int step_count = 0;
  Duration first_step_duration = 100ms;
  Result<ListPage> result;
};

struct TimedExchange : FakeExchange {
  TimedExchange(Runtime& exchange_runtime, const FakeRequest& request)
      : FakeExchange(request), runtime(exchange_runtime) {}

  ReadyOrTask<Result<void>> write_body(BufferChain bytes) override {
    longest_gap = std::max(longest_gap, runtime.get_time() - std::exchange(write_time, runtime.get_time()));
    return FakeExchange::write_body(std::move(bytes));
  }

  Runtime& runtime;
  TimePoint write_time = runtime.get_time();
  Duration longest_gap{};
};

// The parameter is the request's target.
struct SlowListingTest : testing::TestWithParam<const char*> {
  SlowListingTest() {
    objects.runtime = &environment.runtime;
    environment.service = S3Service::create(environment.runtime, environment.keys, objects, environment.config);
  }

  std::unique_ptr<TimedExchange> send_listing_request(int step_count) {
    objects.step_count = step_count;
    request = environment.sign_request({.target = GetParam()}, environment.root_credentials);
    auto exchange = std::make_unique<TimedExchange>(environment.runtime, request);
    environment.runtime.run_task(environment.service->handle_request(*exchange));
    return exchange;
  }

  SlowListingService objects;
  FakeS3Environment environment;
  FakeRequest request;
};

TEST_P(SlowListingTest, SendsWhitespaceUntilThePageIsComplete) {
  std::string expected_body = send_listing_request(/*step_count=*/1)->response_body;
  ASSERT_THAT(expected_body, testing::HasSubstr("<IsTruncated>false</IsTruncated>"));
  const auto exchange = send_listing_request(/*step_count=*/1000);
  EXPECT_LT(to_seconds(exchange->longest_gap), 2);
  EXPECT_FALSE(exchange->is_aborted);
  std::erase(expected_body, ' ');
  std::erase(exchange->response_body, ' ');
  EXPECT_EQ(exchange->response_body, expected_body);
}

TEST_P(SlowListingTest, EarlyErrorGetsAnErrorResponse) {
  objects.result = make_error(ErrorCode::kOverloaded, "the owner is overloaded");
  const auto exchange = send_listing_request(/*step_count=*/5);
  EXPECT_FALSE(exchange->is_aborted);
  EXPECT_THAT(exchange->response_body, testing::HasSubstr("<Error><Code>SlowDown</Code>"));
}

TEST_P(SlowListingTest, ErrorAfterTheWaitForAnOwnerGetsAnErrorResponse) {
  objects.first_step_duration = 3s;
  objects.result = make_error(ErrorCode::kOverloaded, "the owner is overloaded");
  const auto exchange = send_listing_request(/*step_count=*/5);
  EXPECT_FALSE(exchange->is_aborted);
  EXPECT_THAT(exchange->response_body, testing::HasSubstr("<Error><Code>SlowDown</Code>"));
}

TEST_P(SlowListingTest, LateErrorClosesTheConnectionWithinTheRootElement) {
  objects.result = make_error(ErrorCode::kOverloaded, "the owner is overloaded");
  const auto exchange = send_listing_request(/*step_count=*/50);
  EXPECT_TRUE(exchange->is_aborted);
  EXPECT_THAT(exchange->response_body, testing::HasSubstr("<List"));
  EXPECT_THAT(exchange->response_body, testing::Not(testing::HasSubstr("</")));
}

INSTANTIATE_TEST_SUITE_P(AllListings, SlowListingTest,
                         testing::Values("/bucket", "/bucket?list-type=2", "/bucket?versions", "/bucket?uploads"));

}  // namespace
}  // namespace zonestore
