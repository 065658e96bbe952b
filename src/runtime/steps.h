#pragma once

#include <iterator>

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace zonestore {

// Destroys `elements_per_step` elements in each step of background work. See Runtime::wait_for_step().
template <typename Container>
Task<> destroy_in_steps(Runtime& runtime, Container elements, size_t elements_per_step) {
  while (!elements.empty()) {
    if (elements.size() % elements_per_step == 0) co_await runtime.wait_for_step();
    elements.erase(std::prev(elements.end()));
  }
}

}  // namespace zonestore
