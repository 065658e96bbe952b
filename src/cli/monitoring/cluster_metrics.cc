#include "cli/monitoring/cluster_metrics.h"

#include <algorithm>

#include "base/metrics.h"

namespace zonestore {

void ClusterMetrics::update_gauges(const pb::ClusterStatus& status) {
  const auto set_gauge = [](const std::string& name, const char* help, auto value, prometheus::Labels labels = {}) {
    get_gauge(name, help, std::move(labels)).Set(static_cast<double>(value));
  };
  for (const char* state : {"ok", "degraded", "unavailable"}) {
    set_gauge("zonestore_cluster_health", "1 for the current state.", status.health() == state, {{"state", state}});
  }
  for (const pb::ClusterStatus::Problem& problem : status.problems()) problem_codes_.insert(problem.code());
  for (const std::string& code : problem_codes_) {
    set_gauge("zonestore_cluster_problems", "Problems that the status lists.",
              std::ranges::count(status.problems(), code, &pb::ClusterStatus::Problem::code), {{"code", code}});
  }
  for (auto& [labels, total] : event_backlogs_) total = {};
  for (const pb::EventBacklog& backlog : status.event_backlogs()) {
    // A deleted bucket and its successor have the same labels.
    BacklogTotal& total = event_backlogs_[{{"bucket", backlog.bucket_name()}, {"webhook", backlog.webhook()}}];
    total.event_count += backlog.event_count();
    total.age_ms = std::max(total.age_ms, backlog.age_ms());
  }
  for (const auto& [labels, total] : event_backlogs_) {
    set_gauge("zonestore_event_backlog", "Events that await their delivery.", total.event_count, labels);
    set_gauge("zonestore_event_backlog_age_seconds", "The age of the oldest undelivered event.",
              static_cast<double>(total.age_ms) / 1000, labels);
  }
  set_gauge("zonestore_cluster_capacity_bytes", "Capacity of the drives.", status.capacity_bytes());
  set_gauge("zonestore_cluster_live_bytes", "Live data on the drives, replicas included.", status.live_bytes());
  set_gauge("zonestore_cluster_kept_trip_bytes", "Deleted trips that can be restored, replicas included.",
            status.kept_trip_bytes());
  set_gauge("zonestore_cluster_user_bytes", "The sizes of the stored objects.", status.user_bytes());
  set_gauge("zonestore_cluster_coded_user_bytes", "The part of the objects that is erasure coded.",
            status.coded_user_bytes());
  set_gauge("zonestore_cluster_free_bytes", "Capacity of the empty zones.", status.free_bytes());
  set_gauge("zonestore_cluster_under_replicated_segments", "Segments that lack a replica or a member.",
            status.under_replicated_segments());
  set_gauge("zonestore_cluster_ranges", "Ranges.", status.ranges_size());
  set_gauge("zonestore_cluster_failovers", "Ranges that failed over during the active controller's term.",
            status.failover_count());
}

}  // namespace zonestore
