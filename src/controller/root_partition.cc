#include "controller/root_partition.h"

#include <algorithm>

#include "base/log.h"
#include "protocol/cluster_version.h"
#include "protocol/keys.h"

namespace zonestore {

pb::RangeRoot derive_root(std::span<const pb::RangeRoot> parents, const pb::KeyInterval& interval, uint64_t range_id) {
  pb::RangeRoot child;
  child.set_range_id(range_id);
  *child.mutable_interval() = interval;
  for (const pb::RangeRoot& parent : parents) {
    ZS_CHECK(!parent.has_owner() && parent.log_segments().empty(), "range_id={:016x} is open", parent.range_id());
    if (!has_overlap(parent.interval(), interval)) continue;
    child.set_epoch(std::max(child.epoch(), parent.epoch()));
    child.set_sequence(std::max(child.sequence(), parent.sequence()));
    child.set_checkpoint_lsn(std::max(child.checkpoint_lsn(), parent.checkpoint_lsn()));
    child.set_committed_lsn(std::max(child.committed_lsn(), parent.committed_lsn()));
    raise_cluster_version(child, decode_cluster_version(parent.cluster_version()));
    for (const pb::ExcusedReplica& excused : parent.excused_replicas()) {
      if (contains_key(interval, excused.start_key())) *child.add_excused_replicas() = excused;
    }
    for (const pb::ManifestReference& manifest : parent.manifests()) {
      if (!has_overlap(manifest.interval(), interval)) continue;
      pb::ManifestReference& narrowed = *child.add_manifests() = manifest;
      *narrowed.mutable_interval() = intersect_intervals(manifest.interval(), interval);
    }
  }
  return child;
}

}  // namespace zonestore
