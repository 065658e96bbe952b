#include "range/log_segment_pool.h"

#include <algorithm>
#include <set>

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
// Each hedge to an unwritten segment takes zones, even if its round fails. Two slow targets need three open segments.
// More are opened only with sufficient free zones, so that hedging does not use up GC's reserve.
constexpr size_t kUsualOpenCount = 3;
constexpr uint32_t kSufficientFreeZoneCount = 12;
constexpr Duration kIdleHedgeTimeout = 5s;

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

void add_log_segments(pb::RangeRoot& root, std::span<const AllocatedSegment> segments) {
  for (const AllocatedSegment& allocated : segments) *root.add_log_segments()->mutable_segment() = allocated.segment;
}

void remove_log_segments(pb::RangeRoot& root, std::span<const SegmentId> segment_ids) {
  auto& listings = *root.mutable_log_segments();
  const auto is_removed = [&](const pb::LogSegment& listing) {
    return std::ranges::count(segment_ids, listing.segment().segment_id()) > 0;
  };
  // NOLINTNEXTLINE(modernize-use-ranges): not a C++20 range.
  listings.erase(std::remove_if(listings.begin(), listings.end(), is_removed), listings.end());
}

LogSegmentPool::LogSegmentPool(SegmentServices& services, SegmentAllocator& allocator, RootStore& root_store,
                               RangeState& state, std::function<void()> request_checkpoint)
    : services_(services),
      allocator_(allocator),
      root_store_(root_store),
      state_(state),
      request_checkpoint_(std::move(request_checkpoint)),
      minimum_count_(kLowestMinimumCount),
      rate_start_time_(services.runtime.get_time()) {}

