#include "format/zone_footer.h"

#include <algorithm>
#include <bit>

#include "base/crc.h"
#include "format/binary_layout.h"
#include "format/zone_header.h"

namespace zonestore {
namespace {

// No record is longer than a window, so an envelope starts in every window that lies within the written data.
constexpr uint64_t kWindowSize = kMaxRecordSize;
// A crash can move the write pointer back, which leaves records of the replica after the footer that is written later.
constexpr uint64_t kMaxWindowsAfterFooter = 16;

// Stored as the content_tag of every part.
struct FooterTag {
  uint32_t record_limit = 0;
  uint8_t is_last_part = 0;
  uint8_t is_damaged = 0;
  uint8_t has_torn_tail = 0;
  uint8_t has_recovered_gap = 0;
};

constexpr size_t kStoredEntrySize = sizeof(RecordFields) + sizeof(uint32_t);
static_assert(kStoredEntrySize <= kSummaryEntrySize);

Buffer encode_entries(const ZoneSummary& summary) {
  std::string bytes;
  for (const auto& [record_number, entry] : summary.records) {
    bytes.append(view_bytes(entry.fields)).append(view_bytes(entry.offset)).append(entry.metadata);
  }
  return Buffer::copy_from(bytes);
}

// Moves the complete entries at the start of `bytes` to `summary`.
void consume_entries(std::string& bytes, ZoneSummary& summary) {
  std::string_view remaining = bytes;
  while (const std::optional<RecordFields> fields = load_struct<RecordFields>(remaining)) {
    const std::optional<uint32_t> offset = load_struct<uint32_t>(remaining.substr(sizeof(RecordFields)));
    if (!offset || remaining.size() < kStoredEntrySize + fields->metadata_length) break;
    const std::string_view metadata = remaining.substr(kStoredEntrySize, fields->metadata_length);
    summary.records.try_emplace(summary.records.end(), fields->record_number,
                                SummaryEntry{*fields, *offset, std::string(metadata)});
    remaining.remove_prefix(kStoredEntrySize + metadata.size());
  }
  bytes.erase(0, bytes.size() - remaining.size());
}

struct WindowContent {
  bool has_envelope = false;
  std::optional<FooterInfo> footer;
};

bool contains_envelope(std::string_view bytes, const ZoneFormat& format) {
  const std::string_view magic(kEnvelopeMagic);
  for (size_t offset = bytes.find(magic); offset != std::string_view::npos; offset = bytes.find(magic, offset + 1)) {
    const std::optional<RecordEnvelope> envelope = decode_envelope(bytes.substr(offset), format.envelope_key);
    if (envelope && envelope->replica_id == format.replica_id) return true;
  }
  return false;
}

Task<Result<WindowContent>> inspect_window(const ZoneReadFunction& read, ZoneFormat format, uint64_t window_index,
                                           uint64_t write_pointer) {
  const uint64_t start = window_index * kWindowSize;
  ZS_CO_ASSIGN(const Buffer window, co_await read(start, std::min(kWindowSize, write_pointer - start)));
  WindowContent content{.has_envelope = contains_envelope(window.view(), format)};
  for (size_t offset = window.size(); offset > 0 && !content.footer;) {
    offset -= format.block_size;
    const std::optional<RecordEnvelope> envelope = decode_envelope(window.view().substr(offset), format.envelope_key);
    if (!envelope || envelope->replica_id != format.replica_id) continue;
    content.footer = decode_footer_info(*envelope, start + offset, format.block_size);
  }
  co_return content;
}

}  // namespace

uint64_t get_replica_capacity(uint64_t zone_capacity_bytes, uint32_t block_size) {
  const uint64_t max_part_count = (zone_capacity_bytes / kMaxRecordContentSize) + 1;
  return zone_capacity_bytes - kMaxZoneHeaderSize - (max_part_count * kRecordEnvelopeSize) - block_size;
}

std::vector<BufferChain> encode_footer(const ZoneSummary& summary, const ZoneFormat& format, uint32_t durable_count) {
  AppendBuilder builder(format, durable_count);
  BufferChain remaining = encode_entries(summary);
  for (uint32_t part_index = 0; part_index == 0 || !remaining.empty(); ++part_index) {
    BufferChain part = remaining.take_prefix(std::min(remaining.size(), kMaxRecordContentSize));
    const FooterTag tag{.record_limit = summary.get_record_limit(),
                        .is_last_part = static_cast<uint8_t>(remaining.empty()),
                        .is_damaged = static_cast<uint8_t>(summary.is_damaged),
                        .has_torn_tail = static_cast<uint8_t>(summary.has_torn_tail),
                        .has_recovered_gap = static_cast<uint8_t>(summary.has_recovered_gap)};
    const RecordFields fields{.content_tag = std::bit_cast<uint64_t>(tag),
                              .record_number = part_index,
                              .payload_length = static_cast<uint32_t>(part.size()),
                              .payload_crc32c = compute_crc32c(part)};
    builder.add_record(fields, {}, std::move(part), /*write_index=*/0, RecordEnvelope::kFooterPart);
  }
  return builder.take_appends();
}

std::optional<FooterInfo> decode_footer_info(const RecordEnvelope& envelope, uint64_t offset, uint32_t block_size) {
  const auto tag = std::bit_cast<FooterTag>(envelope.fields.content_tag);
  const uint64_t preceding_bytes = envelope.fields.record_number * uint64_t{kMaxRecordSize};
  if (!envelope.has_flag(RecordEnvelope::kFooterPart) || tag.is_last_part == 0 || preceding_bytes > offset) {
    return std::nullopt;
  }
  return FooterInfo{
      .start_offset = static_cast<uint32_t>(offset - preceding_bytes),
      .end_offset = static_cast<uint32_t>(align_up(offset + envelope.fields.get_record_size(), block_size)),
      .record_limit = tag.record_limit,
      .is_damaged = tag.is_damaged != 0,
      .has_torn_tail = tag.has_torn_tail != 0,
      .has_recovered_gap = tag.has_recovered_gap != 0};
}

Task<Result<std::optional<FooterInfo>>> locate_footer(ZoneReadFunction read, ZoneFormat format,
                                                      uint64_t write_pointer) {
  // The windows below `low` hold records of the replica, and those from `high` do not.
  uint64_t low = 0;
  uint64_t high = align_up(write_pointer, kWindowSize) / kWindowSize;
  for (int read_count = 0; low < high; ++read_count) {
    // Most zones are nearly full, so the search starts with the last two windows.
    const uint64_t index = read_count < 2 ? high - 1 : (low + high) / 2;
    ZS_CO_ASSIGN(const WindowContent content, co_await inspect_window(read, format, index, write_pointer));
    if (content.footer) co_return content.footer;
    if (content.has_envelope) {
      low = index + 1;
    } else {
      high = index;
    }
  }
  for (uint64_t distance = 2; distance <= std::min(low, kMaxWindowsAfterFooter); ++distance) {
    ZS_CO_ASSIGN(const WindowContent content, co_await inspect_window(read, format, low - distance, write_pointer));
    if (content.footer) co_return content.footer;
  }
  co_return std::nullopt;
}

Task<Result<ZoneSummary>> read_footer(ZoneReadFunction read, ZoneFormat format, FooterInfo footer) {
  ZoneSummary summary{.is_damaged = footer.is_damaged,
                      .has_torn_tail = footer.has_torn_tail,
                      .has_recovered_gap = footer.has_recovered_gap};
  std::string undecoded;
  uint32_t part_index = 0;
  for (uint64_t offset = footer.start_offset; offset < footer.end_offset; offset += kMaxRecordSize, ++part_index) {
    ZS_CO_ASSIGN(const Buffer bytes, co_await read(offset, std::min(kMaxRecordSize, footer.end_offset - offset)));
    const std::optional<RecordView> part = decode_record(bytes.view(), format);
    if (!part || !part->envelope.has_flag(RecordEnvelope::kFooterPart) ||
        part->envelope.fields.record_number != part_index || !part->has_intact_payload()) {
      co_return make_error(ErrorCode::kCorruption, "footer part_index={} at offset={} is damaged", part_index, offset);
    }
    consume_entries(undecoded.append(part->payload), summary);
  }
  if (!undecoded.empty()) {
    co_return make_error(ErrorCode::kCorruption, "footer ends with a partial entry of size={}", undecoded.size());
  }
  co_return summary;
}

}  // namespace zonestore
