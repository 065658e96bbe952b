#pragma once

#include <deque>
#include <set>

#include "format/zone.pb.h"
#include "target/drive_scheduler.h"

namespace zonestore {

// The free zones and active zone slots of one drive.
class ZoneAllocator {
 public:
  explicit ZoneAllocator(DriveScheduler& scheduler);

  uint32_t get_free_zone_count() const { return free_zone_ids_.size(); }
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
  std::deque<ZoneId> free_zone_ids_;  // FIFO, which levels wear.
  std::set<ZoneId> active_zone_ids_;
  std::set<ZoneId> retired_zone_ids_;
  Condition slot_freed_;
};

}  // namespace zonestore
