#pragma once

#include <memory>
#include <span>

#include "target/replica_zone.h"

namespace zonestore {

struct ZoneRecordRead {
  // These two require that the record is present.
  std::string_view get_metadata() const { return bytes.view().substr(kRecordEnvelopeSize, fields.metadata_length); }
  ZoneRecord get_record() const {
    return {fields, get_metadata(), {bytes.view().substr(kRecordEnvelopeSize + fields.metadata_length)}};
  }

  std::shared_ptr<ReplicaZone> zone;  // If null, the read is skipped.
  uint32_t record_number = 0;
  // The outputs. `fields` and `bytes` are set only if the record is present.
  Presence presence = Presence::kUnknown;
  std::optional<RecordSpan> span;
  RecordFields fields;
  Buffer bytes;  // The envelope, metadata and payload, in the drive's buffer.
};

// Reads the records concurrently, with one drive command for each run of neighbours in a zone. Verifies envelopes and
// metadata, but not payloads. Errors: kTooLarge.
ReadyOrTask<Result<void>> read_records(std::span<ZoneRecordRead> reads, IoPriority priority);

// Also verifies payloads. A mismatch makes the record unknown and marks its replica as damaged.
Task<Result<void>> read_verified_records(std::span<ZoneRecordRead> reads, IoPriority priority);

}  // namespace zonestore
