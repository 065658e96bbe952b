#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "bench/workload.h"
#include "runtime/mailbox.h"

namespace zonestore::bench {

struct WorkerOptions {
  const WorkloadDefinition* workload = nullptr;
  const ClientOptions* client = nullptr;
  HistoryWriter* history = nullptr;
  std::shared_ptr<Mailbox<PhaseStatistics>> results;
  Partition partition;
  uint64_t seed = 0;
  uint64_t closed_loop_concurrency = 1;
  Duration timeline_interval{};
};

// A thread with an event loop that runs one partition of a workload. Its methods are for the controlling thread.
class Worker {
 public:
  using Phase = std::function<Task<>(Workload&, WorkerContext&)>;

  explicit Worker(WorkerOptions options);
  ~Worker();

  // Sends the statistics to `WorkerOptions::results` when the phase ends.
  void start_phase(Phase phase, TimePoint start);
  void interrupt_phase();
  TimelineInterval take_progress();

 private:
  struct State;

  const WorkerOptions options_;
  State* state_ = nullptr;  // On the stack of `thread_`.
  std::jthread thread_;
};

}  // namespace zonestore::bench
