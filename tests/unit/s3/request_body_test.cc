#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/fake_s3_environment.h"

namespace zonestore {
namespace {

TEST(RequestBodyTest, TinyAwsChunksAlternateWithBackgroundWork) {
  constexpr size_t kChunkCount = 20'000;
  FakeS3Environment environment;
  FakeRequest request{.method = "PUT"};
  request.headers.emplace_back("x-amz-decoded-content-length", std::to_string(kChunkCount));
  request.headers.emplace_back("x-amz-write-offset-bytes", "0");  // A PUT would also wait for its MD5.
  for (size_t index = 0; index < kChunkCount; ++index) request.body += "1\r\nx\r\n";
  request.body += "0\r\n\r\n";
  request = environment.sign_request(request, environment.root_credentials, "STREAMING-UNSIGNED-PAYLOAD-TRAILER");

  environment.send_request(request);  // The first request also waits for the access keys.
  const size_t expected_step_count = ((request.body.size() - kChunkCount) / kChunkFramingBytesPerStep) - 1;
  size_t step_count = 0;
  TaskScope background_work;
  background_work.spawn([&]() -> Task<> {
    for (; step_count < expected_step_count; ++step_count) co_await environment.runtime.wait_for_step();
  });
  size_t step_count_at_response = 0;
  FakeExchange exchange(request);
  const auto send_request = [&]() -> Task<> {
    co_await environment.service->handle_request(exchange);
    step_count_at_response = step_count;
  };
  environment.runtime.run_task(send_request());
  EXPECT_THAT(exchange.response_body, testing::HasSubstr("NoSuchBucket"));
  EXPECT_EQ(step_count_at_response, expected_step_count);
}

}  // namespace
}  // namespace zonestore
