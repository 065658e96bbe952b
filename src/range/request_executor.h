#pragma once

#include "range/bucket_executor.h"
#include "range/checkpointer.h"
#include "range/event_planner.h"
#include "range/late_request_guard.h"
#include "range/mutation_plan.h"
#include "range/query_executor.h"
#include "range/range_operation.h"
#include "range/rebuild_guard.h"
#include "range/write_admission.h"
#include "segment/root_store.h"

namespace zonestore {

// Executes the mutations of a serving range's objects, and passes its other requests to QueryExecutor and
// BucketExecutor. Every answer either follows the commit of the request's own record or has passed the read barrier, so
// an owner that has been replaced gives none.
//
// An append reaches it through ObjectWriter, which reads the body, RangeClient, which finds the owner, and the owner's
// RangeHost. Like every mutation, it then takes these steps:
// 1. start_mutation() waits while a full cluster's index is being compacted.
// 2. claim_space() waits for its turn in the WriteQueue, and reserves bytes in the log.
// 3. confirm_sender() asks the sender whether the client still waits, unless the request is recent.
// 4. lock_key() waits for the key's earlier mutations.
// 5. plan_records() validates the request against the committed state. A refusal ends at the read barrier.
// 6. submit_records() assigns the LSNs. RangeLog ends the operation when they have committed.
class RequestExecutor {
 public:
  RequestExecutor(Runtime& runtime, pb::KeyInterval interval, WriteAdmission& admission, CommittedState& state,
                  KeyLocks& locks, ReservedSpace& space, Checkpointer& checkpointer, RangeLog& log,
                  const RebuildGuard& rebuild_guard, const RootStore& root_store, EventPlanner& events);

  // Counts `operation` against the range's limits until it is destroyed. Errors: kOverloaded, kInvalidArgument.
  Result<void> accept_operation(RangeOperation& operation);
  // Requires: accept_operation() has succeeded.
  void start_operation(RangeOperation& operation);

  // Both omit the attempts that the WriteQueue has refused, which measure their clients' retries and not the load.
  uint64_t get_request_count() const { return request_count_; }
  uint64_t get_written_bytes() const { return written_bytes_; }
  // Of the last write that got no space or no turn.
  TimePoint get_refusal_time() const { return refusal_time_; }

  QueryExecutor& get_queries() { return queries_; }
  const QueryExecutor& get_queries() const { return queries_; }

 private:
  // A stall can last as long as an outage, and a caller on this thread has no timeout.
  Task<> fail_stalled_mutations();

  friend class RangeOperation;

  // Restarts the idle time of the call's trip, unless `error` shows the request itself to be wrong.
  void record_refusal(const RangeCall& call, const Error& error);

  // Each step receives the result of the wait before it, and calls the next one. So a mutation that needs no wait
  // reaches the log within start_operation(), and has no coroutine.
  void start_mutation(RangeOperation& operation);
  void claim_space(RangeOperation& operation, Result<void> backlog_status);
  void confirm_sender(RangeOperation& operation, Result<Semaphore::Permit> admission);
  void lock_key(RangeOperation& operation, Result<void> confirmation);
  void plan_records(RangeOperation& operation, Result<void> wait_status);
  void submit_records(RangeOperation& operation, MutationPlan& plan);
  template <auto kNextStep, typename T>
  void continue_after(RangeOperation& operation, ReadyOrTask<T> wait);

  Task<Result<void>> wait_for_key(RangeOperation& operation);
  Task<Result<void>> wait_for_key_and_confirmation(RangeOperation& operation);
  // Returns the key's last pipelined PUT if it has not committed, or else null.
  const PipelinedPut* find_uncommitted_put(const RangeOperation& operation) const;
  // Returns the LSN of the last pipelined part that the validation of `operation` must see, or 0.
  uint64_t find_preceding_part(const RangeOperation& operation) const;
  uint64_t estimate_added_bytes(const pb::RangeRequest& request);
  KeepPolicy get_keep_policy(const RangeCall& call) const;
  LateRequestGuard::Request describe_request(const RangeOperation& operation) const;

  Runtime& runtime_;
  const pb::KeyInterval interval_;
  WriteAdmission& admission_;
  ReservedSpace& space_;
  Checkpointer& checkpointer_;
  CommittedState& state_;
  KeyLocks& locks_;
  RangeLog& log_;
  const RebuildGuard& rebuild_guard_;
  const RootStore& root_store_;
  EventPlanner& events_;
  QueryExecutor queries_{runtime_, interval_, state_, log_, root_store_};
  BucketExecutor buckets_{runtime_, interval_, state_, checkpointer_, log_, root_store_};
  LateRequestGuard late_requests_{runtime_};
  // By a hash of the key: no mutation has joined its queue later, here or at an earlier owner.
  std::vector<TimePoint> queue_times_;
  TimePoint refusal_time_ = TimePoint::min();
  uint64_t request_count_ = 0;
  uint64_t written_bytes_ = 0;
  uint64_t active_request_count_ = 0;
  uint64_t active_payload_bytes_ = 0;
  IntrusiveList<RangeOperation> active_mutations_;  // Oldest first.
  TaskScope scope_;
};

}  // namespace zonestore
