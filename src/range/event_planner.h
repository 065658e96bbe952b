#pragma once

#include <string>

#include "range/committed_state.h"
#include "range/event_limits.h"
#include "range/mutation_plan.h"
#include "segment/segment_services.h"

namespace zonestore {

// An upper bound of what the events of one mutation add to its last record.
inline constexpr size_t kMaxEventMetadataBytes = 352;

// Adds the events of a mutation to its own last record, so that both commit together.
class EventPlanner {
 public:
  EventPlanner(SegmentServices& services, CommittedState& state, const EventLimits& limits)
      : services_(services), state_(state), limits_(limits) {}

  // Requires: the records of `plan` are submitted next, from `first_lsn`.
  void add_events(const RangeCall& call, uint64_t first_lsn, MutationPlan& plan);

 private:
  bool is_backlog_full(const pb::BucketPolicy& policy, const std::string& webhook);

  SegmentServices& services_;
  CommittedState& state_;
  const EventLimits& limits_;
  uint64_t max_backlog_bytes_ = 0;
  TimePoint next_budget_time_ = TimePoint::min();
};

}  // namespace zonestore
