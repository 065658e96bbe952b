#pragma once

#include <optional>

#include "protocol/range_call.h"
#include "range/key_locks.h"
#include "range/mutation_guard.h"
#include "range/write_admission.h"
#include "runtime/task_scope.h"

namespace zonestore {

class RangeLog;
class RequestExecutor;

// The state of one request at the owner of its key, in memory of the caller, which awaits it or sets a callback.
// Destruction cancels it; records that it has submitted still commit. The range must outlive it.
class RangeOperation : public ListHook {
 public:
  explicit RangeOperation(const RangeCall& call, MutationGuard* guard = nullptr) : call_(call), guard_(guard) {}
  RangeOperation(const RangeOperation&) = delete;
  RangeOperation& operator=(const RangeOperation&) = delete;
  ~RangeOperation();

  const RangeCall& get_call() const { return call_; }
  TimePoint get_start_time() const { return start_time_; }
  // `callback` runs from the ready queue when the operation has ended. It may destroy the operation.
  void set_callback(Callback callback) { on_end_ = callback; }
  // Runs a step that has to wait.
  void start_task(Task<> task) { scope_.start_task(std::move(task)); }
  void finish(Result<void> status);
  // The same after the read barrier of `log`, unless `status` is an error that says nothing about the range's objects.
  Task<> confirm_answer(RangeLog& log, Result<void> status);
  // Moves a successful `answer` into the call's response.
  Result<void> store_response(Result<pb::RangeResponse> answer) const;

  // Both require that the operation has ended.
  Result<void>& get_status() { return status_; }
  Duration get_admission_wait() const { return admission_wait_; }

  static bool await_ready() { return false; }
  void await_suspend(std::coroutine_handle<> handle) { on_end_ = Callback(handle); }
  void await_resume() {}

 private:
  friend class RequestExecutor;

  void release_lock_and_admission();
  void record_stage_durations() const;
  void run_callback();

  const RangeCall call_;
  MutationGuard* const guard_;
  const size_t payload_size_ = call_.get_payload_size();
  RequestExecutor* executor_ = nullptr;  // Set while it counts this operation.
  Callback on_end_;
  Waiter waiter_{.callback = Callback::bind_method<&RangeOperation::run_callback>(*this)};
  uint64_t last_lsn_ = 0;  // Of the records that it has submitted.
  TimePoint start_time_;
  TimePoint submission_time_;      // Valid if last_lsn_ is not 0.
  TimePoint previous_queue_time_;  // No earlier mutation of the key has joined its queue later.
  Duration admission_wait_{};
  Result<void> status_;
  // A refusal matters only if the request turns out to write: a retried append succeeds on a full cluster.
  Result<Semaphore::Permit> admission_;
  WriteWindow::Turn turn_;
  KeyLocks::Lock lock_;
  TaskScope scope_;
};

}  // namespace zonestore
