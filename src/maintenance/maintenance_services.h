#pragma once

#include <vector>

#include "cluster/node_environment.h"
#include "events/webhook_cache.h"
#include "lifecycle/expiration_clock.h"
#include "lifecycle/lifecycle_rules.h"
#include "maintenance/kept_trip_budget.h"
#include "maintenance/maintenance_config.h"
#include "maintenance/space_monitor.h"
#include "maintenance/write_queue.h"
#include "protocol/maintenance.pb.h"
#include "range/write_admission.h"

namespace zonestore {

class RangeMaintenance;

// What the RangeMaintenance objects of one gateway thread share. It outlives them, their ranges and the dispatcher.
class MaintenanceServices final : public WriteAdmission, private WriteThrottle::LocalRanges {
 public:
  MaintenanceServices(NodeEnvironment environment, SegmentServices& segments, const MaintenanceConfig& config);

  // Serves kPollSegments and kPollBacklog.
  void register_handlers(RpcDispatcher& dispatcher);

  // Both are for Membership::start_heartbeats(). fill_report() sets `gc` and `topology_version`.
  void fill_report(pb::NodeReport& report) const;
  void apply_directives(const pb::Directives& directives);

  ReadyOrTask<Result<Semaphore::Permit>> admit_write(const PendingWrite& write, ReservedSpace& space,
                                                     WriteWindow::Turn& turn) override {
    return write_queue_.admit_write(write, space, turn);
  }
  WriteQueue& get_write_queue() { return write_queue_; }
  KeepPolicy get_default_keep_policy() override { return {config_.lifecycle.day_length, &kept_trips_}; }
  const EventLimits& get_event_limits() const override { return event_limits_; }
  Result<void> admit_ranges(uint32_t added_count) { return space_.admit_ranges(added_count); }
  LifecycleRuleCache& get_lifecycle_rules() { return lifecycle_rules_; }
  WebhookCache& get_webhooks() { return webhooks_; }

 private:
  friend class RangeMaintenance;

  size_t get_range_count() const override { return ranges_.size(); }
  uint64_t get_mean_unclaimed_bytes() const override;
  // Whether this thread or another refuses writes, or would do so, for lack of free zones.
  bool lacks_space() const;
  Result<RangeMaintenance*> find_range(std::string_view key) const;
  Task<Result<pb::PollSegmentsResponse>> answer_poll(pb::PollSegmentsRequest request);
  Task<Result<pb::PollBacklogResponse>> answer_backlog_poll(pb::PollBacklogRequest request);

  NodeEnvironment environment_;
  SegmentServices& segments_;
  MaintenanceConfig config_;
  SpaceMonitor space_;
  WriteThrottle throttle_{segments_, space_, *this};
  KeptTripBudget kept_trips_{environment_.runtime, space_};
  LifecycleRuleCache lifecycle_rules_;
  ExpirationClock expiration_clock_{environment_.runtime};
  WebhookCache webhooks_{environment_.runtime};
  EventLimits event_limits_;
  Condition evacuation_ended_;
  std::vector<RangeMaintenance*> ranges_;  // In construction order.
  WriteQueue write_queue_{environment_.runtime, throttle_};
};

}  // namespace zonestore
