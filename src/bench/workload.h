#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "bench/client/verifying_client.h"
#include "bench/random.h"

namespace zonestore::bench {

// One thread among the threads of all generators. Partitions write disjoint keys.
struct Partition {
  // Returns this partition's part of `total`. The parts add up to `total`.
  uint64_t get_share(uint64_t total) const { return (total / count) + (index < total % count ? 1 : 0); }

  uint64_t index = 0;
  uint64_t count = 1;
};

// When one thread starts operations.
struct Schedule {
  double rate = 0;  // Poisson arrivals per second, or 0 for a closed loop.
  uint64_t concurrency = 1;
  std::optional<TimePoint> start_time;  // Of the arrivals; by default now. An earlier time begins with a backlog.
  TimePoint end_time = TimePoint::max();
  bool keeps_backlog = false;  // Whether arrivals that still wait at the end time are started, or counted as unsent.
};

// What a workload uses of its thread.
struct WorkerContext {
  using Operation = std::function<Task<>(uint64_t index, TimePoint scheduled_time)>;
  using Predicate = std::function<bool(uint64_t started_count)>;

  // Starts operations until the end time, an interrupt or `is_done`, then awaits them. A schedule with no end time
  // also ends at the first failure. An open-loop operation that waits for the concurrency limit keeps its scheduled
  // time.
  Task<> run_operations(Schedule schedule, Operation operation, Predicate is_done = nullptr);
  // Runs `count` operations in a closed loop.
  Task<> run_batch(uint64_t count, Operation operation);

  Runtime& runtime;
  Recorder& recorder;
  S3Client& s3;
  VerifyingClient client;
  Partition partition;
  uint64_t seed = 0;  // Differs between partitions.
  Random random;
  uint64_t closed_loop_concurrency = 1;
  bool is_interrupted = false;
};

// One thread's part of a workload. The phases run in the order of declaration, and apply_load() may repeat.
class Workload {
 public:
  virtual ~Workload() = default;

  virtual Task<> fill_store() = 0;
  virtual Task<> warm_up() { co_return; }
  virtual Task<> apply_load(Schedule schedule) = 0;
  // Deletes `share` of the live bytes at once. It runs concurrently with apply_load().
  virtual Task<> delete_burst(double /*share*/) { co_return; }
  virtual Task<> audit_objects() = 0;
  virtual Task<> delete_objects() = 0;
};

struct WorkloadDefinition {
  std::string name;
  std::string primary_operation;  // What rates and latency limits refer to.
  uint64_t common_block_bytes = 0;
  uint64_t max_block_bytes = 0;
  uint64_t max_partition_count = UINT64_MAX;
  bool has_warmup = false;
  std::map<std::string, uint64_t> derived_options;  // For the report.
  std::function<std::unique_ptr<Workload>(WorkerContext&)> create_workload;
};

}  // namespace zonestore::bench
