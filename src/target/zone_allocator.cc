#include "target/zone_allocator.h"

#include "base/log.h"
#include "base/probe.h"
#include "format/zone_header.h"

namespace zonestore {

ZoneAllocator::ZoneAllocator(DriveScheduler& scheduler) : scheduler_(scheduler) {
  for (ZoneId zone_id = 0; zone_id < scheduler.get_geometry().zone_count; ++zone_id) {
    const ZoneInfo zone = scheduler.get_drive().get_zone_info(zone_id);
    if (zone.state == ZoneState::kEmpty) free_zone_ids_.push_back(zone_id);
    if (zone.is_active()) active_zone_ids_.insert(zone_id);
  }
}

void ZoneAllocator::reserve_zone() {
  ZS_CHECK(get_free_zone_count() > 0);
  ++reserved_count_;
}

void ZoneAllocator::cancel_reservation() {
  ZS_CHECK(reserved_count_ > 0);
  --reserved_count_;
}

uint32_t ZoneAllocator::get_free_slot_count() const {
  const uint32_t slot_count = scheduler_.get_geometry().max_active_zone_count;
  return slot_count - std::min<uint32_t>(slot_count, active_zone_ids_.size());
}

Task<Result<ZoneId>> ZoneAllocator::open_zone(pb::ZoneHeader header) {
  const ZonedDrive& drive = scheduler_.get_drive();
  ZS_CO_ASSIGN(Buffer encoded, encode_zone_header(header, drive.get_geometry().block_size));
  while (!free_zone_ids_.empty() && drive.get_zone_info(free_zone_ids_.front()).is_defective()) {
    retired_zone_ids_.insert(free_zone_ids_.front());
    free_zone_ids_.pop_front();
  }
  if (get_free_zone_count() == 0)
    co_return make_error(ErrorCode::kNoSpace, "drive={} has no free zone", drive.get_name());
  if (get_free_slot_count() == 0) {
    co_return make_error(ErrorCode::kTooManyActiveZones, "drive={} has no free active zone slot", drive.get_name());
  }
  const ZoneId zone_id = free_zone_ids_.front();
  free_zone_ids_.pop_front();
  active_zone_ids_.insert(zone_id);

  if (scheduler_.try_defer_zone_header(zone_id, encoded)) co_return zone_id;
  const Result<uint64_t> offset = co_await scheduler_.append_to_zone(zone_id, std::move(encoded), WriteKind::kMetadata);
  if (!offset) {
    ZS_PROBE("target.header_write_failed");
    ZS_CO_TRY(co_await release_zone(zone_id));
    co_return make_error(ErrorCode::kIoError, "cannot write a zone header: {}", offset.error().message);
  }
  ZS_CO_TRY(co_await scheduler_.flush_writes());
  co_return zone_id;
}

Task<> ZoneAllocator::finish_zone(ZoneId zone_id) {
  // After an error the zone is defective or the drive has failed, so the slot is free in every case.
  if (const Result<void> finished = co_await scheduler_.finish_zone(zone_id); !finished) {
    log_debug("cannot finish zone_id={}: {}", zone_id, finished.error().message);
  }
  free_slot(zone_id);
}

Task<Result<void>> ZoneAllocator::release_zone(ZoneId zone_id) {
  const Result<void> reset = co_await scheduler_.reset_zone(zone_id);
  // Without the flush, power loss could restore the old header in front of the next replica's records.
  ZS_CO_TRY(co_await scheduler_.flush_writes());
  free_slot(zone_id);
  if (reset) {
    // It is reused first, because the first write to a part of a file or thinly provisioned disk is the slowest.
    free_zone_ids_.push_front(zone_id);
  } else {
    ZS_PROBE("target.zone_retired");
    retired_zone_ids_.insert(zone_id);
  }
  co_return {};
}

void ZoneAllocator::free_slot(ZoneId zone_id) {
  active_zone_ids_.erase(zone_id);
  slot_freed_.notify_all();
}

}  // namespace zonestore
