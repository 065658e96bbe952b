#pragma once

#include <vector>

#include "range/committed_state.h"
#include "range/mutation_plan.h"
#include "segment/segment_services.h"

namespace zonestore {

// An upper bound of what the events of one mutation add to its last record.
inline constexpr size_t kMaxEventMetadataBytes = 352;

// Adds the events of a mutation to its own last record, so that both commit together.
class EventPlanner {
 public:
  EventPlanner(SegmentServices& services, CommittedState& state) : services_(services), state_(state) {}

  // Requires: the records of `plan` are submitted next, from `first_lsn`.
  void add_events(const RangeCall& call, uint64_t first_lsn, MutationPlan& plan);
  // The backlogs that have reached their limit in all ranges together. See make_backlog_id().
  void set_full_backlog_ids(std::vector<uint64_t> ids) { full_backlog_ids_ = std::move(ids); }

 private:
  bool is_backlog_full(const pb::BucketPolicy& policy, const std::string& webhook);

  SegmentServices& services_;
  CommittedState& state_;
  std::vector<uint64_t> full_backlog_ids_;
  uint64_t max_backlog_bytes_ = 0;
  TimePoint next_budget_time_ = TimePoint::min();
};

}  // namespace zonestore
