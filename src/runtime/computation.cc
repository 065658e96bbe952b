#include "runtime/computation.h"

#include <sched.h>
#include <unistd.h>

#include <thread>
#include <tuple>

#include "runtime/worker_pool.h"

namespace zonestore {
namespace {

size_t count_processors() {
  cpu_set_t processors;
  return sched_getaffinity(0, sizeof(processors), &processors) == 0 ? CPU_COUNT(&processors)
                                                                    : std::thread::hardware_concurrency();
}

// The calling thread then preempts no event loop when it wakes, and gets a quarter of a processor that it shares with
// one. After a failure it keeps its priority.
void lower_thread_priority() {
  constexpr int kNiceIncrement = 5;
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
  std::ignore = nice(kNiceIncrement);
}

WorkerPool& get_pool() {
  // It is never destroyed, so that the process can exit during a computation.
  static auto& pool = *new WorkerPool(count_processors(), lower_thread_priority);
  return pool;
}

}  // namespace

Task<> run_computation(EventLoop& loop, std::move_only_function<void()> function) {
  return get_pool().run_function(loop, std::move(function));
}

void start_computation(std::move_only_function<void()> function) { get_pool().post(std::move(function)); }

}  // namespace zonestore
