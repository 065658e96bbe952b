#pragma once

#include <map>
#include <memory>
#include <vector>

#include "range/age_classifier.h"
#include "range/segment_table.h"
#include "segment/segment_allocator.h"
#include "segment/segment_services.h"

namespace zonestore {

// A log segment of the current epoch that the root lists.
struct WritableSegment {
  pb::Segment segment;
  uint64_t topology_version = 0;                   // Of the cluster view before it was allocated.
  uint64_t listing_index = 0;                      // How many segments the epoch had listed before it.
  pb::ZoneClass zone_class = pb::ZONE_CLASS_DATA;  // From SegmentState::kReserving on.
  size_t relay_index = 0;                          // From SegmentState::kOpen on. A change would reorder its rounds.
  uint64_t used_bytes = 0;
  uint32_t next_record_number = 0;
  uint64_t highest_lsn = 0;          // Among the records sent to it.
  uint64_t highest_durable_lsn = 0;  // Among the records of its successful rounds.
  size_t pending_round_count = 0;
  uint64_t pending_bytes = 0;  // Of those rounds.
  TimePoint last_progress_time;
  TimePoint last_record_time;
  bool is_slow = false;     // It passed the hedge delay, and is not used until its rounds have ended.
  bool is_refused = false;  // It is in SegmentState::kReserving, and a target has had no zone for it yet.
  AgeClass age_class = AgeClass::kAny;
  bool has_durable_payload = false;

  SegmentId get_id() const { return segment.segment_id(); }
  bool has_durable_records() const { return highest_durable_lsn > 0; }
  // A borrowed segment takes no payload, so that a checkpoint always frees it.
  bool is_borrowed() const { return zone_class < pb::ZONE_CLASS_OVERFLOW; }
};

// The log segments that a range's root lists, from their selection for a round until they leave the root.
class LogSegmentPool {
 public:
  using SegmentList = std::vector<std::shared_ptr<WritableSegment>>;

  struct RetiredSegment {
    uint64_t highest_lsn = 0;  // It leaves the root with a checkpoint of this LSN, or without one if that is 0.
    bool is_borrowed = false;
    bool may_hold_zones = false;  // Records were sent to it.
  };

  LogSegmentPool(SegmentServices& services, SegmentAllocator& allocator, SegmentTable& table)
      : services_(services), allocator_(allocator), table_(table) {}

  // Requires: the root lists the segment, and `state` is kStandby or kSpare.
  void add_standby(WritableSegment segment, SegmentState state);
  // Adds a listed segment that recovery has closed.
  void add_closed_segment(const pb::LogSegment& segment);

  // Moves the best standby whose targets have zones for that class to kReserving, or returns null.
  std::shared_ptr<WritableSegment> take_standby(pb::ZoneClass zone_class);
  // Those in kStandby or kSpare, oldest first.
  const SegmentList& get_standbys() const { return standbys_; }
  // Those in kReserving, kOpen or kFull, oldest first.
  const SegmentList& get_active_segments() const { return active_; }
  SegmentList list_segments() const;
  const std::map<SegmentId, RetiredSegment>& get_retired_segments() const { return retired_; }
  bool is_open(const WritableSegment& segment) const {
    return table_.get_state(segment.get_id()) == SegmentState::kOpen;
  }
  bool is_healthy(const WritableSegment& segment) const;
  // Whether it is healthy, and its targets are expected to grant zones of that class.
  bool can_reserve_zones(const WritableSegment& standby, pb::ZoneClass zone_class) const;
  // Whether an open segment is healthy.
  bool has_healthy_segment() const;

  // Returns an open, healthy segment for a round that starts with such a record, or null. It is the oldest, or with
  // `balances_load` the one with the fewest pending bytes.
  std::shared_ptr<WritableSegment> select_segment(bool has_payload, AgeClass age_class,
                                                  bool balances_load = false) const;
  // Returns a segment for a round without records, or null. It is healthy if any is.
  std::shared_ptr<WritableSegment> select_barrier_segment();

  // Returns whether the segment may keep its other reservations, and ask again for the zone that a target has refused.
  // The log meanwhile reserves another standby. Where a target has about as many free zones as drives, most refusals
  // end with GC's next resets, and replacing each refused standby would overload etcd (journal/zone-supply.md).
  bool try_mark_refused(WritableSegment& segment);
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

  // The segments that the log fills per second, averaged over about the last second.
  double get_fill_rate() const;
  // Notified when a standby is taken or none is found, a segment is slow, or one is retired unused.
  Condition& get_demand_condition() { return demand_changed_; }

 private:
  double rank_standby(const WritableSegment& standby) const;
  void seal_retired_segment(const WritableSegment& segment);

  SegmentServices& services_;
  SegmentAllocator& allocator_;
  SegmentTable& table_;

  SegmentList standbys_;
  SegmentList active_;
  std::map<SegmentId, RetiredSegment> retired_;
  double fill_rate_ = 0;  // At last_fill_time_.
  TimePoint last_fill_time_;
  Condition demand_changed_;
};

}  // namespace zonestore
