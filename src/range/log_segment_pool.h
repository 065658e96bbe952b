#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "protocol/zone_reserve.h"
#include "range/range_state.h"
#include "range/root_store.h"
#include "segment/segment_allocator.h"
#include "segment/segment_services.h"

namespace zonestore {

// Which records a log segment is meant for. Any segment may hold any record.
enum class AgeClass : uint8_t { kAny, kYoung, kOld };

// A log segment of the current epoch that the root lists.
struct WritableSegment {
  pb::Segment segment;
  uint64_t topology_version = 0;  // Of the cluster view before it was allocated.
  uint64_t used_bytes = 0;
  uint32_t next_record_number = 0;
  uint64_t highest_lsn = 0;          // Among the records sent to it.
  uint64_t highest_durable_lsn = 0;  // Among the records of its successful rounds.
  size_t pending_round_count = 0;
  TimePoint last_progress_time;
  TimePoint last_record_time;
  bool is_slow = false;  // It passed the hedge delay, and is not used until its rounds have ended.
  bool is_full = false;  // It serves read barriers only.
  bool is_retired = false;
  AgeClass age_class = AgeClass::kAny;
  bool is_spare = false;  // It exists to survive two failures, and is used only if no other standby can be.
  bool has_durable_payload = false;

  bool has_durable_records() const { return highest_durable_lsn > 0; }
  // A replica takes its zone with its first record.
  bool occupies_zones() const { return next_record_number > 0; }
};

// Returns two targets that together hold a replica of each of `segments`, or nothing if no two do.
std::vector<uint32_t> find_covering_targets(std::span<const pb::Segment* const> segments);

void add_log_segments(pb::RangeRoot& root, std::span<const AllocatedSegment> segments);
void remove_log_segments(pb::RangeRoot& root, std::span<const SegmentId> segment_ids);

// Keeps standby segments listed in the root ahead of the log's need.
class LogSegmentPool {
 public:
  LogSegmentPool(SegmentServices& services, SegmentAllocator& allocator, RootStore& root_store, RangeState& state,
                 std::function<void()> request_checkpoint);

  // Allocates the standbys that are missing. They are usable only after a root lists them and add_listed_segments().
  Task<std::vector<AllocatedSegment>> allocate_standbys();
  void add_listed_segments(const std::vector<AllocatedSegment>& segments);
  // Adds a listed segment that recovery has closed.
  void add_closed_segment(const pb::LogSegment& segment);
  // Replaces used and failed segments forever. Calls `on_segments_added` after each batch.
  Task<> maintain_standbys(std::function<void()> on_segments_added);

  // Returns the segment for the next round, or null.
  std::shared_ptr<WritableSegment> select_segment(bool has_records, AgeClass age_class);
  // Whether the segment's next record would take one of a target's last zones.
  bool needs_reserve_zone(const WritableSegment& segment) const;
  // Requests a checkpoint and returns true if one would free a retired segment.
  bool reclaim_retired_segments(uint64_t committed_lsn);
  void mark_slow(WritableSegment& segment);
  // Retires the segment. The last one stays until there are new standbys, so that reads do not depend on etcd.
  void mark_full(WritableSegment& segment);
  // The segment is never selected again.
  void retire_segment(SegmentId segment_id);
  // Retires the unwritten segments that would fail like `replica` did. Each attempt would waste two zones.
  void retire_affected_standbys(const pb::Replica& replica, ErrorCode code);
  void end_round(WritableSegment& segment);

  // Whether three failure domains have a responsive target with that many free zones, outside `excluded_target_ids`.
  bool can_place_segment(uint32_t min_free_zone_count, std::span<const uint32_t> excluded_target_ids = {}) const;
  // Whether a new segment may need a target with fewer free zones than that.
  bool has_zone_shortage(uint32_t min_free_zone_count = kMinFreeZoneCount) const;
  // The smallest that a writable target has reported.
  uint64_t get_zone_capacity_bytes() const { return zone_capacity_bytes_; }
  bool has_healthy_segment() const;
  // The zones that the log leaves on each target. It is 0 once checkpoints have had time to use them and have freed
  // nothing, because then only a delete can.
  uint32_t get_reserve_zone_count() const;
  // Whether fewer than a quarter of the cluster's zones are free. It may be a second old.
  bool is_space_scarce() const { return is_space_scarce_; }
  bool is_listed(SegmentId segment_id) const;
  size_t get_retired_count() const { return retired_highest_lsns_.size(); }
  // Returns the retired segments that hold no record above `checkpoint_lsn`.
  std::vector<SegmentId> list_removable_segments(uint64_t checkpoint_lsn) const;
  // True for a retired segment of this epoch in which no chunk can commit.
  bool is_disposable(SegmentId segment_id) const { return disposable_ids_.contains(segment_id); }
  // Also resets the segment if it is disposable.
  void remove_unlisted_segment(SegmentId segment_id);
  // Returns an idle segment without chunks whose zones other ranges may be waiting for.
  std::optional<SegmentId> find_returnable_segment() const;
  // Why the pool may be empty.
  const std::string& get_shortage_reason() const { return shortage_reason_; }

 private:
  Task<> allocate_spares(std::vector<AllocatedSegment>& allocated);
  uint32_t get_min_free_zone_count(const WritableSegment& segment) const;
  bool has_space(const WritableSegment& segment) const;

  bool is_healthy(const WritableSegment& segment) const;
  void seal_retired_segment(const WritableSegment& segment);
  std::vector<const pb::Segment*> list_healthy_segments() const;
  size_t count_regular_segments() const;
  void update_minimum_count();
  void update_space_scarcity();
  void retire_unusable_segments();

  SegmentServices& services_;
  SegmentAllocator& allocator_;
  RootStore& root_store_;
  RangeState& state_;
  std::function<void()> request_checkpoint_;

  std::vector<std::shared_ptr<WritableSegment>> writable_;  // Oldest first.
  std::map<SegmentId, uint64_t> retired_highest_lsns_;
  std::set<SegmentId> disposable_ids_;
  // Retired segments in which no record can commit. They leave the root without a checkpoint.
  std::vector<SegmentId> unused_ids_;
  std::vector<SegmentId> spare_ids_;  // Among the latest result of allocate_standbys().
  std::set<SegmentId> failed_ids_;    // Retired segments whose zones hold only failed rounds, and are not yet reset.
  size_t minimum_count_;
  uint64_t zone_capacity_bytes_ = UINT64_MAX;
  bool is_space_scarce_ = false;
  size_t filled_count_ = 0;  // Since rate_start_time_.
  TimePoint rate_start_time_;
  TimePoint next_coverage_time_;
  std::optional<TimePoint> zone_shortage_start_time_;
  uint64_t allocation_topology_version_ = 0;
  std::string shortage_reason_;
  Condition pool_shrank_;
};

}  // namespace zonestore
