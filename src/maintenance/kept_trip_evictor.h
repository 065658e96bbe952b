#pragma once

#include <vector>

#include "maintenance/kept_trip_budget.h"
#include "maintenance/maintenance_context.h"

namespace zonestore {

// Drops one range's kept trips, oldest first, while those of the whole cluster exceed their budget, and all of them
// while writes need their space. LifecycleWorker drops those that have expired.
class KeptTripEvictor {
 public:
  KeptTripEvictor(const MaintenanceContext& context, KeptTripBudget& budget) : context_(context), budget_(budget) {}

  // Never ends.
  Task<> run();

 private:
  // Completes the range's KeptTripTable from its index.
  Task<Result<void>> load_trips();
  // Returns the requests that evict the oldest of the trips that are due.
  std::vector<pb::RangeRequest> plan_evictions() const;
  // Returns whether all have succeeded.
  Task<bool> evict_trips(std::vector<pb::RangeRequest> requests);

  const MaintenanceContext& context_;
  KeptTripBudget& budget_;
};

}  // namespace zonestore
