#include "range/round_pacer.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

class RoundPacerTest : public testing::Test {
 protected:
  void add_requests(int request_count) {
    for (int index = 0; index < request_count; ++index) pacer.add_request(/*payload_bytes=*/100);
  }

  void run_rounds(int requests_per_round, Duration latency) {
    for (int index = 0; index < 100; ++index) {
      add_requests(requests_per_round);
      pacer.end_round(pacer.start_round(now), latency);
    }
  }

  Duration get_delay(Duration batch_interval = {}) const {
    return std::max(pacer.get_send_time(/*max_interval=*/3ms, batch_interval), now) - now;
  }

  const TimePoint now = TimePoint(1h);
  RoundPacer pacer;
};

TEST_F(RoundPacerTest, DoesNotDelaySequentialClientAfterBurst) {
  run_rounds(50, 5ms);
  run_rounds(1, 5ms);
  add_requests(1);
  EXPECT_EQ(get_delay(), 0ms);
}

TEST_F(RoundPacerTest, DelaysRoundUntilUsualConcurrencyIsQueued) {
  run_rounds(4, 5ms);
  add_requests(3);
  EXPECT_EQ(get_delay(), 3ms);
  add_requests(1);
  EXPECT_EQ(get_delay(), 0ms);
}

TEST_F(RoundPacerTest, DoesNotDelayWhenRoundsAreFast) {
  run_rounds(4, 100us);
  add_requests(1);
  EXPECT_EQ(get_delay(), 0ms);
}

TEST_F(RoundPacerTest, BatchIntervalDelaysEachRoundWithoutAnUrgentRequest) {
  run_rounds(1, 100us);
  add_requests(5);
  EXPECT_EQ(get_delay(/*batch_interval=*/8ms), 8ms);
  pacer.mark_urgent();
  EXPECT_EQ(get_delay(/*batch_interval=*/8ms), 0ms);
  run_rounds(1, 100us);
  add_requests(1);
  EXPECT_EQ(get_delay(/*batch_interval=*/8ms), 8ms);
}

TEST_F(RoundPacerTest, DoesNotDelayLargePayload) {
  run_rounds(4, 5ms);
  pacer.add_request(uint64_t{1} << 20);
  EXPECT_EQ(get_delay(), 0ms);
}

}  // namespace
}  // namespace zonestore
