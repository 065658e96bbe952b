#pragma once

#include "events/event_deliverer.h"
#include "lifecycle/idle_trip_closer.h"
#include "lifecycle/lifecycle_worker.h"
#include "maintenance/backing_compactor.h"
#include "maintenance/chunk_copier.h"
#include "maintenance/garbage_collector.h"
#include "maintenance/kept_trip_evictor.h"
#include "maintenance/maintenance_services.h"
#include "maintenance/replica_mover.h"
#include "maintenance/segment_recoder.h"
#include "maintenance/segment_releaser.h"
#include "maintenance/segment_repairer.h"
#include "maintenance/shared_segments.h"
#include "maintenance/zone_reconciler.h"

namespace zonestore {

// Runs GC, repair, orphan collection, lifecycle expiry and event delivery for one range, from construction to
// destruction. Construct it once the range serves, and destroy it before the range.
class RangeMaintenance {
 public:
  RangeMaintenance(Range& range, MaintenanceServices& services);
  RangeMaintenance(const RangeMaintenance&) = delete;
  RangeMaintenance& operator=(const RangeMaintenance&) = delete;
  ~RangeMaintenance();

  // Sets the fields about segments, as of their last scan, and those about kept trips and events.
  void fill_report(pb::RangeReport& report) const {
    report.MergeFrom(monitor_.get_last_scan().report);
    if (const KeptTripTable& trips = context_.range.get_kept_trips(); trips.get_trip_count() > 0)
      *report.mutable_kept_cohorts() = trips.get_cohorts();
    deliverer_.fill_report(report);
  }

 private:
  friend class MaintenanceServices;

  MaintenanceServices& services_;
  MaintenanceContext context_;
  SharedSegments shared_;
  SegmentReleaser releaser_;
  GarbageCollector collector_;
  ZoneReconciler reconciler_;
  RedundancyMonitor monitor_;
  ReplicaCopier copier_;
  SegmentRepairer repairer_;
  BackingCompactor compactor_;
  ReplicaMover mover_;
  SegmentRecoder recoder_{context_, monitor_, collector_};
  LifecycleWorker lifecycle_;
  IdleTripCloser closer_{context_.runtime, services_.config_.lifecycle, context_.range,
                         [this] { return services_.lacks_space(); }};
  EventDeliverer deliverer_{context_.runtime, context_.range, services_.webhooks_, services_.config_.event_sender,
                            BacklogPoller(services_.environment_.transport, context_.view)};
  KeptTripEvictor evictor_{context_, services_.kept_trips_};
  ChunkCopier chunk_copier_{context_, services_, services_.environment_.transport};
  TaskScope scope_;
};

}  // namespace zonestore
