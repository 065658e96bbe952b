#pragma once

#include <cstddef>
#include <cstdint>

namespace zonestore {

// The envelope is the fixed-size part of a stored record.
inline constexpr size_t kRecordEnvelopeSize = 64;

// The fixed-size fields of pb::RecordHeader. Messages, envelopes and footers all have this layout.
struct RecordFields {
  uint64_t lsn = 0;
  uint64_t content_tag = 0;
  uint32_t record_number = 0;
  uint32_t metadata_length = 0;
  uint32_t payload_length = 0;
  uint32_t payload_crc32c = 0;

  // The size of the envelope, the metadata and the payload.
  uint64_t get_record_size() const { return kRecordEnvelopeSize + metadata_length + payload_length; }
  bool operator==(const RecordFields&) const = default;
};

}  // namespace zonestore
