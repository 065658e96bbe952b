#include "maintenance/kept_trip_budget.h"

#include <cmath>

#include "policy/kept_objects.h"

namespace zonestore {
namespace {

constexpr Duration kDeletionDecayTime = 10s;
// If the deletions of kDeletionDecayTime exceed this many budgets, a trip is evicted within two seconds, before anyone
// could restore it. If the cluster nevertheless stays above kMinChurnFill, it is refilled as fast, and the kept trips
// only make GC copy more. A mistaken deletion of that size lowers the fill instead.
constexpr uint64_t kMinChurnBudgetCount = 5;
constexpr double kMinChurnFill = 0.8;

// A larger trip would evict all others, and then itself. The controller orders that even while `budget_bytes` is unset.
uint64_t get_max_trip_size(std::optional<uint64_t> budget_bytes, const pb::ClusterSpace& cluster) {
  if (!budget_bytes && cluster.capacity_bytes() == 0) return UINT64_MAX;
  return budget_bytes.value_or(compute_kept_trip_budget(cluster)) / kReplicaCount;
}

}  // namespace

bool KeptTripBudget::can_keep_trip(uint64_t size) {
  return size <= get_max_trip_size(budget_bytes_, space_.get_cluster_space()) && !do_writes_need_space();
}

void KeptTripBudget::count_deleted_trip(uint64_t size) {
  if (size > get_max_trip_size(budget_bytes_, space_.get_cluster_space())) return;
  deleted_bytes_ = get_deleted_bytes() + (kReplicaCount * size);
  deletion_time_ = runtime_.get_time();
}

void KeptTripBudget::update_budget() {
  const pb::ClusterSpace& cluster = space_.get_cluster_space();
  const uint64_t byte_count = compute_kept_trip_budget(cluster);
  if (cluster.capacity_bytes() > 0 && !cluster.is_capacity_provisional()) {
    budget_bytes_ = byte_count;
  } else if (budget_bytes_) {
    budget_bytes_ = std::max(*budget_bytes_, byte_count);
  }
}

bool KeptTripBudget::do_writes_need_space() {
  const pb::ClusterSpace& cluster = space_.get_cluster_space();
  const pb::GcSummary& gc = cluster.gc();
  if (space_.get_live_fraction() > kMinChurnFill &&
      gc.deleted_trip_bytes() / kMinChurnBudgetCount > budget_bytes_.value_or(compute_kept_trip_budget(cluster)))
    return true;
  // With too few failure domains there is no headroom either, but no eviction would help.
  const Headroom& headroom = space_.get_headroom();
  if (!headroom.is_low() || headroom.domain_count < kReplicaCount) return false;
  return space_.lacks_capacity() || gc.is_out_of_space() || gc.has_stalled_writes();
}

uint64_t KeptTripBudget::get_deleted_bytes() const {
  const double decay = std::exp(-to_seconds(runtime_.get_time() - deletion_time_) / to_seconds(kDeletionDecayTime));
  return static_cast<uint64_t>(decay * static_cast<double>(deleted_bytes_));
}

}  // namespace zonestore
