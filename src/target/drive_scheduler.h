#pragma once

#include <array>
#include <set>

#include "drive/zoned_drive.h"
#include "runtime/sync.h"
#include "target/latency_estimator.h"
#include "target/target_context.h"

namespace zonestore {

enum class IoPriority : uint8_t { kLog, kRead, kBackground };

// Every command to one drive passes here. Orders commands by priority, groups flushes and tracks the drive's health.
// Reads, finishes and resets are retried after an I/O error. A command may be cancelled only along with the drive:
// call fail_drive(), or destroy this object.
class DriveScheduler {
 public:
  DriveScheduler(TargetContext& context, ZonedDrive& drive) : context_(context), drive_(drive) {}

  const ZonedDrive& get_drive() const { return drive_; }
  const DriveGeometry& get_geometry() const { return drive_.get_geometry(); }

  Buffer allocate_append_buffer(ZoneId zone_id, uint64_t expected_offset, size_t size) {
    return drive_.allocate_append_buffer(zone_id, expected_offset, size);
  }
  Task<Result<uint64_t>> append_to_zone(ZoneId zone_id, BufferChain data, WriteKind kind);
  // A command that completes inline is never in flight, so these two need no queue.
  std::optional<uint64_t> try_append_inline(ZoneId zone_id, const Buffer& data, WriteKind kind);
  Buffer try_read_inline(ZoneId zone_id, uint64_t offset, size_t length, IoPriority priority);
  bool try_defer_zone_header(ZoneId zone_id, const Buffer& header);
  // Errors: also kOverloaded.
  Task<Result<Buffer>> read_from_zone(ZoneId zone_id, uint64_t offset, size_t length, IoPriority priority);
  // After an error, a flush also tests whether the drive has failed.
  bool needs_flush() const { return drive_.has_volatile_write_cache() || has_recent_error() || !status_; }
  // Concurrent callers share one flush. A failed flush fails the drive.
  Task<Result<void>> flush_writes();
  Task<Result<void>> finish_zone(ZoneId zone_id) { return manage_zone(&ZonedDrive::finish_zone, zone_id); }
  Task<Result<void>> reset_zone(ZoneId zone_id) { return manage_zone(&ZonedDrive::reset_zone, zone_id); }
  Task<Result<void>> repair_metadata();

  // Every later command fails, until the process restarts.
  void fail_drive(const Error& cause);
  const Result<void>& get_status() const { return status_; }
  // Whether the drive counts as failed only because it was slow or is not attached, which is no evidence of a loss.
  bool is_failure_unconfirmed() const { return is_failure_unconfirmed_; }

  // The replicas on the drive that were found to be damaged, and are not yet reset.
  std::set<uint64_t>& get_damaged_replica_ids() { return damaged_replica_ids_; }
  // Notified when one is added.
  Condition& get_damage_condition() { return damage_found_; }
  // Counts appends, resets and I/O errors.
  uint64_t get_change_count() const { return change_count_; }
  uint64_t get_completed_command_count() const { return completed_command_count_; }
  // Call it every `interval`. Counting calls instead of reading the clock keeps a paused process from blaming drives.
  void sample_health(Duration interval);
  // For how long commands have been in flight without any completing.
  Duration get_stall_duration() const { return stall_duration_; }
  // Of an append or a flush.
  Runtime& get_runtime() const { return context_.runtime; }
  Duration get_write_latency() const { return write_latency_.get_latency(context_.runtime.get_time()); }
  bool has_recent_error() const { return error_sample_count_ > 0; }

 private:
  struct QueuedCommand : ListHook {
    size_t size = 0;
    Condition admitted;
  };
  struct PriorityQueue {
    IntrusiveList<QueuedCommand> commands;
    size_t queued_bytes = 0;
    size_t in_flight_bytes = 0;
  };

  PriorityQueue& get_queue(IoPriority priority) { return queues_.at(std::to_underlying(priority)); }
  bool try_admit_bytes(IoPriority priority, size_t size);
  bool try_skip_queue(IoPriority priority, size_t size) {
    return get_queue(priority).commands.empty() && try_admit_bytes(priority, size);
  }
  Task<> wait_in_queue(IoPriority priority, size_t size);
  void observe_durable_write(TimePoint start_time) const;
  void release_bytes(IoPriority priority, size_t size);
  template <typename Function>
  std::invoke_result_t<Function> run_command(int max_attempt_count, Function start_command);
  Task<Result<void>> manage_zone(Task<Result<void>> (ZonedDrive::*command)(ZoneId), ZoneId zone_id);

  TargetContext& context_;
  ZonedDrive& drive_;
  std::array<PriorityQueue, 3> queues_;
  size_t in_flight_bytes_ = 0;

  uint64_t started_flush_count_ = 0;
  uint64_t completed_flush_count_ = 0;
  Condition flush_completed_;

  Result<void> status_;
  bool is_failure_unconfirmed_ = false;
  std::set<uint64_t> damaged_replica_ids_;
  Condition damage_found_;
  uint64_t change_count_ = 0;
  uint64_t completed_command_count_ = 0;
  uint32_t in_flight_command_count_ = 0;
  bool is_stalled_since_sample_ = false;
  Duration stall_duration_{};
  LatencyEstimator write_latency_;
  int error_sample_count_ = 0;  // The samples until the last error is no longer recent.
};

}  // namespace zonestore
