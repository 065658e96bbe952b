#include "maintenance/maintenance_services.h"

#include "maintenance/range_maintenance.h"
#include "protocol/gc_summary.h"
#include "protocol/webhook_methods.h"

namespace zonestore {
namespace {

constexpr Duration kMaxEvacuationWait = kPollTimeout * 3 / 4;  // The copy of a large zone takes much longer.

}  // namespace

MaintenanceServices::MaintenanceServices(NodeEnvironment environment, SegmentServices& segments,
                                         const MaintenanceConfig& config)
    : environment_(environment),
      segments_(segments),
      config_(config),
      space_(segments, config_),
      lifecycle_rules_(environment.runtime, environment.coordinator, config.lifecycle.interval) {}

void MaintenanceServices::register_handlers(RpcDispatcher& dispatcher) {
  dispatcher.register_handler(kPollSegments,
                              [this](pb::PollSegmentsRequest request) { return answer_poll(std::move(request)); });
  dispatcher.register_handler(
      kPollBacklog, [this](pb::PollBacklogRequest request) { return answer_backlog_poll(std::move(request)); });
  dispatcher.register_handler(kStageCopies,
                              [this](pb::StageCopiesRequest request, const BufferChain&, RpcResponder responder) {
                                if (const Result<RangeMaintenance*> range = find_range(request.key())) {
                                  (*range)->chunk_copier_.start_copy(std::move(request), std::move(responder));
                                } else {
                                  responder.send_reply(std::unexpected(range.error()));
                                }
                              });
}

void MaintenanceServices::fill_report(pb::NodeReport& report) const {
  report.set_topology_version(segments_.view.get_topology_version());
  for (const RangeMaintenance* range : ranges_) {
    report.set_topology_version(std::min(report.topology_version(), range->monitor_.get_last_scan().topology_version));
    add_gc_summary(*report.mutable_gc(), range->collector_.get_summary());
  }
  report.mutable_gc()->set_deleted_trip_bytes(kept_trips_.get_deleted_bytes());
  if (throttle_.has_reported_no_space()) report.mutable_gc()->set_is_out_of_space(true);
  if (throttle_.has_recent_backlog()) report.mutable_gc()->set_has_space_backlog(true);
  if (throttle_.has_stalled_writes()) report.mutable_gc()->set_has_stalled_writes(true);
}

void MaintenanceServices::apply_directives(const pb::Directives& directives) {
  expiration_clock_.compare_clocks();
  if (directives.has_space()) space_.set_cluster_space(directives.space());
  kept_trips_.update_budget();
  // A new cluster soon has a range on every thread.
  const pb::ClusterSpace& cluster = space_.get_cluster_space();
  segments_.placement.set_range_count(std::max(cluster.range_count(), cluster.gateway_thread_count()));
  const auto& full_backlog_ids = directives.full_backlog_ids();
  event_limits_.full_backlog_ids.assign(full_backlog_ids.begin(), full_backlog_ids.end());
  const uint64_t spare_bytes = space_.get_spare_bytes() / kReplicaCount / std::max(cluster.range_count(), 1U);
  event_limits_.spare_bytes = std::max(spare_bytes, cluster.is_provisional() ? event_limits_.spare_bytes : 0);
  std::map<uint32_t, double> live_zones;
  for (const RangeMaintenance* range : ranges_) {
    for (const auto& [target_id, zone_count] : range->monitor_.get_last_scan().live_zones)
      live_zones[target_id] += zone_count;
  }
  segments_.placement.set_live_zones(std::move(live_zones));
}

uint64_t MaintenanceServices::get_mean_unclaimed_bytes() const {
  uint64_t byte_count = 0;
  for (const RangeMaintenance* maintenance : ranges_) byte_count += maintenance->context_.range.get_unclaimed_bytes();
  return byte_count / std::max<size_t>(1, ranges_.size());
}

bool MaintenanceServices::lacks_space() const {
  return space_.is_cluster_full() || space_.get_cluster_space().gc().is_out_of_space() ||
         throttle_.has_reported_no_space() || throttle_.has_stalled_writes();
}

Result<RangeMaintenance*> MaintenanceServices::find_range(std::string_view key) const {
  for (RangeMaintenance* maintenance : ranges_) {
    const Range& range = maintenance->context_.range;
    if (range.get_state() == pb::RANGE_STATE_SERVING && contains_key(range.get_root().interval(), key))
      return maintenance;
  }
  return make_error(ErrorCode::kNotOwner, "this thread serves no range that contains the key");
}

Task<Result<pb::PollSegmentsResponse>> MaintenanceServices::answer_poll(pb::PollSegmentsRequest request) {
  Runtime& runtime = environment_.runtime;
  const TimePoint deadline = runtime.get_time() + (request.evacuate() ? kMaxEvacuationWait : Duration());
  ZS_CO_ASSIGN(RangeMaintenance * range, find_range(request.key()));
  // A partial count would make the primary choose full segments as victims.
  if (!range->context_.range.get_index().has_exact_usage())
    co_return make_error(ErrorCode::kUnavailable, "the range has not loaded its index");
  for (const pb::Segment& segment : request.segments()) {
    if (request.evacuate()) range->collector_.request_evacuation(segment.segment_id());
  }
  const auto is_evacuating = [&](const pb::Segment& segment) {
    return range->collector_.is_evacuating(segment.segment_id());
  };
  while (runtime.get_time() < deadline && std::ranges::any_of(request.segments(), is_evacuating)) {
    co_await evacuation_ended_.wait_until(runtime, deadline);
    // The range may have been destroyed meanwhile.
    ZS_CO_ASSIGN(range, find_range(request.key()));
  }
  co_return range->shared_.answer_poll(request);
}

Task<Result<pb::PollBacklogResponse>> MaintenanceServices::answer_backlog_poll(pb::PollBacklogRequest request) {
  if (request.key().size() < kBucketIdSize)
    co_return make_error(ErrorCode::kInvalidArgument, "the index key has no bucket id");
  ZS_CO_ASSIGN(const RangeMaintenance* maintenance, find_range(request.key()));
  const std::shared_ptr<Range> range = maintenance->context_.range.shared_from_this();
  pb::PollBacklogResponse response;
  response.set_has_backlog(maintenance->deliverer_.may_have_backlog(get_bucket_id(request.key()), request.webhook()));
  response.set_end_key(range->get_root().interval().end());
  // The read barrier keeps a replaced owner from answering.
  if (!response.has_backlog()) ZS_CO_TRY(co_await range->commit_release({}));
  co_return response;
}

}  // namespace zonestore
