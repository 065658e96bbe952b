#include "bench/workload.h"

#include <algorithm>

namespace zonestore::bench {
namespace {

struct InFlightCounter {
  Task<> run_operation(Task<> operation) {
    co_await operation;
    --count;
    decremented.notify_all();
  }

  // Waits for all operations, and returns the sum of their remaining durations.
  Task<Duration> await_operations(Runtime* runtime) {
    Duration sum{};
    while (count > 0) {
      const TimePoint start = runtime->get_time();
      const auto waiting_count = static_cast<int64_t>(count);
      co_await decremented.wait();
      sum += (runtime->get_time() - start) * waiting_count;
    }
    co_return sum;
  }

  uint64_t count = 0;
  Condition decremented;
};

}  // namespace

Task<> WorkerContext::run_operations(Schedule schedule, Operation operation, Predicate is_done) {
  const bool is_open_loop = schedule.rate > 0;
  const bool has_end_time = schedule.end_time != TimePoint::max();
  InFlightCounter in_flight;
  TaskScope scope;
  TimePoint scheduled_time = schedule.start_time.value_or(runtime.get_time());
  for (uint64_t index = 0;; ++index) {
    while (in_flight.count >= schedule.concurrency) co_await in_flight.decremented.wait();
    scheduled_time =
        is_open_loop ? scheduled_time + from_seconds(random.draw_exponential() / schedule.rate) : runtime.get_time();
    if (scheduled_time > runtime.get_time()) co_await runtime.sleep_until(std::min(scheduled_time, schedule.end_time));
    if (is_interrupted) schedule.end_time = std::min(schedule.end_time, runtime.get_time());
    if ((schedule.keeps_backlog ? scheduled_time : runtime.get_time()) >= schedule.end_time) break;
    if ((is_done && is_done(index)) || (!has_end_time && recorder.has_failure())) break;
    ++in_flight.count;
    scope.spawn(in_flight.run_operation(operation(index, scheduled_time)));
  }
  TimePoint issue_end_time = runtime.get_time();
  const double lag_s = to_seconds(std::min(issue_end_time, schedule.end_time) - scheduled_time);
  if (lag_s > 0) recorder.record_unsent(static_cast<uint64_t>(lag_s * schedule.rate));
  const Duration remaining_sum = co_await in_flight.await_operations(&runtime);
  // Each connection of a closed loop issues until its last operation ends, so their mean end time counts. Otherwise two
  // reads of 3 s each in a phase of 4 s would be 0.5 reads per second.
  if (!is_open_loop) issue_end_time += remaining_sum / static_cast<int64_t>(schedule.concurrency);
  if (has_end_time) recorder.record_issue_end(issue_end_time);
  co_await scope.join_tasks();
}

Task<> WorkerContext::run_batch(uint64_t count, Operation operation) {
  return run_operations({.concurrency = closed_loop_concurrency}, std::move(operation),
                        [count](uint64_t started_count) { return started_count == count; });
}

}  // namespace zonestore::bench
