#include "target/copy_pacer.h"

#include <gtest/gtest.h>

#include "runtime/task_scope.h"
#include "support/manual_runtime.h"

namespace zonestore {
namespace {

constexpr double kConcurrency = 3;

class CopyPacerTest : public testing::Test {
 protected:
  void start_workers(int count, pb::CopyPriority priority, Duration batch_duration) {
    for (; count > 0; --count) {
      scopes.at(priority).spawn([=, this]() -> Task<> {
        while (true) {
          co_await runtime.sleep_for(batch_duration);
          busy_durations.at(priority) += batch_duration;
          co_await runtime.sleep_for(pacer.charge_batch(runtime.get_time(), priority, batch_duration, kConcurrency));
        }
      });
    }
  }

  double measure_concurrency(pb::CopyPriority priority) {
    runtime.run_for(1s);
    busy_durations = {};
    runtime.run_for(10s);
    return to_seconds(busy_durations.at(priority)) / 10;
  }

  ManualRuntime runtime;
  CopyPacer pacer;
  std::array<Duration, pb::CopyPriority_ARRAYSIZE> busy_durations{};
  std::array<TaskScope, pb::CopyPriority_ARRAYSIZE> scopes;
};

TEST_F(CopyPacerTest, KeepsTheConcurrencyAtAnySpeedAndWorkerCount) {
  for (const auto& [worker_count, batch_duration] : {std::pair(6, 1ms), std::pair(200, 1ms), std::pair(50, 40ms)}) {
    scopes.at(pb::COPY_PRIORITY_REPAIR).cancel_tasks();
    start_workers(worker_count, pb::COPY_PRIORITY_REPAIR, batch_duration);
    EXPECT_NEAR(measure_concurrency(pb::COPY_PRIORITY_REPAIR), kConcurrency, 0.1) << worker_count;
  }
}

TEST_F(CopyPacerTest, RepairYieldsToLastCopiesAndResumesAtOnce) {
  start_workers(20, pb::COPY_PRIORITY_REPAIR, 1ms);
  start_workers(20, pb::COPY_PRIORITY_LAST_COPY, 1ms);
  EXPECT_NEAR(measure_concurrency(pb::COPY_PRIORITY_LAST_COPY), 4 * kConcurrency, 0.1);
  EXPECT_NEAR(measure_concurrency(pb::COPY_PRIORITY_REPAIR), 0.08, 0.02);
  scopes.at(pb::COPY_PRIORITY_LAST_COPY).cancel_tasks();
  EXPECT_NEAR(measure_concurrency(pb::COPY_PRIORITY_REPAIR), kConcurrency, 0.1);
}

// Returns the megabytes per second that 24 workers free, with batches that free 1 MB in 1 ms.
double measure_collection_rate(uint64_t log_megabytes_per_second) {
  ManualRuntime runtime;
  CollectionPacer pacer;
  const TimePoint start_time = runtime.get_time();
  double batch_count = 0;
  TaskScope workers;
  for (int index = 0; index < 24; ++index) {
    workers.spawn([&]() -> Task<> {
      for (;; ++batch_count) {
        co_await runtime.sleep_for(1ms);
        const uint64_t log_bytes = (runtime.get_time() - start_time) / 1us * log_megabytes_per_second;
        co_await runtime.sleep_for(
            pacer.charge_batch(runtime.get_time(), {1'000'000, 1ms}, log_bytes, /*concurrency=*/2));
      }
    });
  }
  runtime.run_for(20s);
  return batch_count / 20;
}

TEST(CollectionPacerTest, FreesSpaceSomewhatFasterThanTheLogConsumesIt) {
  EXPECT_NEAR(measure_collection_rate(0), 250, 10);
  EXPECT_NEAR(measure_collection_rate(400), 250 + 500, 10);
  EXPECT_NEAR(measure_collection_rate(4000), 250 + 5000, 10);
}

TEST(CollectionPacerTest, DoesNotDelayCopiesThatFreeLessThanTheLogConsumes) {
  EXPECT_NEAR(measure_collection_rate(24'000), 24'000, 10);
}

}  // namespace
}  // namespace zonestore