Task<std::vector<AllocatedSegment>> LogSegmentPool::allocate_standbys() {
  const bool lacks_zones = !can_place_segment(kLogReserveZoneCount + 1) && can_place_segment(0);
  if (!lacks_zones) zone_shortage_start_time_.reset();
  if (lacks_zones && !zone_shortage_start_time_) zone_shortage_start_time_ = services_.runtime.get_time();
  // Segments that cannot get zones still serve read barriers, for which a few suffice.
  if (writable_.size() >= kLowestMinimumCount && !can_place_segment(get_reserve_zone_count() + 1)) {
    shortage_reason_ = "fewer than three responsive failure domains have free zones";
    services_.targets.refresh_space(200ms);
    co_return {};
  }
  allocation_topology_version_ = services_.view.get_topology_version();
  spare_ids_.clear();
  std::vector<Task<Result<AllocatedSegment>>> tasks;
  if (const size_t healthy_count = count_regular_segments(); healthy_count <= minimum_count_) {
    while (healthy_count + tasks.size() < 2 * minimum_count_)
      tasks.push_back(allocator_.allocate_segment(pb::SEGMENT_KIND_LOG));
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
  const bool is_log_stalled = !writable_.empty() && !has_healthy_segment();
  if (!is_log_stalled && (!allocated.empty() || services_.runtime.get_time() >= next_coverage_time_)) {
    co_await allocate_spares(allocated);
  }
  co_return allocated;
}

// Adds segments to `allocated` until no two targets hold a replica of every healthy segment, if the cluster allows it.
Task<> LogSegmentPool::allocate_spares(std::vector<AllocatedSegment>& allocated) {
  for (size_t count = 0; count < kMaxCoverageCount; ++count) {
    std::vector<const pb::Segment*> segments = list_healthy_segments();
    for (const AllocatedSegment& standby : allocated) segments.push_back(&standby.segment);
    const std::vector<uint32_t> targets = find_covering_targets(segments);
    if (targets.empty() || !can_place_segment(kMinFreeZoneCount, targets)) co_return;
    auto extra = co_await allocator_.allocate_segment(pb::SEGMENT_KIND_LOG, {.avoided_targets = targets});
    if (!extra || has_target(extra->segment, targets[0]) || has_target(extra->segment, targets[1])) break;
    spare_ids_.push_back(extra->segment.segment_id());
    allocated.push_back(*std::move(extra));
  }
  next_coverage_time_ = services_.runtime.get_time() + kCoverageRetryInterval;
}

void LogSegmentPool::add_listed_segments(const std::vector<AllocatedSegment>& segments) {
  for (const AllocatedSegment& standby : segments) {
    state_.put_segment(standby.segment);
    writable_.push_back(std::make_shared<WritableSegment>(
        WritableSegment{.segment = standby.segment,
                        .topology_version = allocation_topology_version_,
                        .is_spare = std::ranges::count(spare_ids_, standby.segment.segment_id()) > 0}));
    if (writable_.front()->is_full) retire_segment(writable_.front()->segment.segment_id());
  }
}

void LogSegmentPool::add_closed_segment(const pb::LogSegment& segment) {
  state_.put_segment(segment.segment());
  retired_highest_lsns_[segment.segment().segment_id()] = segment.last_lsn();
}

Task<> LogSegmentPool::maintain_standbys(std::function<void()> on_segments_added) {
  while (true) {
    update_minimum_count();
    update_space_scarcity();
    retire_unusable_segments();
    const std::vector<AllocatedSegment> standbys = co_await allocate_standbys();
    const std::vector<SegmentId> unused_ids = std::exchange(unused_ids_, {});
    if (standbys.empty() && unused_ids.empty()) {
      const bool is_short = count_regular_segments() <= minimum_count_;
      co_await pool_shrank_.wait_for(services_.runtime, is_short ? 50ms : 1000ms);
      // A suspicion may have ended, or zones may have been freed.
      if (has_healthy_segment()) on_segments_added();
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
    on_segments_added();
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

void LogSegmentPool::update_space_scarcity() {
  uint64_t free_count = 0;
  uint64_t total_count = 0;
  for (const auto& [target_id, target] : services_.view.get_targets()) {
    if (!is_writable(target)) continue;
    free_count += services_.targets.get_free_zone_count(target);
    total_count += target.total_zone_count;
    if (target.zone_capacity_bytes > 0)
      zone_capacity_bytes_ = std::min(zone_capacity_bytes_, target.zone_capacity_bytes);
  }
  is_space_scarce_ = 4 * free_count < total_count;
}

void LogSegmentPool::retire_unusable_segments() {
  const auto is_leaving = [&](const pb::Replica& replica) {
    const ReplicaState state = services_.view.get_replica_state(replica);
    return state == ReplicaState::kLost || state == ReplicaState::kDraining;
  };
  const auto is_slow = [&](const pb::Replica& replica) { return services_.targets.is_slow(replica); };
  size_t unhealthy_count = 0;
  size_t standby_count = 0;
  std::set<bool> open_classes;
  for (const auto& writable : std::vector(writable_)) {
    // Segments on a suspected target are kept for its return, up to a bound on the size of the root.
    const bool is_excess = !is_healthy(*writable) && ++unhealthy_count > (2 * minimum_count_) + kMaxCoverageCount;
    // A view that has not changed since the allocation may be older than the replica.
    const bool is_sealed = writable->topology_version != services_.view.get_topology_version() &&
                           has_restarted_target(services_.view, writable->segment);
    // While free zones are scarce, open segments keep select_segment() from opening others.
    const bool blocks_standbys =
        writable->occupies_zones() && std::ranges::any_of(writable->segment.replicas(), is_slow);
    // Rounds return to the first open segment of their age class, so a hedge's zones would stay nearly empty.
    const bool is_idle = writable->occupies_zones() && is_healthy(*writable) &&
                         !open_classes.insert(writable->age_class == AgeClass::kOld).second &&
                         services_.runtime.get_time() - writable->last_progress_time > kIdleHedgeTimeout;
    // After a failure, the standbys that remain from a higher write rate all avoid the failed target's partners.
    const bool is_outdated = !writable->occupies_zones() && !writable->is_spare && is_healthy(*writable) &&
                             ++standby_count > 2 * minimum_count_ &&
                             writable->topology_version != services_.view.get_topology_version();
    if (is_excess || is_outdated || is_sealed || blocks_standbys || is_idle ||
        std::ranges::any_of(writable->segment.replicas(), is_leaving)) {
      retire_segment(writable->segment.segment_id());
    }
  }
}

uint32_t LogSegmentPool::get_min_free_zone_count(const WritableSegment& segment) const {
  uint32_t count = UINT32_MAX;
  for (const pb::Replica& replica : segment.segment.replicas()) {
    const TargetInfo* target = services_.view.find_target(replica.target_id());
    count = std::min(count, target == nullptr ? 0 : services_.targets.get_usable_zone_count(*target));
  }
  return count;
}

bool LogSegmentPool::has_space(const WritableSegment& segment) const {
  if (segment.occupies_zones()) return true;
  const uint32_t count = get_min_free_zone_count(segment);
  return count >= kMinFreeZoneCount || (count > get_reserve_zone_count() && !can_place_segment(kMinFreeZoneCount));
}

bool LogSegmentPool::has_zone_shortage(uint32_t min_free_zone_count) const {
  const auto lacks_zones = [&](const auto& entry) {
    return is_writable(entry.second) && services_.targets.get_usable_zone_count(entry.second) < min_free_zone_count;
  };
  return !can_place_segment(min_free_zone_count) && std::ranges::any_of(services_.view.get_targets(), lacks_zones);
}

bool LogSegmentPool::can_place_segment(uint32_t min_free_zone_count,
                                       std::span<const uint32_t> excluded_target_ids) const {
  std::set<std::string_view> domains;
  for (const auto& [target_id, target] : services_.view.get_targets()) {
    if (!is_writable(target) || services_.targets.is_suspected(target_id)) continue;
    if (std::ranges::count(excluded_target_ids, target_id) > 0) continue;
    if (services_.targets.get_usable_zone_count(target) >= min_free_zone_count) domains.insert(target.failure_domain);
    if (domains.size() == kReplicaCount) return true;
  }
  return false;
}

bool LogSegmentPool::is_healthy(const WritableSegment& segment) const {
  const auto is_suspected = [&](const pb::Replica& replica) { return services_.targets.is_suspected(replica); };
  return !segment.is_slow && !segment.is_full && has_space(segment) &&
         std::ranges::none_of(segment.segment.replicas(), is_suspected);
}

bool LogSegmentPool::has_healthy_segment() const {
  return std::ranges::any_of(writable_, [&](const auto& writable) { return is_healthy(*writable); });
}

std::vector<const pb::Segment*> LogSegmentPool::list_healthy_segments() const {
  std::vector<const pb::Segment*> segments;
  for (const auto& writable : writable_) {
    if (is_healthy(*writable)) segments.push_back(&writable->segment);
  }
  return segments;
}

size_t LogSegmentPool::count_regular_segments() const {
  return std::ranges::count_if(writable_,
                               [&](const auto& segment) { return !segment->is_spare && is_healthy(*segment); });
}

std::shared_ptr<WritableSegment> LogSegmentPool::select_segment(bool has_records, AgeClass age_class) {
  const auto can_use = [&](const WritableSegment& segment) {
    if (segment.is_slow) return false;
    if (!has_records || segment.occupies_zones()) return true;
    const size_t open_count = std::ranges::count_if(writable_, &WritableSegment::occupies_zones);
    const uint32_t free_zone_count = get_min_free_zone_count(segment);
    if (!is_healthy(segment))
      return open_count + failed_ids_.size() < kUsualOpenCount && free_zone_count >= kSufficientFreeZoneCount;
    return open_count == 0 || free_zone_count >= kSufficientFreeZoneCount ||
           (open_count < kUsualOpenCount && free_zone_count > kSurvivorReserveZoneCount + 2);
  };
  const auto is_open = [&](const auto& segment) { return segment->occupies_zones() && is_healthy(*segment); };
  auto selected = std::ranges::find_if(writable_, [&](const auto& segment) {
    return (age_class == AgeClass::kAny || segment->age_class == AgeClass::kAny || segment->age_class == age_class) &&
           is_open(segment);
  });
  if (selected != writable_.end()) return *selected;
  // Standbys outnumber the free zones of a nearly full cluster, so each waits until GC has freed zones on its drives.
  const auto get_rank = [&](const WritableSegment& standby) {
    const auto space_rank = services_.targets.rank_free_space(standby.segment);
    return std::pair(space_rank.first > 0 && !standby.is_spare, space_rank);
  };
  for (auto standby = writable_.begin(); standby != writable_.end(); ++standby) {
    const bool is_better = selected == writable_.end() || get_rank(**standby) > get_rank(**selected);
    if (is_better && is_healthy(**standby) && can_use(**standby)) selected = standby;
  }
  if (selected == writable_.end() || (*selected)->is_spare) {
    if (const auto open = std::ranges::find_if(writable_, is_open); open != writable_.end()) return *open;
  }
  if (selected == writable_.end()) {
    selected = std::ranges::find_if(writable_, [&](const auto& segment) { return can_use(*segment); });
    if (!has_healthy_segment()) pool_shrank_.notify_all();
  }
  return selected == writable_.end() ? nullptr : *selected;
}

bool LogSegmentPool::needs_reserve_zone(const WritableSegment& segment) const {
  return !segment.occupies_zones() && get_min_free_zone_count(segment) < kMinFreeZoneCount;
}

bool LogSegmentPool::reclaim_retired_segments(uint64_t committed_lsn) {
  const auto is_dead = [&](SegmentId id) { return state_.get_index().get_segment_usage(id).record_count == 0; };
  if (std::ranges::none_of(list_removable_segments(committed_lsn), is_dead)) return false;
  request_checkpoint_();
  return true;
}

void LogSegmentPool::mark_slow(WritableSegment& segment) {
  segment.is_slow = true;
  pool_shrank_.notify_all();
}

void LogSegmentPool::mark_full(WritableSegment& segment) {
  segment.is_full = true;
  pool_shrank_.notify_all();
  if (writable_.size() > 1) retire_segment(segment.segment.segment_id());
}

void LogSegmentPool::retire_segment(SegmentId segment_id) {
  const auto entry =
      std::ranges::find(writable_, segment_id, [](const auto& writable) { return writable->segment.segment_id(); });
  if (entry == writable_.end()) return;
  WritableSegment& segment = **entry;
  segment.is_retired = true;
  if (segment.is_slow && segment.occupies_zones() && !segment.has_durable_records()) failed_ids_.insert(segment_id);
  retired_highest_lsns_[segment_id] = segment.highest_lsn;
  if (segment.used_bytes * 2 > segment.segment.capacity_bytes()) ++filled_count_;
  if (segment.pending_round_count == 0) seal_retired_segment(segment);
  writable_.erase(entry);
  pool_shrank_.notify_all();
}

void LogSegmentPool::retire_affected_standbys(const pb::Replica& replica, ErrorCode code) {
  const auto is_affected = [&](const pb::Replica& other) {
    // Only a restart of its target or a takeover fences an unwritten replica.
    return (code == ErrorCode::kFenced && other.boot_id() == replica.boot_id()) ||
           (code == ErrorCode::kNoSpace && other.drive_id() == replica.drive_id());
  };
  for (const auto& writable : std::vector(writable_)) {
    if (!writable->occupies_zones() && std::ranges::any_of(writable->segment.replicas(), is_affected)) {
      retire_segment(writable->segment.segment_id());
    }
  }
}

void LogSegmentPool::seal_retired_segment(const WritableSegment& segment) {
  allocator_.seal_segment(segment.segment);
  const SegmentId segment_id = segment.segment.segment_id();
  if (segment.has_durable_payload || !retired_highest_lsns_.contains(segment_id)) return;
  disposable_ids_.insert(segment_id);
  if (segment.has_durable_records()) {
    // The records of its failed rounds commit elsewhere, for which they may need its zones.
    retired_highest_lsns_[segment_id] = segment.highest_durable_lsn;
    return;
  }
  ZS_PROBE("log.unused_segment_retired");
  unused_ids_.push_back(segment_id);
  pool_shrank_.notify_all();
}

void LogSegmentPool::remove_unlisted_segment(SegmentId segment_id) {
  retired_highest_lsns_.erase(segment_id);
  failed_ids_.erase(segment_id);
  pool_shrank_.notify_all();
  // GC's release would need a log record, and GC does not run while the range is closing.
  const Result<const pb::Segment*> segment = state_.find_segment(segment_id);
  if (disposable_ids_.erase(segment_id) == 0 || !segment) return;
  allocator_.discard_segment(**segment);
  state_.remove_segment(segment_id);
}

std::optional<SegmentId> LogSegmentPool::find_returnable_segment() const {
  constexpr Duration kIdleTimeout = 500ms;
  if (!zone_shortage_start_time_) return std::nullopt;
  for (const auto& writable : writable_) {
    if (writable->occupies_zones() && !writable->has_durable_payload &&
        services_.runtime.get_time() - writable->last_record_time > kIdleTimeout) {
      return writable->segment.segment_id();
    }
  }
  return std::nullopt;
}

void LogSegmentPool::end_round(WritableSegment& segment) {
  segment.last_progress_time = services_.runtime.get_time();
  if (--segment.pending_round_count > 0) return;
  segment.is_slow = false;
  if (segment.is_retired) seal_retired_segment(segment);
}

uint32_t LogSegmentPool::get_reserve_zone_count() const {
  constexpr Duration kCheckpointPriorityTime = 3s;
  const auto& start_time = zone_shortage_start_time_;
  if (!start_time || services_.runtime.get_time() - *start_time < kCheckpointPriorityTime) return kLogReserveZoneCount;
  // Only a checkpoint can free the retired segments, and a failed append would leave it no zone.
  if (get_retired_count() > 0) return kLogReserveZoneCount;
  ZS_PROBE("log.last_zone_allowed");
  return 0;
}

bool LogSegmentPool::is_listed(SegmentId segment_id) const {
  return retired_highest_lsns_.contains(segment_id) || std::ranges::any_of(writable_, [&](const auto& writable) {
           return writable->segment.segment_id() == segment_id;
         });
}

std::vector<SegmentId> LogSegmentPool::list_removable_segments(uint64_t checkpoint_lsn) const {
  std::vector<SegmentId> segment_ids;
  for (const auto& [segment_id, highest_lsn] : retired_highest_lsns_) {
    if (highest_lsn <= checkpoint_lsn) segment_ids.push_back(segment_id);
  }
  return segment_ids;
}

}  // namespace zonestore
