#pragma once

#include <optional>

#include "maintenance/space_monitor.h"
#include "range/keep_policy.h"

namespace zonestore {

// One gateway thread's view of the space that recently deleted trips may take. See journal/recoverable-deletes.md.
class KeptTripBudget final : public TripAdmission {
 public:
  KeptTripBudget(Runtime& runtime, SpaceMonitor& space) : runtime_(runtime), space_(space) {}

  bool can_keep_trip(uint64_t size) override;
  void count_deleted_trip(uint64_t size) override;
  // Follows each SpaceMonitor::set_cluster_space().
  void update_budget();

  // For the whole cluster, replicas included. It does not shrink while the capacity is provisional, and is unlimited
  // until this thread has seen an exact one.
  uint64_t get_budget_bytes() const { return budget_bytes_.value_or(UINT64_MAX); }
  // If so, no trip is kept.
  bool do_writes_need_space();
  // This thread's part of GcSummary.deleted_trip_bytes.
  uint64_t get_deleted_bytes() const;

 private:
  Runtime& runtime_;
  SpaceMonitor& space_;
  std::optional<uint64_t> budget_bytes_;
  uint64_t deleted_bytes_ = 0;  // As of `deletion_time_`.
  TimePoint deletion_time_ = runtime_.get_time();
};

}  // namespace zonestore
