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

  // Whether check_plan() compares the request with the parts of its upload, which must therefore all have committed.
  static bool needs_part_check(const RangeCall& call, Duration queue_time);

  // `status` is the result of plan_mutation(). Sets the generation that the call reports if it has no effect. Adds
  // the record that a DELETE of a missing key, or a repeated append, needs for its mark.
  // Errors: those of `status` and of a lookup; kPreconditionFailed; kPossiblyLate; kRecentlyChanged if it must wait for
  // the close; those of make_state_token_error().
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
    bool is_exact = false;  // It is no substitute.
    bool is_in_queue_times = true;
    bool is_named = false;  // By a condition of the request.
  };

  // The harm that a request would do if it were late.
  struct Risk {
    bool may_undo = false;
    bool may_join_successor = false;
    bool matches_deleted_trip = false;
  };

  // Whether the request was sent after the change, or too recently to be late.
  bool follows_change(const Request& request, const LastChange& last) const;
  bool is_overtaken_by(const Request& request, const LastChange& last) const;
  LastChange find_last_change(const Request& request, const KeyState& state) const;
  Result<void> check_object_order(const Request& request, const MutationPlan& plan,
                                  const pb::WriteConditions& conditions);
  Result<void> check_part_order(const Request& request);
  Result<void> check_restore_token(const Request& request, const KeyMark& mark) const;
  Result<void> check_order(const Request& request, const LastChange& last, const Risk& risk);
  bool admit_retry(const Request& request, bool may_be_slow);

  Runtime& runtime_;
  RefusalLog refusals_;
  UnmarkedChanges unmarked_changes_;
};

}  // namespace zonestore
