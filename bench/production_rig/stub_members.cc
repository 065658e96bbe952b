#include "production_rig/stub_members.h"

#include <list>

#include "base/log.h"
#include "cli/cluster_connection.h"
#include "cluster/catalog_revision.h"
#include "cluster/coordinator_keys.h"
#include "cluster/membership.h"
#include "gateway/gateway_node.h"
#include "production_rig/aged_dataset.h"
#include "protocol/keys.h"
#include "protocol/range_methods.h"
#include "protocol/target_methods.h"

namespace zonestore::bench {
namespace {

constexpr uint32_t kThreadsPerGateway = 16;
constexpr uint32_t kDomainCount = 16;
constexpr uint64_t kIndexBytesPerRange = 740'000'000;
constexpr double kRequestsPerRangePerSecond = 174;
constexpr int kLogSegmentsPerRoot = 14;  // For a root of 3.4 KB.
constexpr AgedDatasetOptions kDataset;

pb::RangeRoot make_root(Runtime& runtime, uint64_t range_index, uint64_t range_count) {
  const auto make_boundary = [&](uint64_t index) {
    if (index % range_count == 0) return std::string();
    return make_index_key(AgedDataset::kBucketId, AgedDataset::make_vehicle_prefix(index) + "trips/0000/video.bin");
  };
  pb::RangeRoot root;
  root.set_range_id(runtime.generate_random());
  root.set_index_bytes(kIndexBytesPerRange);
  *root.mutable_interval() = make_interval(make_boundary(range_index), make_boundary(range_index + 1));
  while (root.log_segments_size() < kLogSegmentsPerRoot) {
    pb::Segment& segment = *root.add_log_segments()->mutable_segment();
    segment.set_segment_id(runtime.generate_random());
    *segment.mutable_interval() = root.interval();
    while (segment.replicas_size() < kReplicaCount) {
      pb::Replica& replica = *segment.add_replicas();
      replica.set_replica_id(runtime.generate_random());
      replica.set_target_id(runtime.generate_random());
      replica.set_drive_id(runtime.generate_random());
      replica.set_boot_id(runtime.generate_random());
    }
  }
  return root;
}

class StubMember {
 public:
  StubMember(ClusterConnection connection, const MembershipConfig& config)
      : connection_(std::move(connection)), membership_(environment_, config) {
    membership_.register_handlers(dispatcher_);
    dispatcher_.register_handler(kOpenRange, std::bind_front(&StubMember::open_range, this));
    dispatcher_.register_handler(kCloseRange, std::bind_front(&StubMember::close_range, this));
    dispatcher_.register_handler(
        kStoreTargetList, [](const pb::StoreTargetListRequest&) { return Result<pb::StoreTargetListResponse>(); });
    while (config.role == pb::NODE_ROLE_TARGET && std::cmp_less(report_.drives_size(), kDataset.drive_count)) {
      pb::DriveReport& drive = *report_.add_drives();
      drive.set_drive_id(std::hash<std::string>()(config.name) + report_.drives_size());
      drive.set_state(pb::DRIVE_STATE_HEALTHY);
      drive.set_total_zone_count(kDataset.geometry.zone_count);
      drive.set_free_zone_count(kDataset.geometry.zone_count - kDataset.aged_zone_count);
      drive.set_zone_capacity_bytes(kDataset.geometry.zone_capacity_bytes);
      drive.set_max_active_zones(kDataset.geometry.max_active_zone_count - 1);
    }
  }

  Task<Result<void>> join_cluster() {
    ZS_CO_TRY(co_await membership_.register_node());
    membership_.start_heartbeats(std::bind_front(&StubMember::make_report, this));
    if (report_.drives().empty()) scope_.spawn(poll_catalog());
    co_return {};
  }

 private:
  // As BucketManager::refresh_buckets() does.
  Task<> poll_catalog() {
    while (true) {
      std::ignore = co_await read_catalog_revision(environment_.coordinator, &Coordinator::poll_key);
      co_await environment_.runtime.sleep_for(GatewayConfig().bucket_refresh_interval);
    }
  }

  Task<Result<pb::OpenRangeResponse>> open_range(pb::OpenRangeRequest request) {
    pb::RangeReport& range = *report_.add_ranges();
    range.set_range_id(request.root().range_id());
    range.set_epoch(request.root().epoch());
    range.set_state(pb::RANGE_STATE_SERVING);
    range.set_index_bytes(kIndexBytesPerRange);
    range.set_is_index_loaded(true);
    membership_.request_report();
    co_return {};
  }

