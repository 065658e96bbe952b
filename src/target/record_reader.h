#pragma once

#include <memory>
#include <span>

#include "target/replica_zone.h"

namespace zonestore {

struct ZoneRecordRead {
  std::shared_ptr<ReplicaZone> zone;  // If null, the read is skipped.
  uint32_t record_number = 0;
  // The outputs. `record` is set if the record is present; its payload refers to the drive's buffer.
  pb::Presence presence = pb::PRESENCE_UNKNOWN;
  ZoneRecord record;
};

// Reads the records concurrently, with one drive command for each run of neighbours in a zone. Verifies envelopes and
// metadata, but not payloads. Errors: kTooLarge.
Task<Result<void>> read_records(std::span<ZoneRecordRead> reads, IoPriority priority);

// Also verifies payloads. A mismatch makes the record unknown and marks its replica as damaged.
Task<Result<void>> read_verified_records(std::span<ZoneRecordRead> reads, IoPriority priority);

}  // namespace zonestore
