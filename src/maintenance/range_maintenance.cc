#include "maintenance/range_maintenance.h"

namespace zonestore {

RangeMaintenance::RangeMaintenance(Range& range, MaintenanceServices& services)
    : services_(services),
      context_{services.segments_, services.config_, services.space_, range},
      shared_(context_, services.environment_.transport),
      releaser_(context_, shared_),
      collector_(context_, shared_, releaser_, services.evacuation_ended_),
      reconciler_(context_, shared_, releaser_),
      monitor_(context_, shared_, collector_, reconciler_, releaser_),
      copier_(context_, collector_, reconciler_, releaser_),
      repairer_(context_, monitor_, copier_, collector_),
      compactor_(context_, monitor_, copier_, collector_),
      mover_(context_, monitor_, copier_, collector_),
      lifecycle_(context_.runtime, services.config_.lifecycle, range, services.lifecycle_rules_,
                 services.expiration_clock_) {
  services_.ranges_.push_back(this);
  scope_.spawn(releaser_.run());
  scope_.spawn(shared_.run());
  scope_.spawn(collector_.run());
  scope_.spawn(reconciler_.run());
  scope_.spawn(monitor_.run());
  scope_.spawn(repairer_.run());
  scope_.spawn(compactor_.run());
  scope_.spawn(mover_.run());
  scope_.spawn(recoder_.run());
  scope_.spawn(lifecycle_.run());
  scope_.spawn(closer_.run());
  scope_.spawn(deliverer_.run());
  scope_.spawn(evictor_.run());
}

RangeMaintenance::~RangeMaintenance() { std::erase(services_.ranges_, this); }

}  // namespace zonestore
