#pragma once

#include <string_view>

#include "base/crc.h"
#include "base/result.h"
#include "format/record_envelope.h"

namespace zonestore {

// A record on its way to or from a drive.
struct ZoneRecord {
  RecordFields fields;
  std::string_view metadata;
  BufferChain payload;
  Buffer metadata_storage;  // Empty if the caller keeps `metadata` alive.

  bool has_intact_payload() const { return compute_crc32c(payload) == fields.payload_crc32c; }
};

// Removes the payload of `header` from the front of `payloads`, which came from the network, and verifies it. The
// metadata of the result refers to `header`. Errors: kInvalidArgument, kCorruption.
inline Result<ZoneRecord> take_record(const pb::RecordHeader& header, BufferChain& payloads) {
  const RecordFields fields = make_record_fields(header);
  if (fields.get_record_size() > kMaxRecordSize || fields.payload_length > payloads.size() ||
      fields.record_number == UINT32_MAX) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid record_number={} of size={} (limit {}) with payload_length={} ({} bytes remain)",
                      fields.record_number, fields.get_record_size(), kMaxRecordSize, fields.payload_length,
                      payloads.size());
  }
  ZoneRecord record{
      .fields = fields, .metadata = header.metadata(), .payload = payloads.take_prefix(fields.payload_length)};
  if (record.has_intact_payload()) return record;
  return make_error(ErrorCode::kCorruption, "payload of record_number={} does not match payload_crc32c={:08x}",
                    fields.record_number, fields.payload_crc32c);
}

}  // namespace zonestore
