#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "range/age_classifier.h"
#include "range/segment_table.h"
#include "segment/root_store.h"
#include "segment/segment_allocator.h"
#include "segment/segment_services.h"

namespace zonestore {

// A log segment of the current epoch that the root lists.
struct WritableSegment {
  pb::Segment segment;
  uint64_t topology_version = 0;                   // Of the cluster view before it was allocated.
  pb::ZoneClass zone_class = pb::ZONE_CLASS_DATA;  // From SegmentState::kReserving on.
  uint64_t used_bytes = 0;
  uint32_t next_record_number = 0;
  uint64_t highest_lsn = 0;          // Among the records sent to it.
  uint64_t highest_durable_lsn = 0;  // Among the records of its successful rounds.
  size_t pending_round_count = 0;
  TimePoint last_progress_time;
  TimePoint last_record_time;
  bool is_slow = false;  // It passed the hedge delay, and is not used until its rounds have ended.
  bool is_full = false;  // It serves read barriers only.
  AgeClass age_class = AgeClass::kAny;
  bool is_spare = false;  // It exists to survive two failures, and is used only if no other standby can be.
  bool has_durable_payload = false;

  SegmentId get_id() const { return segment.segment_id(); }
  bool has_durable_records() const { return highest_durable_lsn > 0; }
  // A borrowed segment takes no payload, so that a checkpoint always frees it.
  bool is_borrowed() const { return zone_class < pb::ZONE_CLASS_OVERFLOW; }
};

// Returns two targets that together hold a replica of each of `segments`, or nothing if no two do.
std::vector<uint32_t> find_covering_targets(std::span<const pb::Segment* const> segments);

// The log segments in a range's root. It lists standbys ahead of need, and retires those that are used up or unusable.
class LogSegmentPool {
 public:
  using SegmentList = std::vector<std::shared_ptr<WritableSegment>>;

  struct RetiredSegment {
    uint64_t highest_lsn = 0;  // It leaves the root with a checkpoint of this LSN, or without one if that is 0.
    bool is_borrowed = false;
  };

  LogSegmentPool(SegmentServices& services, SegmentAllocator& allocator, RootStore& root_store, SegmentTable& table,
                 std::function<void()> request_checkpoint);

  // Allocates the standbys that are missing. They are usable only after a root lists them and add_listed_segments().
  Task<std::vector<AllocatedSegment>> allocate_standbys();
  void add_listed_segments(const std::vector<AllocatedSegment>& segments);
  // Adds a listed segment that recovery has closed.
  void add_closed_segment(const pb::LogSegment& segment);
  // Replaces used and failed segments forever. Calls `on_change` after each batch.
  Task<> maintain_standbys(std::function<void()> on_change);

  // Moves the best standby whose targets have zones for that class to kReserving, or returns null.
  std::shared_ptr<WritableSegment> take_standby(pb::ZoneClass zone_class);
  // Those in kReserving or kOpen, oldest first.
  const SegmentList& get_active_segments() const { return active_; }
  const std::map<SegmentId, RetiredSegment>& get_retired_segments() const { return retired_; }
  bool is_open(const WritableSegment& segment) const {
    return table_.get_state(segment.get_id()) == SegmentState::kOpen;
  }
  bool is_healthy(const WritableSegment& segment) const;
  // Whether an open segment is healthy.
  bool has_healthy_segment() const;

  // Returns an open, healthy segment for a round that starts with such a record, or null.
  std::shared_ptr<WritableSegment> select_segment(bool has_payload, AgeClass age_class) const;
  // Returns a segment for a round without records, or null. It is healthy if any is.
  std::shared_ptr<WritableSegment> select_barrier_segment();

  void mark_slow(WritableSegment& segment);
  // Retires the segment. The last one stays until there are new standbys, so that reads do not depend on etcd.
  void mark_full(WritableSegment& segment);
  // The segment is never selected again. Its seal returns a reservation that it has not used.
  void retire_segment(SegmentId segment_id);
  // Retires the unwritten segments of the same target process, whose restart alone can have fenced `replica`.
  void retire_fenced_standbys(const pb::Replica& replica);
  void end_round(WritableSegment& segment);

  // Returns the retired segments that hold no record above `checkpoint_lsn`.
  std::vector<SegmentId> list_removable_segments(uint64_t checkpoint_lsn) const;
  // Also resets the segment if it is disposable.
  void remove_unlisted_segment(SegmentId segment_id);

  // How many segments the log fills in `duration` at its recent rate, rounded down.
  size_t count_segments_filled_in(Duration duration) const;
  // Why there may be no standby.
  const std::string& get_shortage_reason() const { return shortage_reason_; }

 private:
  Task<> allocate_spares(std::vector<AllocatedSegment>& allocated);
  Task<> watch_topology();
  bool has_zones(const WritableSegment& standby, pb::ZoneClass zone_class) const;
  bool is_usable(const WritableSegment& standby) const;
  double rank_standby(const WritableSegment& standby) const;
  size_t count_regular_standbys() const;
  SegmentList list_segments() const;
  void seal_retired_segment(const WritableSegment& segment);
  void update_minimum_count();
  void retire_failed_segments();
  void retire_excess_segments();

  SegmentServices& services_;
  SegmentAllocator& allocator_;
  RootStore& root_store_;
  SegmentTable& table_;
  std::function<void()> request_checkpoint_;

  SegmentList standbys_;  // Oldest first.
  SegmentList active_;
  std::map<SegmentId, RetiredSegment> retired_;
  std::vector<SegmentId> spare_ids_;  // Among the latest result of allocate_standbys().
  // The highest class for which a segment could recently be placed. Standbys that cannot get it are replaced.
  std::optional<pb::ZoneClass> placeable_class_;

  size_t minimum_count_;
  size_t filled_count_ = 0;  // Since rate_start_time_.
  TimePoint rate_start_time_;
  TimePoint next_coverage_time_;
  uint64_t allocation_topology_version_ = 0;
  std::string shortage_reason_;
  Condition pool_shrank_;
};

}  // namespace zonestore
