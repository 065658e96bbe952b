#pragma once

#include "range/key_locks.h"
#include "range/late_request_rule.h"
#include "range/mutation_guard.h"
#include "range/mutation_plan.h"
#include "range/unmarked_changes.h"

namespace zonestore {

// Applies the rule of late_request_rule.h and x-zonestore-if-generation-match to the mutations of one range, and adds
// the new marks to their records.
class LateRequestGuard {
 public:
  // One mutation that holds the lock of its key.
  struct Request {
    const RangeCall& call;
    ObjectIndex& index;
    const MutationGuard* sender = nullptr;
    TimePoint arrival_time;
    TimePoint previous_queue_time;                  // No other mutation of the key has joined its queue later.
    const PipelinedPut* uncommitted_put = nullptr;  // It is not yet part of the plan's key state.
    ClusterVersion cluster_version;
  };

  explicit LateRequestGuard(Runtime& runtime) : runtime_(runtime) {}

  // `status` is the result of plan_mutation(). Sets the generation that the call reports if it has no effect. Adds
  // the record that a DELETE of a missing key, or a repeated append, needs for its mark.
  // Errors: those of `status` and of a lookup; kPreconditionFailed; kPossiblyLate; kRecentlyChanged if it must wait for
  // the close.
  Result<void> check_plan(const Request& request, MutationPlan& plan, Result<void> status);
  // Call it immediately before the plan's records are submitted. Returns the key's new mark, and sets its new
  // generation.
  KeyMark add_mark(const Request& request, MutationPlan& plan);

 private:
  // The mark of the key, or a substitute if the key may have changed without one.
  struct LastChange {
    KeyMark mark;
    bool causes_wait = false;
    bool causes_refusal = false;
    bool is_in_queue_times = true;
  };

  int64_t get_time_ms() const;
  LastChange find_last_change(const Request& request, const KeyState& state) const;
  Result<void> check_order(const Request& request, const MutationPlan& plan, const pb::WriteConditions& conditions);
  bool admit_retry(const Request& request, bool may_be_slow);

  Runtime& runtime_;
  RefusalLog refusals_;
  UnmarkedChanges unmarked_changes_;
};

}  // namespace zonestore
