#include "cluster/cluster_record.h"

#include <algorithm>

#include "cluster/coordinator_keys.h"

namespace zonestore {
namespace {

constexpr std::string_view kVersionedPrefix = "Gated:";  // As a protobuf tag, its first byte has the wire type 7.

}  // namespace

ClusterVersion get_announced_version(const pb::ClusterRecord& cluster) {
  return std::max(decode_cluster_version(cluster.announced_version()),
                  decode_cluster_version(cluster.cluster_version()));
}

std::string encode_cluster_record(const pb::ClusterRecord& cluster) {
  return std::string(get_announced_version(cluster).number > 1 ? kVersionedPrefix : "") + cluster.SerializeAsString();
}

Result<pb::ClusterRecord> decode_cluster_record(std::string_view value) {
  if (value.starts_with(kVersionedPrefix)) value.remove_prefix(kVersionedPrefix.size());
  pb::ClusterRecord cluster;
  if (!cluster.ParseFromArray(value.data(), static_cast<int>(value.size())))
    return make_error(ErrorCode::kCorruption, "etcd key={} is malformed", kClusterKey);
  if (const uint32_t number = get_announced_version(cluster).number; number > kMaxClusterVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "etcd has cluster_version={}, expected at most {}; upgrade zonestore", number,
                      kMaxClusterVersion);
  }
  return cluster;
}

Task<Result<ClusterVersion>> read_cluster_version(Coordinator& coordinator) {
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator.read_key(kClusterKey));
  ZS_CO_ASSIGN(const pb::ClusterRecord cluster, decode_cluster_record(entry.value));
  co_return decode_cluster_version(cluster.cluster_version());
}

Task<Result<void>> check_cluster_feature(Coordinator& coordinator, Feature feature) {
  ZS_CO_ASSIGN(const ClusterVersion version, co_await read_cluster_version(coordinator));
  co_return check_feature_enabled(version, feature);
}

Task<> refuse_outdated_peers(NodeEnvironment environment) {
  constexpr Duration kPollInterval = 250ms;
  for (uint32_t number = 0; number < kMaxClusterVersion; co_await environment.runtime.sleep_for(kPollInterval)) {
    const Result<CoordinatorEntry> entry = co_await environment.coordinator.poll_key(kClusterKey);
    if (!entry) continue;
    number = get_announced_version(decode_cluster_record(entry->value).value_or(pb::ClusterRecord())).number;
    environment.transport.require_peer_version(number);
  }
}

}  // namespace zonestore
