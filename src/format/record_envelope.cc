#include "format/record_envelope.h"

#include <xxhash.h>

#include "base/crc.h"
#include "format/binary_layout.h"

namespace zonestore {
namespace {

uint64_t compute_checksum(const RecordEnvelope& envelope, uint64_t envelope_key) {
  return XXH3_64bits_withSeed(&envelope, offsetof(RecordEnvelope, checksum), envelope_key);
}

Buffer get_padding(size_t length) {
  static thread_local const Buffer kZeroBlock(std::make_shared<char[]>(4096), 4096);
  return kZeroBlock.slice(0, length);
}

}  // namespace

RecordFields make_record_fields(const pb::RecordHeader& header) {
  return {.lsn = header.lsn(),
          .content_tag = header.content_tag(),
          .record_number = header.record_number(),
          .metadata_length = static_cast<uint32_t>(header.metadata().size()),
          .payload_length = header.payload_length(),
          .payload_crc32c = header.payload_crc32c()};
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

std::optional<RecordEnvelope> decode_envelope(std::string_view bytes, uint64_t envelope_key) {
  const std::optional<RecordEnvelope> envelope = load_struct<RecordEnvelope>(bytes);
  if (!envelope || envelope->magic != kEnvelopeMagic || envelope->fields.get_record_size() > kMaxRecordSize ||
      envelope->checksum != compute_checksum(*envelope, envelope_key)) {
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

AppendBuilder::Position AppendBuilder::add_record(const RecordFields& fields, std::string_view metadata,
                                                  BufferChain payload, uint32_t write_index, uint8_t flags) {
  const uint64_t indivisible_size = layout_ == RecordLayout::kPacked ? 1 : fields.get_record_size();
  const bool starts_append = appends_.empty() || appends_.back().size() + indivisible_size > max_append_bytes_;
  complete_last_record(starts_append);
  if (starts_append) appends_.emplace_back();
  const Position position{static_cast<uint32_t>(appends_.size() - 1), static_cast<uint32_t>(appends_.back().size())};

  last_envelope_ = {.flags = flags,
                    .metadata_crc32c = compute_crc32c(metadata),
                    .replica_id = format_.replica_id,
                    .fields = fields,
                    .write_index = write_index,
                    .durable_count = durable_count_};
  Buffer prefix = Buffer::allocate(kRecordEnvelopeSize + metadata.size());
  last_envelope_bytes_ = prefix.mutable_data();
  metadata.copy(last_envelope_bytes_ + kRecordEnvelopeSize, metadata.size());
  appends_.back().append(std::move(prefix));
  appends_.back().append(std::move(payload));
  if (appends_.back().size() > max_append_bytes_) {
    BufferChain full_append = appends_.back().take_prefix(max_append_bytes_);
    appends_.insert(appends_.end() - 1, std::move(full_append));
  }
  return position;
}

std::vector<BufferChain> AppendBuilder::take_appends() {
  complete_last_record(/*ends_append=*/true);
  return std::exchange(appends_, {});
}

void AppendBuilder::complete_last_record(bool ends_append) {
  if (last_envelope_bytes_ == nullptr) return;
  if (ends_append) {
    last_envelope_.flags |= RecordEnvelope::kEndsAppend;
    BufferChain& append = appends_.back();
    append.append(get_padding(align_up(append.size(), format_.block_size) - append.size()));
  }
  last_envelope_.checksum = compute_checksum(last_envelope_, format_.envelope_key);
  std::memcpy(std::exchange(last_envelope_bytes_, nullptr), &last_envelope_, kRecordEnvelopeSize);
}

}  // namespace zonestore
