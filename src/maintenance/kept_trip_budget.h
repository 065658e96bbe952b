#pragma once

#include "maintenance/space_monitor.h"
#include "range/keep_policy.h"

namespace zonestore {

// One gateway thread's view of the space that recently deleted trips may take. See journal/recoverable-deletes.md.
class KeptTripBudget final : public TripAdmission {
 public:
  KeptTripBudget(Runtime& runtime, SpaceMonitor& space) : runtime_(runtime), space_(space) {}

  bool admit_deleted_trip(uint64_t size) override;

  // For the whole cluster, replicas included. It is unlimited while the capacity is unknown.
  uint64_t get_budget_bytes() const;
  // If so, no trip is kept.
  bool do_writes_need_space();
  // This thread's part of GcSummary.deleted_trip_bytes.
  uint64_t get_deleted_bytes() const;
  uint64_t get_admitted_count() const { return admitted_count_; }

 private:
  Runtime& runtime_;
  SpaceMonitor& space_;
  uint64_t admitted_count_ = 0;
  uint64_t deleted_bytes_ = 0;  // As of `deletion_time_`.
  TimePoint deletion_time_ = runtime_.get_time();
};

}  // namespace zonestore
