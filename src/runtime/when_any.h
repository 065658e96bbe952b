#pragma once

#include "runtime/task_scope.h"

namespace zonestore {

// Runs the tasks concurrently, returns the value of the first one that ends, and cancels the others.
template <typename T, typename... Others>
Task<T> when_any(Task<T> first, Others... others) {
  TaskValue<T> result;
  Condition ended;
  const auto run_task = [&](Task<T> task) -> Task<> {
    T value = co_await task;
    if (!result.value) result.return_value(std::move(value));
    ended.notify_all();
  };
  TaskScope scope;
  scope.spawn(run_task(std::move(first)));
  (scope.spawn(run_task(std::move(others))), ...);
  co_await ended.wait();
  co_return result.take_value();
}

}  // namespace zonestore
