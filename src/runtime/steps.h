#pragma once

#include <algorithm>
#include <iterator>
#include <span>

#include "runtime/runtime.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace zonestore {

// Runs the steps of any number of tasks in FIFO order, at the rate of one task of background work.
class StepQueue {
 public:
  explicit StepQueue(Runtime& runtime) : runtime_(runtime) {}

  Task<> wait_for_step() {
    const Semaphore::Permit lock = co_await lock_.acquire();
    co_await runtime_.wait_for_step();
  }

 private:
  Runtime& runtime_;
  Semaphore lock_{1};
};

// Destroys `elements_per_step` elements in each step of background work. See Runtime::wait_for_step().
template <typename Container>
Task<> destroy_in_steps(Runtime& runtime, Container elements, size_t elements_per_step) {
  while (!elements.empty()) {
    if (elements.size() % elements_per_step == 0) co_await runtime.wait_for_step();
    elements.erase(std::prev(elements.end()));
  }
}

// Each step of background work sorts a few hundred elements, or takes linear time to partition more.
template <typename Element>
Task<> sort_in_steps(Runtime& runtime, std::span<Element> elements) {
  constexpr size_t kMaxSortedCount = 512;
  while (elements.size() > kMaxSortedCount) {
    const std::span lower = elements.first(elements.size() / 2);
    std::nth_element(elements.begin(), elements.begin() + std::ssize(lower), elements.end());
    co_await runtime.wait_for_step();
    co_await sort_in_steps(runtime, lower);
    elements = elements.subspan(lower.size());
  }
  std::sort(elements.begin(), elements.end());
}

}  // namespace zonestore
