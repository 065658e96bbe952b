#include "format/record_run.h"

#include "base/crc.h"
#include "base/log.h"
#include "format/binary_layout.h"

namespace zonestore {

bool ZoneRecord::has_intact_payload() const {
  uint32_t crc32c = 0;
  for (const std::string_view part : payload_parts) crc32c = compute_crc32c(part, crc32c);
  return crc32c == fields.payload_crc32c;
}

Result<void> parse_records(const RecordList& list, const BufferChain& payloads, std::vector<ZoneRecord>& records) {
  auto next_buffer = payloads.begin();
  std::string_view buffer;
  size_t remaining_bytes = payloads.size();
  records.reserve(records.size() + list.size());
  for (const auto [fields, metadata] : list) {
    if (fields.get_record_size() > kMaxRecordSize || fields.payload_length > remaining_bytes ||
        fields.record_number == UINT32_MAX) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid record_number={} of size={} (limit {}) with payload_length={} ({} bytes remain)",
                        fields.record_number, fields.get_record_size(), kMaxRecordSize, fields.payload_length,
                        remaining_bytes);
    }
    remaining_bytes -= fields.payload_length;
    auto& parts = records.emplace_back(fields, metadata).payload_parts;
    for (size_t length = fields.payload_length; length > 0; length -= parts.back().size()) {
      if (buffer.empty()) buffer = (next_buffer++)->view();
      buffer.remove_prefix(parts.emplace_back(buffer.substr(0, length)).size());
    }
  }
  if (remaining_bytes == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "payload has {} bytes after the last record", remaining_bytes);
}

uint64_t get_run_size(std::span<const ZoneRecord> records, uint32_t block_size) {
  uint64_t size = 0;
  for (const ZoneRecord& record : records) size += record.fields.get_record_size();
  return align_up(size, block_size);
}

Result<void> encode_run(std::span<const ZoneRecord> records, const ZoneFormat& format, RunFields run,
                        char* destination) {
  size_t size = 0;
  for (uint32_t write_index = run.first_write_index; const ZoneRecord& record : records) {
    RecordEnvelope envelope{.flags = run.flags,
                            .metadata_crc32c = compute_crc32c(record.metadata),
                            .replica_id = format.replica_id,
                            .fields = record.fields,
                            .write_index = write_index++,
                            .durable_count = run.durable_count};
    if (&record == &records.back()) envelope.flags |= RecordEnvelope::kEndsAppend;
    envelope.checksum = envelope.compute_checksum(format.envelope_key);
    size += view_bytes(envelope).copy(destination + size, kRecordEnvelopeSize);
    size += record.metadata.copy(destination + size, record.metadata.size());
    uint32_t crc32c = 0;
    for (const std::string_view part : record.payload_parts) {
      crc32c = copy_with_crc32c(part, destination + size, crc32c);
      size += part.size();
    }
    if (crc32c != record.fields.payload_crc32c) {
      return make_error(ErrorCode::kCorruption, "payload of record_number={} does not match payload_crc32c={:08x}",
                        record.fields.record_number, record.fields.payload_crc32c);
    }
  }
  std::memset(destination + size, 0, align_up(size, format.block_size) - size);
  return {};
}

Buffer encode_single_record(RecordFields fields, std::string_view metadata, std::string_view payload,
                            const ZoneFormat& format, RunFields run) {
  fields.metadata_length = metadata.size();
  fields.payload_length = payload.size();
  fields.payload_crc32c = compute_crc32c(payload);
  const std::array records{ZoneRecord{fields, metadata, {payload}}};
  Buffer bytes = Buffer::allocate(get_run_size(records, format.block_size));
  ZS_CHECK(encode_run(records, format, run, bytes.mutable_data()).has_value());
  return bytes;
}

}  // namespace zonestore
