#pragma once

#include <algorithm>
#include <deque>
#include <set>

#include "format/zone.pb.h"
#include "target/drive_scheduler.h"

namespace zonestore {

// The free zones and active zone slots of one drive.
class ZoneAllocator {
 public:
  explicit ZoneAllocator(DriveScheduler& scheduler);

  // Without the reserved ones. Zones that go offline may leave fewer than are reserved.
  uint32_t get_free_zone_count() const {
    return std::max<uint32_t>(free_zone_ids_.size(), reserved_count_) - reserved_count_;
  }
  // Keeps one free zone from open_zone() until cancel_reservation(). Requires: get_free_zone_count() > 0.
  void reserve_zone();
  void cancel_reservation();
  uint32_t get_free_slot_count() const;
  // Read Only and Offline zones that hold nothing any more.
  const std::set<ZoneId>& get_retired_zone_ids() const { return retired_zone_ids_; }
  Condition& get_slot_condition() { return slot_freed_; }

  // Takes a free zone and a slot without suspending, then makes `header` durable in the zone. No record precedes that
  // flush, so a zone with records and a bad header is damaged, not torn. Errors: kNoSpace, kTooManyActiveZones, I/O.
  Task<Result<ZoneId>> open_zone(pb::ZoneHeader header);
  // Frees the zone's slot.
  Task<> finish_zone(ZoneId zone_id);
  // Resets the zone durably and frees it, or retires it if it cannot be reset.
  Task<Result<void>> release_zone(ZoneId zone_id);

 private:
  void free_slot(ZoneId zone_id);

  DriveScheduler& scheduler_;
  std::deque<ZoneId> free_zone_ids_;  // The most recently reset one is first.
  std::set<ZoneId> active_zone_ids_;
  std::set<ZoneId> retired_zone_ids_;
  uint32_t reserved_count_ = 0;
  Condition slot_freed_;
};

}  // namespace zonestore
