#include <gtest/gtest.h>

#include "http/client.h"
#include "unit/http/http_test_fixture.h"

namespace zonestore {
namespace {

// The server's thread batches for the whole test.
class HttpServerBatchingTest : public HttpTestFixture {
 protected:
  static constexpr int kRequestCount = 8;

  HttpServerBatchingTest() {
    const TimePoint time = loop.get_time() + 1h;
    for (int count = 0; count < 125; ++count) loop.batch_pacer.record_write(time, 1750, /*is_concurrent=*/true);
    loop.batch_pacer.record_write(time + 250ms, 2000, /*is_concurrent=*/true);
  }

  // Returns the shortest duration of kRequestCount sequential requests, on a connection that has carried a GET.
  Duration measure_requests(std::string method) {
    return loop.run_task(loop.run_blocking([address = start_server(), method] {
      EventLoop client_loop;
      const auto client = HttpClient::create(client_loop, {.address = address});
      EXPECT_TRUE(client_loop.run_task(client->send_request({.target = "/"})));
      Duration shortest = Duration::max();
      for (int trial = 0; trial < 25; ++trial) {
        const TimePoint start_time = TimePoint::clock::now();
        for (int count = 0; count < kRequestCount; ++count)
          EXPECT_TRUE(client_loop.run_task(client->send_request({.method = method, .target = "/"})));
        shortest = std::min(shortest, TimePoint::clock::now() - start_time);
      }
      return shortest;
    }));
  }

  // No sequence of requests that each wait for a poll can be faster.
  Duration get_batched_duration() { return (kRequestCount - 1) * loop.batch_pacer.get_loop_period(loop.get_time()); }
};

TEST_F(HttpServerBatchingTest, ReadEndsThePeriod) { EXPECT_LT(measure_requests("GET"), get_batched_duration() * 0.9); }

TEST_F(HttpServerBatchingTest, WriteWaitsForThePeriod) {
  ASSERT_GT(get_batched_duration(), 10ms);
  EXPECT_GT(measure_requests("PUT"), get_batched_duration() * 0.9);
}

}  // namespace
}  // namespace zonestore
