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

}  // namespace
}  // namespace zonestore
