#include "cluster/cluster_record.h"

#include "cluster/coordinator_keys.h"
#include "protocol/controller.pb.h"

namespace zonestore {

Task<Result<ClusterVersion>> read_cluster_version(Coordinator& coordinator) {
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator.read_key(kClusterKey));
  pb::ClusterRecord cluster;
  if (!cluster.ParseFromString(entry.value))
    co_return make_error(ErrorCode::kCorruption, "etcd key={} is malformed", kClusterKey);
  co_return decode_cluster_version(cluster.cluster_version());
}

}  // namespace zonestore
