#pragma once

#include <map>
#include <optional>
#include <set>

#include "maintenance/maintenance_context.h"
#include "maintenance/segment_releaser.h"
#include "maintenance/shared_segments.h"
#include "segment/zone_report.h"

namespace zonestore {

// Compares a range's segment table with the targets' zone reports, one target at a time. It finds the listed replicas
// that are missing, short or damaged, and resets the unlisted ones (orphans).
class ZoneReconciler {
 public:
  ZoneReconciler(const MaintenanceContext& context, const SharedSegments& shared, SegmentReleaser& releaser)
      : context_(context), shared_(shared), releaser_(releaser) {}

  // Never ends.
  Task<> run();

  bool is_defective(const pb::Replica& replica) const;
  // Reconciles the target ahead of its turn.
  void request_report(uint32_t target_id) { targets_[target_id].boot_id.reset(); }

 private:
  struct TargetState {
    TimePoint attempt_time;
    std::optional<uint64_t> boot_id;  // At the last report.
    std::set<uint64_t> defective_replica_ids;
  };

  // Returns the target that is next, and whether it is ahead of its turn.
  std::optional<std::pair<uint32_t, bool>> choose_target();
  Task<Result<void>> reconcile_target(uint32_t target_id);
  Task<Result<void>> reset_orphans(std::vector<pb::ReportZonesResponse::Entry> orphans);
  bool is_orphan(const pb::ReplicaHeader& header) const;

  const MaintenanceContext& context_;
  const SharedSegments& shared_;
  SegmentReleaser& releaser_;
  std::map<uint32_t, TargetState> targets_;
};

}  // namespace zonestore
