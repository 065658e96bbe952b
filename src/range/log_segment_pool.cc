#include "range/log_segment_pool.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/log.h"
#include "base/probe.h"
#include "segment/target_monitor.h"

namespace zonestore {

void LogSegmentPool::add_standby(WritableSegment segment, SegmentState state) {
  table_.put_segment(segment.segment);
  table_.set_state(segment.get_id(), state);
  standbys_.push_back(std::make_shared<WritableSegment>(std::move(segment)));
  if (!active_.empty() && table_.get_state(active_.front()->get_id()) == SegmentState::kFull)
    retire_segment(active_.front()->get_id());
}

void LogSegmentPool::add_closed_segment(const pb::LogSegment& segment) {
  table_.put_segment(segment.segment());
  table_.set_state(segment.segment().segment_id(), SegmentState::kRetired);
  retired_[segment.segment().segment_id()] = {.highest_lsn = segment.last_lsn()};
}

double LogSegmentPool::get_fill_rate() const {
  return fill_rate_ * std::exp(-to_seconds(services_.runtime.get_time() - last_fill_time_));
}

LogSegmentPool::SegmentList LogSegmentPool::list_segments() const {
  SegmentList segments = active_;
  segments.insert(segments.end(), standbys_.begin(), standbys_.end());
  return segments;
}

bool LogSegmentPool::is_healthy(const WritableSegment& segment) const {
  const auto is_suspected = [&](const pb::Replica& replica) { return services_.targets.is_suspected(replica); };
  return !segment.is_slow && !segment.is_refused && table_.get_state(segment.get_id()) != SegmentState::kFull &&
         std::ranges::none_of(segment.segment.replicas(), is_suspected);
}

bool LogSegmentPool::has_healthy_segment() const {
  return std::ranges::any_of(active_, [&](const auto& active) { return is_open(*active) && is_healthy(*active); });
}

bool LogSegmentPool::can_reserve_zones(const WritableSegment& standby, pb::ZoneClass zone_class) const {
  return is_healthy(standby) && std::ranges::all_of(standby.segment.replicas(), [&](const pb::Replica& replica) {
           return services_.targets.get_zones().has_zone(replica.target_id(), zone_class);
         });
}

// Placement reacts to free zones only a batch of standbys later, which is too late for targets near their floors.
double LogSegmentPool::rank_standby(const WritableSegment& standby) const {
  constexpr double kSufficientFreeFraction = 0.2;  // Above the level that GC keeps on a small target.
  constexpr double kSpareRank = -1;
  constexpr double kFullDriveRank = -2;
  double free_fraction = kSufficientFreeFraction;
  for (const pb::Replica& replica : standby.segment.replicas()) {
    const TargetInfo* target = services_.view.find_target(replica.target_id());
    if (target == nullptr || services_.targets.get_zones().may_have_full_drive(replica)) return kFullDriveRank;
    free_fraction = std::min(free_fraction, services_.targets.get_zones().get_usable_zone_count(*target) /
                                                std::max<double>(1, target->total_zone_count));
  }
  return table_.get_state(standby.get_id()) == SegmentState::kSpare ? kSpareRank : free_fraction;
}

std::shared_ptr<WritableSegment> LogSegmentPool::take_standby(pb::ZoneClass zone_class) {
  demand_changed_.notify_all();
  std::shared_ptr<WritableSegment> segment;
  double best_rank = -std::numeric_limits<double>::infinity();
  for (const auto& standby : standbys_) {
    const double rank = rank_standby(*standby);
    if (rank <= best_rank || !can_reserve_zones(*standby, zone_class)) continue;
    segment = standby;
    best_rank = rank;
  }
  if (segment == nullptr) return nullptr;
  std::erase(standbys_, segment);
  active_.push_back(segment);
  table_.set_state(segment->get_id(), SegmentState::kReserving);
  segment->zone_class = zone_class;
  segment->last_record_time = services_.runtime.get_time();
  return segment;
}

std::shared_ptr<WritableSegment> LogSegmentPool::select_segment(bool has_payload, AgeClass age_class,
                                                                bool balances_load) const {
  std::shared_ptr<WritableSegment> best;
  std::shared_ptr<WritableSegment> fallback;
  for (const auto& active : active_) {
    if ((has_payload && active->is_borrowed()) || !is_open(*active) || !is_healthy(*active)) continue;
    const bool is_same_age =
        age_class == AgeClass::kAny || active->age_class == AgeClass::kAny || active->age_class == age_class;
    if (is_same_age && !active->is_borrowed()) {
      if (!balances_load) return active;
      if (best == nullptr || active->pending_bytes < best->pending_bytes) best = active;
    }
    if (fallback == nullptr) fallback = active;
  }
  return best != nullptr ? best : fallback;
}

std::shared_ptr<WritableSegment> LogSegmentPool::select_barrier_segment() {
  std::shared_ptr<WritableSegment> fallback;
  for (const SegmentList* segments : {&active_, &standbys_}) {
    for (const auto& segment : *segments) {
      if (is_healthy(*segment)) return segment;
      if (fallback == nullptr && !segment->is_slow) fallback = segment;
    }
  }
  demand_changed_.notify_all();
  return fallback;
}

bool LogSegmentPool::try_mark_refused(WritableSegment& segment) {
  constexpr ptrdiff_t kMaxRefusedCount = 16;
  // A lower class must not hold zones while it waits for more.
  segment.is_refused |= segment.zone_class == pb::ZONE_CLASS_DATA &&
                        std::ranges::count_if(active_, &WritableSegment::is_refused) < kMaxRefusedCount;
  return segment.is_refused;
}

void LogSegmentPool::mark_slow(WritableSegment& segment) {
  segment.is_slow = true;
  demand_changed_.notify_all();
}

void LogSegmentPool::mark_full(WritableSegment& segment) {
  table_.set_state(segment.get_id(), SegmentState::kFull);
  if (active_.size() + standbys_.size() > 1) retire_segment(segment.get_id());
}

void LogSegmentPool::retire_segment(SegmentId segment_id) {
  const SegmentState state = table_.get_state(segment_id);
  SegmentList& segments = state == SegmentState::kStandby || state == SegmentState::kSpare ? standbys_ : active_;
  const auto entry = std::ranges::find(segments, segment_id, &WritableSegment::get_id);
  if (entry == segments.end()) return;
  const WritableSegment& segment = **entry;
  table_.set_state(segment_id, SegmentState::kRetired);
  if (segment.age_class != AgeClass::kAny) table_.set_age_class(segment_id, segment.age_class);
  retired_[segment_id] = {.highest_lsn = segment.highest_lsn,
                          .is_borrowed = segment.is_borrowed(),
                          .may_hold_zones = segment.used_bytes > 0};
  if (segment.used_bytes * 2 > segment.segment.capacity_bytes()) {
    fill_rate_ = get_fill_rate() + 1;
    last_fill_time_ = services_.runtime.get_time();
  }
  if (segment.pending_round_count == 0) seal_retired_segment(segment);
  segments.erase(entry);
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
  demand_changed_.notify_all();
}

void LogSegmentPool::remove_unlisted_segment(SegmentId segment_id) {
  // Both the supplier and a checkpoint may remove an unused segment.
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
