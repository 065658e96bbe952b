#include <gmock/gmock.h>

#include "runtime/running_task.h"
#include "runtime/task_scope.h"
#include "support/manual_runtime.h"

namespace zonestore {
namespace {

Task<Result<int>> return_after(Runtime& runtime, Duration delay, int value) {
  co_await runtime.sleep_for(delay);
  co_return value;
}

TEST(TaskTest, WhenAllRunsTasksConcurrentlyAndKeepsTheirOrder) {
  ManualRuntime runtime;
  const TimePoint start = runtime.get_time();
  std::vector<Task<Result<int>>> tasks;
  tasks.push_back(return_after(runtime, 2s, 1));
  tasks.push_back(return_after(runtime, 1s, 2));
  const auto results = runtime.run_task(when_all(std::move(tasks)));
  EXPECT_EQ(results[0].value(), 1);
  EXPECT_EQ(results[1].value(), 2);
  EXPECT_EQ(runtime.get_time() - start, 2s);
}

TEST(TaskTest, TimeoutCancelsOnlyASlowTask) {
  ManualRuntime runtime;
  EXPECT_EQ(runtime.run_task(run_with_timeout(runtime, 2s, return_after(runtime, 1s, 7))).value(), 7);
  EXPECT_TRUE(
      has_error(runtime.run_task(run_with_timeout(runtime, 2s, return_after(runtime, 3s, 7))), ErrorCode::kTimeout));
}

TEST(SemaphoreTest, CancelledWaiterUnblocksItsSuccessor) {
  ManualRuntime runtime;
  Semaphore semaphore(2);
  const Semaphore::Permit held = semaphore.try_acquire();
  std::vector<int> acquired;
  const auto acquire_units = [&](int unit_count) -> Task<> {
    const auto permit = co_await semaphore.acquire(unit_count);
    acquired.push_back(unit_count);
  };
  TaskScope first;
  TaskScope second;
  first.spawn(acquire_units(2));
  second.spawn(acquire_units(1));
  runtime.run_for(1s);
  EXPECT_THAT(acquired, testing::IsEmpty());
  first.cancel_tasks();
  runtime.run_for(1s);
  EXPECT_THAT(acquired, testing::ElementsAre(1));
}

TEST(RunningTaskTest, StartsAtOnceAndIsCancelledByDestruction) {
  Condition input;
  Condition ended;
  const auto wait_for_input = [&]() -> Task<int> {
    co_await input.wait();
    co_return 7;
  };
  RunningTask<int> task(wait_for_input(), ended);
  EXPECT_TRUE(input.has_waiters());
  EXPECT_EQ(task.get_result(), nullptr);
  input.notify_all();
  run_ready_tasks();
  ASSERT_NE(task.get_result(), nullptr);
  EXPECT_EQ(*task.get_result(), 7);

  std::optional<RunningTask<int>> cancelled(std::in_place, wait_for_input(), ended);
  cancelled.reset();
  EXPECT_FALSE(input.has_waiters());
}

}  // namespace
}  // namespace zonestore
