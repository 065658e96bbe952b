#include "range/standby_supplier.h"

#include <algorithm>
#include <set>

#include "base/probe.h"
#include "runtime/task_scope.h"
#include "segment/restarted_target.h"

namespace zonestore {
namespace {

constexpr size_t kMinBatchSize = 3;
constexpr size_t kMaxBatchSize = 48;
// A standby that the log has skipped for this many batches leaves the root, which bounds the root's size.
constexpr size_t kMaxAgeInBatches = 4;
// Five targets need all ten of their triples to survive every pair of failures.
constexpr size_t kMaxSpareCount = 10;
// Under load a target is at the higher floors for milliseconds at a time. That must neither exclude it from a batch
// nor replace its spares.
constexpr pb::ZoneClass kBatchZoneClass = pb::ZONE_CLASS_RECLAIM;
constexpr Duration kCoverageRetryInterval = 1s;
constexpr Duration kIdleTimeout = 5s;

// Returns two targets that together hold a replica of each of `segments`, or nothing if no two do.
std::vector<uint32_t> find_covering_targets(std::span<const pb::Segment* const> segments) {
  if (segments.empty()) return {};
  for (const pb::Replica& first : segments.front()->replicas()) {
    const auto uncovered =
        std::ranges::find_if(segments, [&](const auto* segment) { return !has_target(*segment, first.target_id()); });
    for (const pb::Replica& second : (uncovered == segments.end() ? segments.front() : *uncovered)->replicas()) {
      const auto is_covered = [&](const pb::Segment* segment) {
        return has_target(*segment, first.target_id()) || has_target(*segment, second.target_id());
      };
      if (first.target_id() != second.target_id() && std::ranges::all_of(segments, is_covered)) {
        return {first.target_id(), second.target_id()};
      }
    }
  }
  return {};
}

std::optional<pb::ZoneClass> find_highest_placeable_class(const TargetMonitor& targets) {
  for (int value = pb::ZoneClass_MAX; value >= pb::ZoneClass_MIN; --value) {
    if (targets.get_zones().can_place_segment(static_cast<pb::ZoneClass>(value)))
      return static_cast<pb::ZoneClass>(value);
  }
  return std::nullopt;
}

bool has_lost_or_draining_replica(const ClusterView& view, const pb::Segment& segment) {
  return std::ranges::any_of(segment.replicas(), [&](const pb::Replica& replica) {
    const ReplicaState state = view.get_replica_state(replica);
    return state == ReplicaState::kLost || state == ReplicaState::kDraining;
  });
}

}  // namespace

Task<> StandbySupplier::supply_standbys(std::function<void()> on_change) {
  TaskScope scope;
  scope.spawn(watch_topology());
  while (true) {
    retire_idle_segments();
    const Batch batch = co_await allocate_batch();
    retire_outdated_standbys(batch.segments.size());
    std::vector<SegmentId> unused_ids = pool_.list_removable_segments(/*checkpoint_lsn=*/0);
    std::erase_if(unused_ids, [&](SegmentId id) { return table_.get_state(id) != SegmentState::kDisposable; });
    if (batch.segments.empty() &&
        std::ranges::none_of(unused_ids, std::bind_front(&StandbySupplier::is_removal_urgent, this))) {
      co_await pool_.get_demand_condition().wait_for(services_.runtime, shortage_reason_.empty() ? 1000ms : 50ms);
      // A suspicion may have ended.
      if (pool_.has_healthy_segment()) on_change();
      continue;
    }
    ZS_PROBE("log.standbys_allocated");
    shortage_reason_ = "etcd has not confirmed new log segments";
    const Result<void> listed = co_await root_store_.update_root([&](pb::RangeRoot& root) {
      remove_log_segments(root, unused_ids);
      add_log_segments(root, batch.segments);
    });
    if (!listed) co_return;
    shortage_reason_.clear();
    for (const SegmentId segment_id : unused_ids) pool_.remove_unlisted_segment(segment_id);
    add_listed_batch(batch);
    on_change();
  }
}

size_t StandbySupplier::get_minimum_count() const {
  return std::clamp(static_cast<size_t>(pool_.get_fill_rate()), kMinBatchSize, kMaxBatchSize);
}

Task<StandbySupplier::Batch> StandbySupplier::allocate_batch() {
  Batch batch{.topology_version = services_.view.get_topology_version()};
  const std::optional<pb::ZoneClass> placeable_class = find_highest_placeable_class(services_.targets);
  const pb::ZoneClass zone_class = placeable_class.value_or(pb::ZONE_CLASS_CHECKPOINT);
  size_t regular_count = 0;
  bool is_class_missing = placeable_class.has_value();
  for (const auto& standby : pool_.get_standbys()) {
    if (table_.get_state(standby->get_id()) == SegmentState::kStandby && pool_.is_healthy(*standby)) ++regular_count;
    is_class_missing = is_class_missing && !pool_.can_reserve_zones(*standby, zone_class);
  }
  std::vector<Task<Result<AllocatedSegment>>> tasks;
  while (is_class_missing && tasks.size() < kMinBatchSize)
    tasks.push_back(allocator_.allocate_standby({.zone_class = zone_class}));
  const size_t minimum_count = get_minimum_count();
  while (regular_count < minimum_count && regular_count + tasks.size() < 2 * minimum_count)
    tasks.push_back(allocator_.allocate_standby({.zone_class = std::min(zone_class, kBatchZoneClass),
                                                 .is_background = regular_count > 0 && !is_class_missing}));
  if (tasks.empty()) shortage_reason_.clear();
  for (Result<AllocatedSegment>& result : co_await when_all(std::move(tasks))) {
    if (result) {
      batch.segments.push_back(*std::move(result));
    } else {
      shortage_reason_ = result.error().message;
    }
  }
  batch.regular_count = batch.segments.size();
  // Requests wait for the first healthy segment, so the spares then follow in the next batch.
  const auto listed = pool_.list_segments();
  const bool is_log_stalled =
      !listed.empty() && std::ranges::none_of(listed, [&](const auto& segment) { return pool_.is_healthy(*segment); });
  if (!is_log_stalled && (!batch.segments.empty() || services_.runtime.get_time() >= next_coverage_time_))
    co_await allocate_spares(batch);
  co_return batch;
}

// Adds segments to `batch` until no two targets hold a replica of every usable standby, if the cluster allows it.
Task<> StandbySupplier::allocate_spares(Batch& batch) {
  for (size_t count = 0; count < kMaxSpareCount; ++count) {
    std::vector<const pb::Segment*> segments;
    for (const auto& standby : pool_.get_standbys()) {
      if (pool_.can_reserve_zones(*standby, kBatchZoneClass)) segments.push_back(&standby->segment);
    }
    for (const AllocatedSegment& standby : batch.segments) segments.push_back(&standby.segment);
    const std::vector<uint32_t> targets = find_covering_targets(segments);
    if (targets.empty() || !services_.targets.get_zones().can_place_segment(pb::ZONE_CLASS_OVERFLOW, targets))
      co_return;
    auto spare =
        co_await allocator_.allocate_standby({.zone_class = pb::ZONE_CLASS_OVERFLOW, .avoided_targets = targets});
    if (!spare || has_target(spare->segment, targets[0]) || has_target(spare->segment, targets[1])) break;
    batch.segments.push_back(*std::move(spare));
  }
  next_coverage_time_ = services_.runtime.get_time() + kCoverageRetryInterval;
}

void StandbySupplier::add_listed_batch(const Batch& batch) {
  for (size_t index = 0; index < batch.segments.size(); ++index) {
    pool_.add_standby({.segment = batch.segments[index].segment,
                       .topology_version = batch.topology_version,
                       .listing_index = listed_count_++},
                      index < batch.regular_count ? SegmentState::kStandby : SegmentState::kSpare);
  }
  retire_failed_segments();
}

// It runs beside supply_standbys(), which may be waiting for etcd.
Task<> StandbySupplier::watch_topology() {
  while (true) {
    retire_failed_segments();
    pool_.get_demand_condition().notify_all();
    const uint64_t version = services_.view.get_topology_version();
    while (services_.view.get_topology_version() == version) co_await services_.view.get_change_condition().wait();
  }
}

void StandbySupplier::retire_failed_segments() {
  for (const auto& writable : pool_.list_segments()) {
    // A view that has not changed since the allocation may be older than the replica.
    const bool is_sealed = writable->topology_version != services_.view.get_topology_version() &&
                           has_restarted_target(services_.view, writable->segment);
    if (is_sealed || has_lost_or_draining_replica(services_.view, writable->segment))
      pool_.retire_segment(writable->get_id());
    // While the root lists it, recovery cannot rely on the restarted replica.
    if (is_sealed && writable->has_durable_records()) request_checkpoint_();
  }
}

void StandbySupplier::retire_outdated_standbys(size_t added_count) {
  const size_t max_age = (kMaxAgeInBatches * get_minimum_count()) + kMaxSpareCount;
  for (const auto& standby : std::vector(pool_.get_standbys())) {
    if (listed_count_ + added_count - standby->listing_index <= max_age) return;
    const bool is_usable_spare = table_.get_state(standby->get_id()) == SegmentState::kSpare &&
                                 pool_.can_reserve_zones(*standby, kBatchZoneClass);
    if (!is_usable_spare) pool_.retire_segment(standby->get_id());
  }
}

// Rounds return to the first segment of their age class, so the zones of the others would stay nearly empty.
void StandbySupplier::retire_idle_segments() {
  const std::set preferred{pool_.select_segment(/*has_payload=*/false, AgeClass::kYoung),
                           pool_.select_segment(/*has_payload=*/false, AgeClass::kOld)};
  for (const auto& active : std::vector(pool_.get_active_segments())) {
    const bool is_idle = services_.runtime.get_time() - active->last_record_time > kIdleTimeout;
    if (is_idle && !preferred.contains(active)) pool_.retire_segment(active->get_id());
  }
}

// Any other unused segment holds no zone and cannot delay a recovery, so it waits for the next update of the root.
bool StandbySupplier::is_removal_urgent(SegmentId segment_id) const {
  const LogSegmentPool::RetiredSegment& retired = pool_.get_retired_segments().at(segment_id);
  const pb::Segment& segment = table_.get_segments().at(segment_id);
  return retired.is_borrowed || retired.may_hold_zones || has_restarted_target(services_.view, segment) ||
         count_healthy_replicas(services_.view, segment) < kReplicaCount;
}

}  // namespace zonestore
