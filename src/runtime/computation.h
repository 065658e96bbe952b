#pragma once

#include <functional>

#include "runtime/event_loop.h"

namespace zonestore {

// Runs CPU work that would delay the other tasks of `loop`. The process has at most one thread per processor for it,
// whose priority is below that of the event loops. Cancellation does not await `function`, so it must own everything
// that it uses.
Task<> run_computation(EventLoop& loop, std::move_only_function<void()> function);
// The same from any thread, without waiting for it.
void start_computation(std::move_only_function<void()> function);

}  // namespace zonestore
