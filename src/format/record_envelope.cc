#include "format/record_envelope.h"

#include <xxhash.h>

#include "base/crc.h"
#include "format/binary_layout.h"

namespace zonestore {

uint64_t RecordEnvelope::compute_checksum(uint64_t envelope_key) const {
  return XXH3_64bits_withSeed(this, offsetof(RecordEnvelope, checksum), envelope_key);
}

pb::RecordHeader make_record_header(const RecordFields& fields, std::string_view metadata) {
  pb::RecordHeader header;
  header.set_record_number(fields.record_number);
  header.set_lsn(fields.lsn);
  header.set_content_tag(fields.content_tag);
  header.set_payload_length(fields.payload_length);
  header.set_payload_crc32c(fields.payload_crc32c);
  if (!metadata.empty()) header.set_metadata(metadata.data(), metadata.size());
  return header;
}

RecordFields get_record_fields(const pb::RecordHeader& header) {
  return {.lsn = header.lsn(),
          .content_tag = header.content_tag(),
          .record_number = header.record_number(),
          .metadata_length = static_cast<uint32_t>(header.metadata().size()),
          .payload_length = header.payload_length(),
          .payload_crc32c = header.payload_crc32c()};
}

std::optional<RecordEnvelope> decode_envelope(std::string_view bytes, uint64_t envelope_key) {
  const std::optional<RecordEnvelope> envelope = load_struct<RecordEnvelope>(bytes);
  if (!envelope || envelope->magic != kEnvelopeMagic || envelope->fields.get_record_size() > kMaxRecordSize ||
      envelope->checksum != envelope->compute_checksum(envelope_key)) {
    return std::nullopt;
  }
  return envelope;
}

bool RecordView::has_intact_payload() const { return compute_crc32c(payload) == envelope.fields.payload_crc32c; }

std::optional<RecordView> decode_record(std::string_view bytes, const ZoneFormat& format) {
  const std::optional<RecordEnvelope> envelope = decode_envelope(bytes, format.envelope_key);
  if (!envelope || envelope->replica_id != format.replica_id || envelope->fields.get_record_size() > bytes.size()) {
    return std::nullopt;
  }
  const std::string_view metadata = bytes.substr(kRecordEnvelopeSize, envelope->fields.metadata_length);
  if (compute_crc32c(metadata) != envelope->metadata_crc32c) return std::nullopt;
  return RecordView{*envelope, metadata,
                    bytes.substr(kRecordEnvelopeSize + metadata.size(), envelope->fields.payload_length)};
}

}  // namespace zonestore
