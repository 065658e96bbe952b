#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "maintenance/maintenance_context.h"
#include "maintenance/segment_releaser.h"
#include "maintenance/shared_segments.h"
#include "segment/zone_report.h"

namespace zonestore {

// Compares a range's segment table with the targets' zone reports. It verifies the listed replicas, finds those that
// are missing, short or damaged, and resets the unlisted ones (orphans).
class ZoneReconciler {
 public:
  ZoneReconciler(const MaintenanceContext& context, const SharedSegments& shared, SegmentReleaser& releaser)
      : context_(context), shared_(shared), releaser_(releaser) {}

  // Never ends.
  Task<> run();

  bool is_defective(const pb::Replica& replica) const;
  // True if the current boot of the replica's target has confirmed that it holds the segment's committed records.
  // Evidence from an earlier boot does not count, because a drive may return from a restart with older content.
  bool is_verified(const pb::Segment& segment, const pb::Replica& replica) const;
  // Reconciles the target ahead of its turn.
  void request_report(uint32_t target_id);
  // Changes when a report verifies more replicas, or changes the set of defective ones.
  uint64_t get_version() const { return version_; }

 private:
  struct TargetState {
    bool is_requested = false;  // Until its report is processed, so that an older one cannot replace a newer one.
    std::optional<uint64_t> reconciled_boot_id;  // Of the last report that was searched for orphans.
    // Of the last report.
    std::optional<uint64_t> boot_id;
    std::set<uint64_t> defective_replica_ids;
    boost::unordered_flat_map<uint64_t, uint32_t>
        record_limits;  // Of the undamaged replicas from earlier boots, by id.
  };

  Task<> request_reports_in_rotation(Duration interval, bool skips_reconciled);
  Task<> serve_requests();
  Task<Result<void>> reconcile_target(uint32_t target_id);
  // Whether this range needs the segment, and its verified replicas amount to no copy.
  bool lacks_copy(SegmentId segment_id) const;
  Task<Result<void>> reset_orphans(std::vector<pb::ReportZonesResponse::Entry> orphans);
  bool is_orphan(const pb::ReplicaHeader& header) const;

  const MaintenanceContext& context_;
  const SharedSegments& shared_;
  SegmentReleaser& releaser_;
  std::map<uint32_t, TargetState> targets_;
  std::deque<uint32_t> requested_ids_;
  Condition report_requested_;
  uint64_t version_ = 0;
};

}  // namespace zonestore
