#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "cluster/cluster_view.h"
#include "cluster/coordinator.h"
#include "protocol/cluster_version.h"
#include "protocol/segment.pb.h"
#include "runtime/sync.h"
#include "segment/segment_allocator.h"

namespace zonestore {

void add_log_segments(pb::RangeRoot& root, std::span<const AllocatedSegment> segments);
void remove_log_segments(pb::RangeRoot& root, std::span<const SegmentId> segment_ids);

// An owner's access to its range's root. Updates run one at a time, and each one is settled before the next starts.
class RootStore {
 public:
  struct Callbacks {
    std::function<void()> on_updated;
    std::function<void(std::string_view)> on_ownership_lost;
  };

  RootStore(Runtime& runtime, Coordinator& coordinator, ClusterView& view, pb::RangeRoot root, int64_t revision,
            Callbacks callbacks);

  const pb::RangeRoot& get_root() const { return root_; }
  int64_t get_revision() const { return revision_; }
  // Gates what the range writes. Every later owner of its keys finds at least this version in the root.
  ClusterVersion get_cluster_version() const { return decode_cluster_version(root_.cluster_version()); }

  // Each update gives the root the cluster's version. This task causes one after a finalization.
  Task<> follow_cluster_version();

  // Applies `modify` to the current root and stores it, retrying for as long as etcd is unavailable. The only error is
  // kNotOwner. Cancel it only when the range stops.
  Task<Result<void>> update_root(std::function<void(pb::RangeRoot&)> modify);

  // Confirms that the root is still the stored one. It leaves the root unchanged unless etcd fails, so that continuous
  // reads cannot defeat the controller's compare-and-swap. Errors and cancellation are those of update_root().
  Task<Result<void>> confirm_root();

  // Called when a zone names `zone_sequence`, which is above the root's. Either another owner has taken over, or etcd
  // was restored: if the root is unchanged, halts the cluster. Ownership is lost in both cases.
  Task<> report_newer_zone(uint64_t zone_sequence);

 private:
  Task<> halt_cluster(int64_t root_revision, uint64_t root_sequence, uint64_t known_sequence);

  Runtime& runtime_;
  Coordinator& coordinator_;
  ClusterView& view_;
  pb::RangeRoot root_;
  int64_t revision_;
  const std::string key_;
  Callbacks callbacks_;
  Semaphore update_lock_{1};
};

}  // namespace zonestore
