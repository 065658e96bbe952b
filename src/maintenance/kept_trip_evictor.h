#pragma once

#include <vector>

#include "maintenance/kept_trip_budget.h"
#include "maintenance/maintenance_context.h"
#include "policy/kept_objects.h"

namespace zonestore {

// Drops one range's kept trips, oldest first, while those of the whole cluster exceed their budget, and all of them
// while writes need their space. LifecycleWorker drops those that have expired.
class KeptTripEvictor {
 public:
  KeptTripEvictor(const MaintenanceContext& context, KeptTripBudget& budget) : context_(context), budget_(budget) {}

  // Never ends.
  Task<> run();
  // As of the last scan.
  const pb::KeptCohorts& get_cohorts() const { return cohorts_; }

 private:
  // Trips that were deleted at or before the result must be evicted.
  int64_t get_eviction_time_ms() const;
  // Evicts the trips that are due, and counts the others. Returns the number of steps.
  Task<Result<int64_t>> scan_trips();
  Task<> evict_trips(std::vector<pb::RangeRequest> requests);
  void record_trips(const std::vector<KeptCohort>& trips);

  const MaintenanceContext& context_;
  KeptTripBudget& budget_;
  pb::KeptCohorts cohorts_;
  int64_t oldest_deleted_ms_ = INT64_MAX;
  int64_t local_eviction_time_ms_ = 0;  // By the limits that this range exceeds on its own.
};

}  // namespace zonestore
