#include "controller/cluster_creation.h"

#include "cluster/cluster_record.h"
#include "cluster/coordinator_keys.h"
#include "controller/cluster_state.h"

namespace zonestore {
namespace {

constexpr Duration kRetryInterval = 200ms;

// It also succeeds if an earlier attempt with this `cluster_id` has been applied.
Task<Result<uint64_t>> try_create_cluster(Coordinator& coordinator, uint64_t cluster_id, uint64_t range_id) {
  ZS_CO_ASSIGN(const auto roots, co_await coordinator.read_prefix(kRootKeyPrefix));
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator.read_key(kClusterKey));
  ZS_CO_ASSIGN(const auto cluster, decode_cluster_record(entry.value));
  if (cluster.cluster_id() == cluster_id) co_return cluster_id;
  if (entry.revision != 0) {
    co_return make_error(ErrorCode::kAlreadyExists, "etcd already has cluster_id={:016x}, so nothing was changed",
                         cluster.cluster_id());
  }
  ZS_CO_ASSIGN(const CoordinatorEntry halt, co_await coordinator.read_key(kHaltKey));
  if (halt.revision != 0 || !roots.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "a cluster has existed ({}), so nothing was changed. Recover it with `zonestore rebuild`. For "
                         "a new cluster, start again with an empty etcd, and without the old drives",
                         halt.revision != 0 ? halt.value : "etcd has its roots");
  }
  ZS_CO_TRY(co_await coordinator.commit_transaction(make_cluster_creation(cluster_id, range_id)));
  co_return cluster_id;
}

}  // namespace

CoordinatorTransaction make_cluster_creation(uint64_t cluster_id, uint64_t range_id, const ClusterVersion& version,
                                             CodingPolicy coding_policy) {
  pb::ClusterRecord cluster;
  cluster.set_cluster_id(cluster_id);
  raise_cluster_version(cluster, version);
  if (!coding_policy.is_off()) *cluster.mutable_coding_policy() = encode_coding_policy(coding_policy, /*version=*/1);
  pb::RangeRoot root;
  root.set_range_id(range_id);
  raise_cluster_version(root, version);
  return {
      .comparisons = {{kClusterKey, 0}, {kHaltKey, 0}},
      .writes = {{kClusterKey, encode_cluster_record(cluster)}, {make_root_key(range_id), root.SerializeAsString()}}};
}

Task<Result<uint64_t>> create_cluster(Runtime& runtime, Coordinator& coordinator, Duration timeout) {
  const uint64_t cluster_id = runtime.generate_random() | 1;
  const uint64_t range_id = runtime.generate_random();
  const TimePoint deadline = runtime.get_time() + timeout;
  while (true) {
    const Result<uint64_t> created = co_await try_create_cluster(coordinator, cluster_id, range_id);
    if (created || has_error(created, ErrorCode::kAlreadyExists) || has_error(created, ErrorCode::kInvalidArgument) ||
        runtime.get_time() >= deadline) {
      co_return created;
    }
    co_await runtime.sleep_for(kRetryInterval);
  }
}

}  // namespace zonestore