  Task<Result<pb::CloseRangeResponse>> close_range(pb::CloseRangeRequest request) {
    const std::string key = make_root_key(request.range_id());
    ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await environment_.coordinator.read_key(key));
    pb::CloseRangeResponse response;
    if (!response.mutable_root()->ParseFromString(entry.value) || response.root().epoch() != request.epoch())
      co_return make_error(ErrorCode::kNotOwner, "epoch={} has ended", request.epoch());
    response.mutable_root()->clear_owner();
    response.mutable_root()->clear_log_segments();
    ZS_CO_ASSIGN(const int64_t revision, co_await environment_.coordinator.compare_and_swap(
                                             key, entry.revision, response.root().SerializeAsString()));
    response.set_revision(revision);
    auto& ranges = *report_.mutable_ranges();
    const auto is_closed = [&](const pb::RangeReport& range) { return range.range_id() == request.range_id(); };
    ranges.erase(std::remove_if(ranges.begin(), ranges.end(), is_closed), ranges.end());
    co_return response;
  }

  pb::NodeReport make_report() {
    const double seconds = to_seconds(environment_.runtime.get_time().time_since_epoch());
    for (pb::RangeReport& range : *report_.mutable_ranges())
      range.set_request_count(static_cast<uint64_t>(kRequestsPerRangePerSecond * seconds));
    report_.set_topology_version(membership_.get_topology_version());
    return report_;
  }

  ClusterConnection connection_;
  NodeEnvironment environment_ = connection_.get_environment();
  pb::NodeReport report_;
  Membership membership_;
  RpcDispatcher dispatcher_{environment_.transport};
  TaskScope scope_;
};

Result<void> run_members(EventLoop& loop, const Settings& settings, std::vector<MembershipConfig> configs) {
  const uint64_t boot_id = loop.generate_random() | 1;
  // One address has too few ports for all processes.
  const std::string address = fmt::format("127.1.{}.{}:0", boot_id >> 56, (boot_id >> 48) & 0xff);
  const SharedConnections shared(kThreadsPerGateway);
  std::list<StubMember> members;
  std::vector<Task<Result<void>>> registrations;
  for (MembershipConfig& config : configs) {
    config.boot_id = boot_id;
    const ConnectionThreads threads{.shared = config.group ? shared : SharedConnections(),
                                    .thread_index = config.thread_index};
    ZS_ASSIGN(ClusterConnection connection, ClusterConnection::create(loop, settings, {.listen = address}, threads));
    registrations.push_back(members.emplace_back(std::move(connection), config).join_cluster());
  }
  for (const Result<void>& result : loop.run_task(when_all(std::move(registrations)))) ZS_TRY(result);
  loop.run();
  return {};
}

}  // namespace

Task<Result<void>> write_stub_roots(NodeEnvironment environment, uint64_t range_count) {
  constexpr size_t kWritesPerTransaction = 96;
  ZS_CO_ASSIGN(const auto entries, co_await environment.coordinator.read_prefix(kRootKeyPrefix));
  CoordinatorTransaction transaction;
  for (const CoordinatorEntry& entry : entries) transaction.writes.push_back({entry.key, std::nullopt});
  for (uint64_t index = 0; index < range_count; ++index) {
    const pb::RangeRoot root = make_root(environment.runtime, index, range_count);
    transaction.writes.push_back({make_root_key(root.range_id()), root.SerializeAsString()});
    if (transaction.writes.size() == kWritesPerTransaction || index + 1 == range_count)
      ZS_CO_TRY(co_await environment.coordinator.commit_transaction(std::exchange(transaction, {})));
  }
  co_return {};
}

Result<void> run_stub_gateway(EventLoop& loop, const Settings& settings, uint32_t gateway_index) {
  std::vector<MembershipConfig> configs(
      kThreadsPerGateway,
      {.name = fmt::format("gateway-{}", gateway_index), .group = std::make_shared<ThreadGroup>(kThreadsPerGateway)});
  for (uint32_t index = 0; index < kThreadsPerGateway; ++index) configs[index].thread_index = index;
  return run_members(loop, settings, std::move(configs));
}

Result<void> run_stub_domain(EventLoop& loop, const Settings& settings, uint32_t process_index, uint32_t target_count) {
  std::vector<MembershipConfig> configs(
      target_count,
      {.role = pb::NODE_ROLE_TARGET, .failure_domain = fmt::format("domain-{}", process_index % kDomainCount)});
  for (uint32_t index = 0; index < target_count; ++index)
    configs[index].name = AgedDataset::make_target_name((process_index * target_count) + index);
  return run_members(loop, settings, std::move(configs));
}

}  // namespace zonestore::bench
