#include "runtime/batch_pacer.h"

#include <gtest/gtest.h>

#include <functional>
#include <queue>
#include <random>

#include "runtime/runtime.h"

namespace zonestore {
namespace {

// Models gateway threads that each receive random requests. A write takes longer if its sender or its owner batches.
class BatchPacerTest : public testing::Test {
 protected:
  static constexpr size_t kThreadCount = 12;
  static constexpr Duration kLatency = 700us;

  struct Thread {
    BatchPacer pacer;
    TimePoint response_time;  // Of its last request.
  };

  // Returns the write's latency.
  Duration send_write() {
    Thread& sender = threads[random() % kThreadCount];
    const BatchPacer& owner = threads[random() % kThreadCount].pacer;
    sender.pacer.record_write(now, now.time_since_epoch() / 1ms, /*is_concurrent=*/sender.response_time > now);
    const Duration latency =
        kLatency + sender.pacer.get_loop_period(now) + owner.get_loop_period(now) + (owner.get_round_interval(now) / 2);
    sender.response_time = std::max(sender.response_time, now + latency);
    return latency;
  }

  // Returns the share of the writes that were delayed.
  double run_open_loop(double rate, Duration duration) {
    std::exponential_distribution<double> distribution(rate);
    double delayed_count = 0;
    double count = 0;
    for (const TimePoint end_time = now + duration; now < end_time; ++count) {
      now += Duration(std::llround(1e9 * distribution(random)));
      delayed_count += send_write() > kLatency + 2ms ? 1 : 0;
    }
    return delayed_count / count;
  }

  // Returns the rate as a share of the rate without batching.
  double run_closed_loop(int client_count, Duration duration) {
    std::priority_queue<TimePoint, std::vector<TimePoint>, std::greater<>> send_times;
    for (int index = 0; index < client_count; ++index) send_times.push(now + (index * kLatency / client_count));
    double count = 0;
    for (const TimePoint end_time = now + duration; now < end_time; ++count) {
      now = send_times.top();
      send_times.pop();
      send_times.push(now + send_write());
    }
    return count * to_seconds(kLatency) / to_seconds(duration) / client_count;
  }

  TimePoint now{1h};
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  std::array<Thread, kThreadCount> threads;
};

TEST_F(BatchPacerTest, BatchesTheWritesOfAnOpenLoop) {
  for (const double rate : {6'000, 25'000, 10'000}) {
    run_open_loop(rate, 2s);
    EXPECT_GT(run_open_loop(rate, 20s), 0.95) << "rate=" << rate;
  }
}

TEST_F(BatchPacerTest, DoesNotDelayALowRate) { EXPECT_EQ(run_open_loop(1'200, 20s), 0); }

TEST_F(BatchPacerTest, ClosedLoopKeepsItsRate) {
  for (const int client_count : {1, 2, 4, 8, 16, 32, 64}) {
    EXPECT_GT(run_closed_loop(client_count, 20s), 0.95) << "client_count=" << client_count;
  }
}

TEST_F(BatchPacerTest, ResumesAfterAClosedLoop) {
  run_closed_loop(8, 10s);
  run_open_loop(10'000, 4s);
  EXPECT_GT(run_open_loop(10'000, 4s), 0.9);
}

TEST_F(BatchPacerTest, ContinuesAfterAStall) {
  run_open_loop(10'000, 6s);
  now += 300ms;
  EXPECT_GT(run_open_loop(10'000, 500ms), 0.9);
}

TEST_F(BatchPacerTest, EndsIfAClosedLoopReplacesAnOpenLoopOfTheSameRate) {
  run_open_loop(10'000, 6s);
  run_closed_loop(90, 16s);
  EXPECT_GT(run_closed_loop(90, 8s), 0.95);
}

TEST_F(BatchPacerTest, NeverTriesWithALoneClient) {
  BatchPacer pacer;
  for (const TimePoint end_time = now + 2s; now < end_time; now += kLatency) {
    pacer.record_write(now, now.time_since_epoch() / 1ms, /*is_concurrent=*/false);
    ASSERT_EQ(pacer.get_round_interval(now), 0ms);
  }
}

TEST_F(BatchPacerTest, ExemptionSuspendsOnlyTheLoopPeriod) {
  run_open_loop(10'000, 3s);
  BatchPacer& pacer = threads.front().pacer;
  {
    const BatchPacer::Exemption exemption(pacer);
    EXPECT_EQ(pacer.get_loop_period(now), 0ms);
    EXPECT_GE(pacer.get_round_interval(now), 8ms);
  }
  EXPECT_GE(pacer.get_loop_period(now), 2ms);
}

}  // namespace
}  // namespace zonestore
