#pragma once

#include "range/bucket_executor.h"
#include "range/checkpointer.h"
#include "range/event_planner.h"
#include "range/late_request_guard.h"
#include "range/mutation_plan.h"
#include "range/range_operation.h"
#include "range/read_only_state.h"
#include "range/rebuild_guard.h"
#include "range/write_admission.h"
#include "segment/root_store.h"

namespace zonestore {

// Executes the requests of a serving range. Every answer either follows the commit of the request's own record or has
// passed the read barrier, so an owner that has been replaced gives none.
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

  // Of the last write that got no space or no turn.
  TimePoint get_refusal_time() const { return refusal_time_; }

  // Unless it is null, queries use it instead of the constructor's `state`, and no mutation may be started.
  const std::shared_ptr<ReadOnlyState>& get_read_only_state() const { return read_only_state_; }
  // Returns the previous one.
  std::shared_ptr<ReadOnlyState> exchange_read_only_state(std::shared_ptr<ReadOnlyState> state) {
    return std::exchange(read_only_state_, std::move(state));
  }

 private:
  // A stall can last as long as an outage, and a caller on this thread has no timeout.
  Task<> fail_stalled_mutations();

  friend class RangeOperation;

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
  uint64_t estimate_added_bytes(const pb::RangeRequest& request);
  KeepPolicy get_keep_policy(const RangeCall& call) const;
  LateRequestGuard::Request describe_request(const RangeOperation& operation) const;
  // Passes the read barrier, unless `status` is an error that says nothing about the range's objects.
  Task<> confirm_answer(RangeOperation& operation, Result<void> status);
  void start_query(RangeOperation& operation);
  // Precedes execute_query() for a listing of parts, which visits all parts of its upload without yielding.
  Task<> pace_part_listing(RangeOperation& operation);
  // Precedes execute_query() for a LIST, so that a burst of them does not share one iteration of the event loop.
  Task<> pace_key_listing(RangeOperation& operation);
  // Like a step of a mutation.
  void execute_query(RangeOperation& operation, Result<void> wait_status);
  Task<> execute_bucket_request(RangeOperation& operation);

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
  std::shared_ptr<ReadOnlyState> read_only_state_;
  BucketExecutor buckets_{runtime_, interval_, state_, checkpointer_, log_, root_store_};
  LateRequestGuard late_requests_{runtime_};
  // By a hash of the key: no mutation has joined its queue later, here or at an earlier owner.
  std::vector<TimePoint> queue_times_;
  Semaphore key_listing_lock_{1};
  Semaphore part_listing_lock_{1};
  TimePoint next_part_listing_time_;
  TimePoint refusal_time_ = TimePoint::min();
  uint64_t active_request_count_ = 0;
  uint64_t active_payload_bytes_ = 0;
  IntrusiveList<RangeOperation> active_mutations_;  // Oldest first.
  TaskScope scope_;
};

}  // namespace zonestore
