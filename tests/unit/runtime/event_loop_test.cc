#include "runtime/event_loop.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <csignal>
#include <future>
#include <latch>
#include <set>
#include <thread>

#include "runtime/cpu_throttle.h"
#include "runtime/when_any.h"
#include "runtime/worker_pool.h"
#include "support/loopback_test.h"

namespace zonestore {
namespace {

using EventLoopTest = LoopbackTest;

TEST_F(EventLoopTest, RunsReadyTasksThenFlushWaitersThenTimers) {
  std::vector<int> order;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    co_await loop.yield();
    order.push_back(3);
  });
  scope.spawn([&]() -> Task<> {
    co_await loop.wait_for_flush();
    order.push_back(2);
  });
  scope.spawn([&]() -> Task<> {
    order.push_back(1);
    co_return;
  });
  loop.run_task(scope.join_tasks());
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3));
}

TEST_F(EventLoopTest, RunsFunctionsPostedBeforeStop) {
  int call_count = 0;
  const std::jthread thread([&] {
    for (int index = 0; index < 10'000; ++index) loop.post([&] { ++call_count; });
    loop.stop();
  });
  loop.run();
  EXPECT_EQ(call_count, 10'000);
}

TEST_F(EventLoopTest, MailboxKeepsOrderAndRefusesMessagesAfterClose) {
  constexpr int kMessageCount = 100'000;
  const auto mailbox = std::make_shared<Mailbox<int>>(loop);
  const std::jthread sender([&] {
    for (int index = 0; index < kMessageCount; ++index) mailbox->send_message(index);
  });
  for (int expected = 0; expected < kMessageCount;) {
    for (const int message : loop.run_task(mailbox->receive_messages())) ASSERT_EQ(message, expected++);
  }
  EXPECT_TRUE(mailbox->close().empty());
  EXPECT_FALSE(mailbox->send_message(0));
}

TEST_F(EventLoopTest, RunsBlockingFunctionOnAnotherThread) {
  EXPECT_NE(loop.run_task(loop.run_blocking([] { return std::this_thread::get_id(); })), std::this_thread::get_id());
}

TEST_F(EventLoopTest, BlockingFunctionMayOutliveItsLoop) {
  std::promise<void> may_return;
  std::promise<void> returned;
  const std::future<void> return_future = returned.get_future();
  std::atomic<bool> has_started = false;
  auto block = [start = may_return.get_future(), owned = std::move(returned), &has_started]() mutable {
    has_started = true;
    start.wait();
    owned.set_value();
  };
  {
    EventLoop other;
    TaskScope scope;
    scope.spawn(other.run_blocking(std::move(block)));
    const auto wait_for_start = [&]() -> Task<> {
      while (!has_started) co_await other.sleep_for(1ms);
    };
    other.run_task(wait_for_start());
  }
  may_return.set_value();
  EXPECT_EQ(return_future.wait_for(kTestTimeout), std::future_status::ready);
}

TEST_F(EventLoopTest, ReportsEveryWriteToUnreadEventfd) {
  const FileDescriptor event(eventfd(0, EFD_NONBLOCK));
  DescriptorWatcher watcher(loop, event.get());
  for (int index = 0; index < 3; ++index) {
    eventfd_write(event.get(), 1);
    wait_until([&] { return watcher.readable.is_ready; });
    loop.run_task(watcher.wait_until_readable());
    run_for(1ms);
    EXPECT_FALSE(watcher.readable.is_ready);
  }
}

TEST_F(EventLoopTest, ReceivesBlockedSignal) {
  block_signals({SIGUSR1});
  ASSERT_EQ(std::raise(SIGUSR1), 0);
  EXPECT_EQ(loop.run_task(wait_for_signal(loop, {SIGUSR1})), SIGUSR1);
}

TEST_F(EventLoopTest, ExpiresNearAndDistantTimersInDeadlineOrder) {
  std::vector<int> expired_delays_ms;
  TaskScope sleepers;
  for (const int delay_ms : {60, 1, 30, 45, 10}) {
    sleepers.spawn([&, deadline = loop.get_time() + (delay_ms * 1ms), delay_ms]() -> Task<> {
      co_await loop.sleep_until(deadline);
      EXPECT_GE(loop.get_time(), deadline);
      expired_delays_ms.push_back(delay_ms);
    });
  }
  loop.run_task(sleepers.join_tasks());
  EXPECT_EQ(expired_delays_ms, (std::vector{1, 10, 30, 45, 60}));
}

TEST_F(EventLoopTest, CpuThrottleRunsStepsOffTheLoopAndSkipsExpiredOnes) {
  CpuThrottle throttle(loop);
  std::atomic<int> step_count = 0;
  const auto run_long_step = [&, loop_thread_id = std::this_thread::get_id()] {
    EXPECT_NE(std::this_thread::get_id(), loop_thread_id);
    ++step_count;
    std::this_thread::sleep_for(10ms);
  };
  std::vector<Task<Result<Duration>>> steps;
  for (const TimePoint deadline : {get_deadline(), get_deadline(), loop.get_time() + 5ms, get_deadline()}) {
    steps.push_back(throttle.run_step(deadline, run_long_step));
  }
  const std::vector<Result<Duration>> queue_times = loop.run_task(when_all(std::move(steps)));
  EXPECT_EQ(step_count, 3);
  EXPECT_TRUE(has_error(queue_times[2], ErrorCode::kTimeout));
  EXPECT_GE(require_value(queue_times[3]), 10ms);
}

TEST(WorkerPoolTest, BoundsThreadCount) {
  std::vector<std::thread::id> thread_ids(100);
  std::latch posted(1);
  {
    WorkerPool pool(3);
    for (std::thread::id& id : thread_ids) {
      pool.post([&] {
        posted.wait();
        id = std::this_thread::get_id();
      });
    }
    posted.count_down();
  }
  const std::set distinct_ids(thread_ids.begin(), thread_ids.end());
  EXPECT_LE(distinct_ids.size(), 3);
  EXPECT_FALSE(distinct_ids.contains({}));
}

TEST(WorkerPoolTest, RunsFunctionWithoutThread) {
  pthread_attr_t original;
  pthread_attr_t unsatisfiable;
  pthread_getattr_default_np(&original);
  pthread_attr_init(&unsatisfiable);
  pthread_attr_setstacksize(&unsatisfiable, size_t{1} << 60);
  ASSERT_EQ(pthread_setattr_default_np(&unsatisfiable), 0);
  std::thread::id id;
  WorkerPool(1).post([&] { id = std::this_thread::get_id(); });
  EXPECT_EQ(id, std::this_thread::get_id());
  pthread_setattr_default_np(&original);
}

TEST_F(EventLoopTest, WhenAnyReturnsFirstValue) {
  const auto return_after = [&](Duration delay, int value) -> Task<int> {
    co_await loop.sleep_for(delay);
    co_return value;
  };
  EXPECT_EQ(loop.run_task(when_any(return_after(1h, 1), return_after(1ms, 2), return_after(1ms, 3))), 2);
}

TEST(EventLoopStepTest, RunsOneLongStepPerIterationInFifoOrder) {
  EventLoop loop;
  std::string order;
  std::set<TimePoint> iteration_times;
  TaskScope scope;
  for (const char name : {'a', 'b', 'c'}) {
    scope.spawn([&, name]() -> Task<> {
      for (int index = 0; index < 2; ++index) {
        co_await loop.wait_for_step();
        order += name;
        iteration_times.insert(loop.get_time());
        std::this_thread::sleep_for(1ms + (std::chrono::steady_clock::now() - loop.get_time()));
      }
    });
  }
  loop.run_task(scope.join_tasks());
  EXPECT_EQ(order, "abcabc");
  EXPECT_EQ(iteration_times.size(), 6);
}

}  // namespace
}  // namespace zonestore
