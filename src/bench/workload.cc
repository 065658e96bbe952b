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

  uint64_t count = 0;
  Condition decremented;
};

}  // namespace

Task<> WorkerContext::run_operations(Schedule schedule, Operation operation, Predicate is_done) {
  const bool is_open_loop = schedule.rate > 0;
  InFlightCounter in_flight;
  TaskScope scope;
  TimePoint scheduled_time = runtime.get_time();
  for (uint64_t index = 0;; ++index) {
    while (in_flight.count >= schedule.concurrency) co_await in_flight.decremented.wait();
    scheduled_time =
        is_open_loop ? scheduled_time + from_seconds(random.draw_exponential() / schedule.rate) : runtime.get_time();
    if (scheduled_time > runtime.get_time()) co_await runtime.sleep_until(std::min(scheduled_time, schedule.end_time));
    if (is_interrupted || runtime.get_time() >= schedule.end_time || (is_done && is_done(index))) break;
    if (schedule.end_time == TimePoint::max() && recorder.has_failure()) break;
    ++in_flight.count;
    scope.spawn(in_flight.run_operation(operation(index, scheduled_time)));
  }
  const double lag_s = to_seconds(std::min(runtime.get_time(), schedule.end_time) - scheduled_time);
  if (lag_s > 0) recorder.record_unsent(static_cast<uint64_t>(lag_s * schedule.rate));
  co_await scope.join_tasks();
}

Task<> WorkerContext::run_batch(uint64_t count, Operation operation) {
  return run_operations({.concurrency = closed_loop_concurrency}, std::move(operation),
                        [count](uint64_t started_count) { return started_count == count; });
}

}  // namespace zonestore::bench
