#include "s3/read_pacer.h"

#include <gtest/gtest.h>

#include <map>

#include "support/manual_runtime.h"

namespace zonestore {
namespace {

constexpr uint64_t kAppendBytes = 64'000;
constexpr double kGuaranteedRate = 1.5 * 1000 * kAppendBytes;

// Readers that never pause share a resource with 1,000 appends per second. The appends wait for its backlog.
class ReadPacerTest : public testing::Test {
 protected:
  void start_readers(uint64_t credential_hash, int stream_count, uint64_t batch_bytes = 1 << 18) {
    for (; stream_count > 0; --stream_count) {
      pacer_.add_stream();
      scope_.spawn([=, this]() -> Task<> {
        while (true) {
          if (!pacer_.try_admit_bytes(batch_bytes)) co_await pacer_.admit_bytes(credential_hash, batch_bytes);
          idle_time_ =
              std::max(idle_time_, runtime_.get_time()) + std::chrono::round<Duration>(1s * batch_bytes / capacity_);
          co_await runtime_.sleep_until(idle_time_);
          read_bytes_[credential_hash] += static_cast<double>(batch_bytes);
        }
      });
    }
  }

  void start_appends() {
    scope_.spawn([this]() -> Task<> {
      while (true) {
        co_await runtime_.sleep_for(1ms);
        latencies_.push_back(5ms + std::max(Duration(), idle_time_ - runtime_.get_time()));
        pacer_.record_append(kAppendBytes, latencies_.back());
      }
    });
    runtime_.run_for(2s);
  }

  double measure_read_rate() {
    runtime_.run_for(5s);
    read_bytes_.clear();
    latencies_.clear();
    runtime_.run_for(10s);
    return read_bytes_[0] / 10;
  }

  ManualRuntime runtime_;
  ReadPacer pacer_{runtime_};
  double capacity_ = 1e9;
  TimePoint idle_time_;
  std::map<uint64_t, double> read_bytes_;
  std::vector<Duration> latencies_;
  TaskScope scope_;
};

TEST_F(ReadPacerTest, DoesNotLimitReadsWithoutAppends) {
  start_readers(0, 128);
  EXPECT_GT(measure_read_rate(), 0.99 * capacity_);
}

TEST_F(ReadPacerTest, DoesNotLimitALoneStream) {
  start_appends();
  start_readers(0, 1, /*batch_bytes=*/4 << 20);
  EXPECT_GT(measure_read_rate(), 0.99 * capacity_);
}

TEST_F(ReadPacerTest, GivesReadsTheSpareCapacityWithoutABacklog) {
  start_appends();
  start_readers(0, 512);  // Unpaced, they would delay each append by 134 ms.
  EXPECT_GT(measure_read_rate(), 0.6 * capacity_);
  std::ranges::sort(latencies_);
  EXPECT_LT(latencies_[latencies_.size() / 2], 6ms);
  EXPECT_LT(latencies_.back(), 30ms);
}

TEST_F(ReadPacerTest, GuaranteesARateEvenIfAppendsSuffer) {
  capacity_ = kGuaranteedRate;
  start_appends();
  start_readers(0, 128);
  EXPECT_GT(measure_read_rate(), 0.95 * kGuaranteedRate);
}

TEST_F(ReadPacerTest, DividesTheRateEquallyAmongCredentials) {
  start_appends();
  start_readers(0, 16);
  start_readers(1, 128, /*batch_bytes=*/1 << 20);
  measure_read_rate();
  EXPECT_NEAR(read_bytes_[0] / read_bytes_[1], 1, 0.1);
}

}  // namespace
}  // namespace zonestore
