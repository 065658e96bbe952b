#include "gateway/gateway_node.h"

#include "gateway/catalog_guard.h"
#include "gateway/change_notifier.h"
#include "gateway/gateway_service.h"
#include "gateway/kept_object_service.h"
#include "gateway/quota_service.h"
#include "gateway/range_host.h"
#include "gateway/utilization_meter.h"
#include "maintenance/maintenance_services.h"
#include "protocol/range_methods.h"
#include "quota/quota_enforcer.h"

namespace zonestore {

struct GatewayNode::Components {
  NodeEnvironment environment;
  const GatewayConfig config;

  Runtime& runtime = environment.runtime;
  Membership membership{environment,
                        {.name = config.name,
                         .role = pb::NODE_ROLE_GATEWAY,
                         .boot_id = config.boot_id,
                         .thread_index = config.thread_index,
                         .endpoint = config.endpoint,
                         .first_thread_port = config.first_thread_port,
                         .host_id = config.host_id,
                         .thread_memory_limit_bytes = config.index_memory_bytes,
                         .group = config.group}};
  TargetMonitor targets{runtime, environment.transport, membership};
  Placement placement{runtime, membership, targets};
  RecordReader reader{runtime, membership, targets};
  SegmentServices segments{runtime, membership, targets, placement, reader};
  MaintenanceServices maintenance{environment, segments, config.maintenance};
  Incarnation incarnation{runtime, membership};
  MutationFence fence{environment, membership, incarnation};
  ChangeNotifier change_notifier{environment};
  QuotaEnforcer quota_enforcer{environment, membership};
  const RangeConfig range_config = make_range_config();
  RangeHost host{segments, environment.coordinator, membership, maintenance, fence, range_config};

  RangeClient ranges{environment, membership, host, incarnation, fence, config.host_id, config.batches_writes};
  BucketCatalog catalog{runtime, environment.coordinator, ranges};
  SystemRecords system_records{environment, membership, ranges, targets};
  WebhookRegistry webhooks{system_records, catalog};
  BucketManager buckets{environment, membership, catalog, ranges, incarnation, targets, webhooks, system_records};
  KeptObjectService kept_objects{runtime, membership, catalog, buckets, ranges};
  QuotaService quotas{environment, membership, catalog, system_records};
  ChunkCache chunk_cache{config.chunk_cache_bytes};
  Semaphore read_ahead_bytes{config.read_ahead_bytes};
  Semaphore saved_page_bytes{kSavedPageBudgetBytes};
  ReadWindow read_window{runtime, reader};
  ReadServices reads{runtime, read_window, chunk_cache, read_ahead_bytes, saved_page_bytes};
  FollowerRegistry followers{environment, membership, reads};
  PieceWriter pieces{environment, targets, config.range.replication};
  GatewayService service{reads, pieces, membership, catalog, buckets, ranges, followers};

  UtilizationMeter utilization{};
  std::optional<Result<void>> join_result{};
  Condition joined{};
  RpcDispatcher dispatcher{environment.transport};
  TaskScope scope{};

  RangeConfig make_range_config() {
    RangeConfig result = config.range;
    result.on_object_changed = [this](std::string_view key) { change_notifier.record_change(key); };
    result.serve_quotas = [this](Range& range) { return quota_enforcer.serve_range(range); };
    return result;
  }

  pb::NodeReport make_report() {
    pb::NodeReport report;
    host.fill_report(report);
    maintenance.fill_report(report);
    report.set_queue_delay_us(maintenance.get_write_queue().get_delay() / 1us);
    for (const std::string& address : ranges.take_late_owner_addresses()) report.add_late_owner_addresses(address);
    if (config.read_thread_cpu_time) {
      constexpr double kMaxSpareUtilization = 0.6;  // Above it, queueing shows in the latency.
      report.set_has_spare_cpu(utilization.add_sample(runtime.get_time(), config.read_thread_cpu_time()) <
                               kMaxSpareUtilization);
      const bool has_spare_capacity = report.has_spare_cpu() && !host.is_congested(runtime.get_time());
      report.set_utilization(has_spare_capacity ? pb::THREAD_UTILIZATION_LOW : pb::THREAD_UTILIZATION_HIGH);
    }
    return report;
  }

  Task<> run_node() {
    membership.register_handlers(dispatcher);
    maintenance.register_handlers(dispatcher);
    host.register_handlers(dispatcher);
    fence.register_handlers(dispatcher);
    kept_objects.register_handlers(dispatcher);
    webhooks.register_handlers(dispatcher);
    quota_enforcer.register_handlers(dispatcher);
    quotas.register_handlers(dispatcher);
    change_notifier.register_handlers(dispatcher);
    followers.register_handlers(dispatcher);
    pieces.register_handlers(dispatcher);
    dispatcher.register_handler(kLocateObject, [this](const pb::LocateObjectRequest& request) {
      return service.locate_object({request.bucket(), request.key()});
    });
    const Result<NodeIdentity> identity = co_await membership.register_node();
    join_result = identity ? Result<void>() : std::unexpected(identity.error());
    joined.notify_all();
    if (!identity) co_return;
    membership.start_heartbeats([this] { return make_report(); },
                                [this](const pb::Directives& directives) {
                                  maintenance.apply_directives(directives);
                                  segments.scrub_id = directives.scrub_id();
                                  segments.is_scrub_shallow = directives.is_scrub_shallow();
                                  segments.retaining_drive_ids.assign(directives.retaining_drive_ids().begin(),
                                                                      directives.retaining_drive_ids().end());
                                  host.set_gateway_thread_count(directives.space().gateway_thread_count());
                                });
    // The ranges' own tasks outlive `ranges`, so they must not call it.
    scope.spawn(maintenance.get_lifecycle_rules().serve_confirmations(
        [this] { return confirm_catalog_version(environment.coordinator, ranges); }));
    scope.spawn(maintenance.get_webhooks().serve_reads([this] { return webhooks.list_webhooks(); }));
    co_await buckets.refresh_buckets(config.bucket_refresh_interval);
  }
};

GatewayNode::GatewayNode(NodeEnvironment environment, GatewayConfig config)
    : parts_(new Components{environment, std::move(config)}) {
  parts_->scope.spawn(parts_->run_node());
}

GatewayNode::~GatewayNode() = default;

ObjectService& GatewayNode::get_object_service() { return parts_->service; }

SystemRecords& GatewayNode::get_system_records() { return parts_->system_records; }

KeptObjectService& GatewayNode::get_kept_objects() { return parts_->kept_objects; }

QuotaService& GatewayNode::get_quotas() { return parts_->quotas; }

WebhookRegistry& GatewayNode::get_webhooks() { return parts_->webhooks; }

RpcDispatcher& GatewayNode::get_dispatcher() { return parts_->dispatcher; }

void GatewayNode::set_stall_callback(std::function<void(TimePoint)> on_stall) {
  parts_->incarnation.set_stall_callback(std::move(on_stall));
}

Task<Result<void>> GatewayNode::wait_until_ready() {
  const std::optional<Result<void>>& result = parts_->join_result;
  while (!result) co_await parts_->joined.wait();
  co_return *result;
}

Task<> GatewayNode::abort_staged_bodies(Duration timeout) { return parts_->service.abort_staged_bodies(timeout); }

Task<Result<void>> GatewayNode::leave_cluster() {
  parts_->service.mark_departing();
  return parts_->membership.leave_cluster();
}

}  // namespace zonestore
