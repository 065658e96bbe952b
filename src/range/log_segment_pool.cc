#include "range/log_segment_pool.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/log.h"
#include "base/probe.h"
#include "runtime/task_scope.h"
#include "segment/restarted_target.h"
#include "segment/target_monitor.h"

namespace zonestore {
namespace {

// The pool is refilled to twice its minimum, which lasts for kStandbyHorizon at the recent write rate.
constexpr Duration kStandbyHorizon = 400ms;
constexpr size_t kLowestMinimumCount = 3;
constexpr size_t kHighestMinimumCount = 48;
// Five targets need all ten of their triples to survive every pair of failures.
constexpr size_t kMaxCoverageCount = 10;
constexpr Duration kCoverageRetryInterval = 1s;
constexpr Duration kIdleTimeout = 5s;

}  // namespace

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

LogSegmentPool::LogSegmentPool(SegmentServices& services, SegmentAllocator& allocator, RootStore& root_store,
                               SegmentTable& table, std::function<void()> request_checkpoint)
    : services_(services),
      allocator_(allocator),
      root_store_(root_store),
      table_(table),
      request_checkpoint_(std::move(request_checkpoint)),
      minimum_count_(kLowestMinimumCount),
      rate_start_time_(services.runtime.get_time()) {}

Task<std::vector<AllocatedSegment>> LogSegmentPool::allocate_standbys() {
  placeable_class_.reset();
  for (int value = pb::ZoneClass_MAX; value >= pb::ZoneClass_MIN && !placeable_class_; --value) {
    const auto zone_class = static_cast<pb::ZoneClass>(value);
    if (services_.targets.can_place_segment(zone_class)) placeable_class_ = zone_class;
  }
  allocation_topology_version_ = services_.view.get_topology_version();
  spare_ids_.clear();
  std::vector<Task<Result<AllocatedSegment>>> tasks;
  if (const size_t usable_count = count_regular_standbys(); usable_count < minimum_count_) {
    while (usable_count + tasks.size() < 2 * minimum_count_)
      tasks.push_back(
          allocator_.allocate_standby({.zone_class = placeable_class_.value_or(pb::ZONE_CLASS_CHECKPOINT)}));
  }
  std::vector<AllocatedSegment> allocated;
  for (Result<AllocatedSegment>& result : co_await when_all(std::move(tasks))) {
    if (result) {
      allocated.push_back(*std::move(result));
    } else {
      shortage_reason_ = result.error().message;
    }
  }
  // Requests wait for the first healthy segment, so the spares then follow in the next batch.
  const SegmentList listed = list_segments();
  const bool is_log_stalled =
      !listed.empty() && std::ranges::none_of(listed, [&](const auto& segment) { return is_healthy(*segment); });
  if (!is_log_stalled && (!allocated.empty() || services_.runtime.get_time() >= next_coverage_time_)) {
    co_await allocate_spares(allocated);
  }
  co_return allocated;
}

// Adds segments to `allocated` until no two targets hold a replica of every usable standby, if the cluster allows it.
Task<> LogSegmentPool::allocate_spares(std::vector<AllocatedSegment>& allocated) {
  for (size_t count = 0; count < kMaxCoverageCount; ++count) {
    std::vector<const pb::Segment*> segments;
    for (const auto& active : active_) {
      if (is_healthy(*active)) segments.push_back(&active->segment);
    }
    for (const auto& standby : standbys_) {
      if (is_usable(*standby)) segments.push_back(&standby->segment);
    }
    for (const AllocatedSegment& standby : allocated) segments.push_back(&standby.segment);
    const std::vector<uint32_t> targets = find_covering_targets(segments);
    if (targets.empty() || !services_.targets.can_place_segment(pb::ZONE_CLASS_OVERFLOW, targets)) co_return;
    auto extra =
        co_await allocator_.allocate_standby({.zone_class = pb::ZONE_CLASS_OVERFLOW, .avoided_targets = targets});
    if (!extra || has_target(extra->segment, targets[0]) || has_target(extra->segment, targets[1])) break;
    spare_ids_.push_back(extra->segment.segment_id());
    allocated.push_back(*std::move(extra));
  }
  next_coverage_time_ = services_.runtime.get_time() + kCoverageRetryInterval;
}

void LogSegmentPool::add_listed_segments(const std::vector<AllocatedSegment>& segments) {
  for (const AllocatedSegment& standby : segments) {
    table_.put_segment(standby.segment);
    table_.set_state(standby.segment.segment_id(), SegmentState::kStandby);
    standbys_.push_back(std::make_shared<WritableSegment>(
        WritableSegment{.segment = standby.segment,
                        .topology_version = allocation_topology_version_,
                        .is_spare = std::ranges::count(spare_ids_, standby.segment.segment_id()) > 0}));
    if (!active_.empty() && active_.front()->is_full) retire_segment(active_.front()->get_id());
  }
}

void LogSegmentPool::add_closed_segment(const pb::LogSegment& segment) {
  table_.put_segment(segment.segment());
  table_.set_state(segment.segment().segment_id(), SegmentState::kRetired);
  retired_[segment.segment().segment_id()] = {.highest_lsn = segment.last_lsn()};
}

Task<> LogSegmentPool::maintain_standbys(std::function<void()> on_change) {
  TaskScope scope;
  scope.spawn(watch_topology());
  while (true) {
    update_minimum_count();
    retire_failed_segments();
    retire_excess_segments();
    const std::vector<AllocatedSegment> standbys = co_await allocate_standbys();
    std::vector<SegmentId> unused_ids = list_removable_segments(/*checkpoint_lsn=*/0);
    std::erase_if(unused_ids, [&](SegmentId id) { return table_.get_state(id) != SegmentState::kDisposable; });
    if (standbys.empty() && unused_ids.empty()) {
      co_await pool_shrank_.wait_for(services_.runtime, count_regular_standbys() < minimum_count_ ? 50ms : 1000ms);
      // A suspicion may have ended.
      if (has_healthy_segment()) on_change();
      continue;
    }
    ZS_PROBE("log.standbys_allocated");
    shortage_reason_ = "etcd has not confirmed new log segments";
    const Result<void> listed = co_await root_store_.update_root([&](pb::RangeRoot& root) {
      remove_log_segments(root, unused_ids);
      add_log_segments(root, standbys);
    });
    if (!listed) co_return;
    shortage_reason_.clear();
    for (const SegmentId segment_id : unused_ids) remove_unlisted_segment(segment_id);
    add_listed_segments(standbys);
    on_change();
  }
}

Task<> LogSegmentPool::watch_topology() {
  while (true) {
    const uint64_t version = services_.view.get_topology_version();
    while (services_.view.get_topology_version() == version) co_await services_.view.get_change_condition().wait();
    retire_failed_segments();
  }
}

void LogSegmentPool::update_minimum_count() {
  const TimePoint now = services_.runtime.get_time();
  const Duration elapsed = now - rate_start_time_;
  if (elapsed < kStandbyHorizon && filled_count_ < minimum_count_) return;
  const size_t needed_count = filled_count_ * kStandbyHorizon / std::max<Duration>(elapsed, 1ms);
  minimum_count_ = std::clamp(std::max(needed_count, minimum_count_ / 2), kLowestMinimumCount,
                              std::min(4 * minimum_count_, kHighestMinimumCount));
  filled_count_ = 0;
  rate_start_time_ = now;
}

size_t LogSegmentPool::count_segments_filled_in(Duration duration) const {
  return minimum_count_ * duration / kStandbyHorizon;
}

void LogSegmentPool::retire_failed_segments() {
  const auto is_leaving = [&](const pb::Replica& replica) {
    const ReplicaState state = services_.view.get_replica_state(replica);
    return state == ReplicaState::kLost || state == ReplicaState::kDraining;
  };
  for (const auto& writable : list_segments()) {
    // A view that has not changed since the allocation may be older than the replica.
    const bool is_sealed = writable->topology_version != services_.view.get_topology_version() &&
                           has_restarted_target(services_.view, writable->segment);
    if (is_sealed || std::ranges::any_of(writable->segment.replicas(), is_leaving)) retire_segment(writable->get_id());
    // While the root lists it, recovery cannot rely on the restarted replica.
    if (is_sealed && writable->has_durable_records()) request_checkpoint_();
  }
}

void LogSegmentPool::retire_excess_segments() {
  size_t unusable_count = 0;
  size_t usable_count = 0;
  for (const auto& standby : SegmentList(standbys_)) {
    if (!is_usable(*standby)) {
      // It is kept for its target's return, up to a bound on the size of the root.
      if (++unusable_count > (2 * minimum_count_) + kMaxCoverageCount) retire_segment(standby->get_id());
    } else if (!standby->is_spare && ++usable_count > 2 * minimum_count_ &&
               standby->topology_version != services_.view.get_topology_version()) {
      // After a failure, the standbys that remain from a higher write rate all avoid the failed target's partners.
      retire_segment(standby->get_id());
    }
  }
  // Rounds return to the first segment of their age class, so the zones of the others would stay nearly empty.
  const std::set preferred{select_segment(/*has_payload=*/false, AgeClass::kYoung),
                           select_segment(/*has_payload=*/false, AgeClass::kOld)};
  for (const auto& active : SegmentList(active_)) {
    const bool is_idle = services_.runtime.get_time() - active->last_record_time > kIdleTimeout;
    if (is_idle && !preferred.contains(active)) retire_segment(active->get_id());
  }
}

LogSegmentPool::SegmentList LogSegmentPool::list_segments() const {
  SegmentList segments = active_;
  segments.insert(segments.end(), standbys_.begin(), standbys_.end());
  return segments;
}

bool LogSegmentPool::is_healthy(const WritableSegment& segment) const {
  const auto is_suspected = [&](const pb::Replica& replica) { return services_.targets.is_suspected(replica); };
  return !segment.is_slow && !segment.is_full && std::ranges::none_of(segment.segment.replicas(), is_suspected);
}

bool LogSegmentPool::has_healthy_segment() const {
  return std::ranges::any_of(active_, [&](const auto& active) { return is_open(*active) && is_healthy(*active); });
}

bool LogSegmentPool::has_zones(const WritableSegment& standby, pb::ZoneClass zone_class) const {
  return std::ranges::all_of(standby.segment.replicas(), [&](const pb::Replica& replica) {
    return services_.targets.has_zone(replica.target_id(), zone_class);
  });
}

bool LogSegmentPool::is_usable(const WritableSegment& standby) const {
  const pb::ZoneClass highest_class = standby.is_spare ? pb::ZONE_CLASS_OVERFLOW : pb::ZONE_CLASS_DATA;
  return is_healthy(standby) && (!placeable_class_ || has_zones(standby, std::min(*placeable_class_, highest_class)));
}

size_t LogSegmentPool::count_regular_standbys() const {
  size_t usable_count = 0;
  size_t healthy_count = 0;
  for (const auto& standby : standbys_) {
    if (standby->is_spare || !is_healthy(*standby)) continue;
    ++healthy_count;
    if (usable_count < kLowestMinimumCount && is_usable(*standby)) ++usable_count;
  }
  // Under load a target lacks zones for milliseconds at a time, which must not cost an etcd write each.
  return usable_count < kLowestMinimumCount ? usable_count : healthy_count;
}

// Placement reacts to free zones only a batch of standbys later, which is too late for targets near their floors.
double LogSegmentPool::rank_standby(const WritableSegment& standby) const {
  constexpr double kSufficientFreeFraction = 0.05;
  double free_fraction = kSufficientFreeFraction;
  for (const pb::Replica& replica : standby.segment.replicas()) {
    const TargetInfo& target = *services_.view.find_target(replica.target_id());
    free_fraction = std::min(
        free_fraction, services_.targets.get_usable_zone_count(target) / std::max<double>(1, target.total_zone_count));
  }
  return standby.is_spare ? -1 : free_fraction;
}

std::shared_ptr<WritableSegment> LogSegmentPool::take_standby(pb::ZoneClass zone_class) {
  pool_shrank_.notify_all();
  auto eligible = standbys_ | std::views::filter([&](const auto& standby) {
                    return is_healthy(*standby) && has_zones(*standby, zone_class);
                  });
  if (eligible.empty()) return nullptr;
  std::shared_ptr segment = std::ranges::max(eligible, {}, [&](const auto& standby) { return rank_standby(*standby); });
  std::erase(standbys_, segment);
  active_.push_back(segment);
  table_.set_state(segment->get_id(), SegmentState::kReserving);
  segment->zone_class = zone_class;
  segment->last_record_time = services_.runtime.get_time();
  return segment;
}

std::shared_ptr<WritableSegment> LogSegmentPool::select_segment(bool has_payload, AgeClass age_class) const {
  std::shared_ptr<WritableSegment> fallback;
  for (const auto& active : active_) {
    if ((has_payload && active->is_borrowed()) || !is_open(*active) || !is_healthy(*active)) continue;
    const bool is_same_age =
        age_class == AgeClass::kAny || active->age_class == AgeClass::kAny || active->age_class == age_class;
    if (is_same_age && !active->is_borrowed()) return active;
    if (fallback == nullptr) fallback = active;
  }
  return fallback;
}

std::shared_ptr<WritableSegment> LogSegmentPool::select_barrier_segment() {
  std::shared_ptr<WritableSegment> fallback;
  for (const SegmentList* segments : {&active_, &standbys_}) {
    for (const auto& segment : *segments) {
      if (is_healthy(*segment)) return segment;
      if (fallback == nullptr && !segment->is_slow) fallback = segment;
    }
  }
  pool_shrank_.notify_all();
  return fallback;
}

void LogSegmentPool::mark_slow(WritableSegment& segment) {
  segment.is_slow = true;
  pool_shrank_.notify_all();
}

void LogSegmentPool::mark_full(WritableSegment& segment) {
  segment.is_full = true;
  pool_shrank_.notify_all();
  if (active_.size() + standbys_.size() > 1) retire_segment(segment.get_id());
}

void LogSegmentPool::retire_segment(SegmentId segment_id) {
  SegmentList& segments = table_.get_state(segment_id) == SegmentState::kStandby ? standbys_ : active_;
  const auto entry = std::ranges::find(segments, segment_id, &WritableSegment::get_id);
  if (entry == segments.end()) return;
  const WritableSegment& segment = **entry;
  table_.set_state(segment_id, SegmentState::kRetired);
  retired_[segment_id] = {.highest_lsn = segment.highest_lsn, .is_borrowed = segment.is_borrowed()};
  if (segment.used_bytes * 2 > segment.segment.capacity_bytes()) ++filled_count_;
  if (segment.pending_round_count == 0) seal_retired_segment(segment);
  segments.erase(entry);
  pool_shrank_.notify_all();
}

void LogSegmentPool::retire_fenced_standbys(const pb::Replica& replica) {
  for (const auto& writable : list_segments()) {
    if (writable->next_record_number == 0 &&
        std::ranges::count(writable->segment.replicas(), replica.boot_id(), &pb::Replica::boot_id) > 0) {
      retire_segment(writable->get_id());
    }
  }
}

void LogSegmentPool::end_round(WritableSegment& segment) {
  ZS_CHECK(segment.pending_round_count > 0);
  segment.last_progress_time = services_.runtime.get_time();
  if (--segment.pending_round_count > 0) return;
  segment.is_slow = false;
  const SegmentState state = table_.get_state(segment.get_id());
  if (state == SegmentState::kRetired || state == SegmentState::kClosed) seal_retired_segment(segment);
}

void LogSegmentPool::seal_retired_segment(const WritableSegment& segment) {
  ZS_CHECK(!segment.is_borrowed() || !segment.has_durable_payload);
  allocator_.seal_segment(segment.segment);
  // A checkpoint may have removed it from the root while its last round was pending.
  if (segment.has_durable_payload || !retired_.contains(segment.get_id())) return;
  table_.set_state(segment.get_id(), SegmentState::kDisposable);
  // The records of its failed rounds commit elsewhere, for which they may need its zones.
  retired_.at(segment.get_id()).highest_lsn = segment.highest_durable_lsn;
  if (segment.has_durable_records()) return;
  ZS_PROBE("log.unused_segment_retired");
  pool_shrank_.notify_all();
}

void LogSegmentPool::remove_unlisted_segment(SegmentId segment_id) {
  // Both the pool and a checkpoint may remove an unused segment.
  if (retired_.erase(segment_id) == 0) return;
  const bool is_disposable = table_.get_state(segment_id) == SegmentState::kDisposable;
  table_.set_state(segment_id, SegmentState::kClosed);
  if (!is_disposable) return;
  allocator_.discard_segment(table_.get_segments().at(segment_id));
  table_.remove_segment(segment_id);
}

std::vector<SegmentId> LogSegmentPool::list_removable_segments(uint64_t checkpoint_lsn) const {
  std::vector<SegmentId> segment_ids;
  for (const auto& [segment_id, retired] : retired_) {
    if (retired.highest_lsn <= checkpoint_lsn) segment_ids.push_back(segment_id);
  }
  return segment_ids;
}

}  // namespace zonestore
