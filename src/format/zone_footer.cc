#include "format/zone_footer.h"

#include <algorithm>
#include <bit>

#include "format/binary_layout.h"
#include "format/record_run.h"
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

// Moves the complete entries at the start of `bytes` to `summary`.
void consume_entries(std::string& bytes, ZoneSummary& summary) {
  std::string_view remaining = bytes;
  while (const std::optional<RecordFields> fields = load_struct<RecordFields>(remaining)) {
    const std::optional<uint32_t> offset = load_struct<uint32_t>(remaining.substr(sizeof(RecordFields)));
    if (!offset || remaining.size() < kStoredFooterEntrySize + fields->metadata_length) break;
    const std::string_view metadata = remaining.substr(kStoredFooterEntrySize, fields->metadata_length);
    summary.add_record({*fields, *offset, metadata});
    remaining.remove_prefix(kStoredFooterEntrySize + metadata.size());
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

// `bytes` starts at `offset` of the zone.
std::optional<FooterInfo> decode_last_part(std::string_view bytes, const ZoneFormat& format, uint64_t offset) {
  const std::optional<RecordEnvelope> envelope = decode_envelope(bytes, format.envelope_key);
  if (!envelope || envelope->replica_id != format.replica_id) return std::nullopt;
  return decode_footer_info(*envelope, offset, format.block_size);
}

Task<Result<WindowContent>> inspect_window(const ZoneReadFunction& read, ZoneFormat format, uint64_t window_index,
                                           uint64_t write_pointer) {
  const uint64_t start = window_index * kWindowSize;
  ZS_CO_ASSIGN(const Buffer window, co_await read(start, std::min(kWindowSize, write_pointer - start)));
  WindowContent content{.has_envelope = contains_envelope(window.view(), format)};
  for (size_t offset = window.size(); offset > 0 && !content.footer;) {
    offset -= format.block_size;
    content.footer = decode_last_part(window.view().substr(offset), format, start + offset);
  }
  co_return content;
}

}  // namespace

uint64_t get_replica_capacity(uint64_t zone_capacity_bytes, uint32_t block_size) {
  const uint64_t max_part_count = (zone_capacity_bytes / kMaxRecordContentSize) + 1;
  return zone_capacity_bytes - kMaxZoneHeaderSize - (max_part_count * kRecordEnvelopeSize) - block_size;
}

uint64_t get_footer_size(uint64_t entries_size, uint32_t block_size) {
  const uint64_t part_count = ((std::max<uint64_t>(entries_size, 1) - 1) / kMaxRecordContentSize) + 1;
  return align_up(entries_size + (part_count * kRecordEnvelopeSize), block_size);
}

FooterEncoder::FooterEncoder(const ZoneSummary& summary, const ZoneFormat& format, uint32_t durable_count,
                             uint64_t available_bytes)
    : summary_(summary),
      format_(format),
      durable_count_(durable_count),
      footer_{.record_limit = summary.get_record_limit(),
              .is_damaged = summary.is_damaged,
              .has_torn_tail = summary.has_torn_tail,
              .has_recovered_gap = summary.has_recovered_gap},
      next_entry_(summary.records.begin()) {
  uint64_t size = 0;
  for (const auto& [record_number, entry] : summary.records) {
    size += kStoredFooterEntrySize + entry.metadata.size();
    footer_.lsn_limit = std::max(footer_.lsn_limit, entry.fields.lsn + 1);
  }
  size = get_footer_size(size, format.block_size);
  // The pages exceed the footer only if most record numbers are missing.
  const uint64_t pages_size = get_offset_pages_size(footer_.record_limit, format.block_size);
  footer_.has_offset_pages = size > kOffsetPageSize && pages_size < size && pages_size + size <= available_bytes;
}

BufferChain FooterEncoder::encode_next_append() {
  constexpr size_t kMaxPagesPerAppend = 8;  // Each takes about 100 us to encode.
  BufferChain append;
  while (footer_.has_offset_pages && uint64_t{page_index_} * kRecordsPerOffsetPage < footer_.record_limit &&
         append.size() < kMaxPagesPerAppend * kOffsetPageSize) {
    append.append(encode_offset_page(make_next_page(), format_));
  }
  if (!append.empty()) return append;

  for (; next_entry_ != summary_.records.end() && entries_.size() < kMaxRecordContentSize; ++next_entry_)
    encode_footer_entry(next_entry_->second, entries_);
  const bool is_last_part = next_entry_ == summary_.records.end() && entries_.size() <= kMaxRecordContentSize;
  append = encode_footer_part(footer_, format_, durable_count_, part_index_++,
                              std::string_view(entries_).substr(0, kMaxRecordContentSize), is_last_part);
  entries_.erase(0, kMaxRecordContentSize);
  footer_.end_offset += append.size();
  return append;
}

FooterInfo FooterEncoder::make_footer_info(uint32_t end_offset) const {
  FooterInfo footer = footer_;
  footer.start_offset = end_offset - footer_.end_offset;
  footer.end_offset = end_offset;
  return footer;
}

OffsetPage FooterEncoder::make_next_page() {
  const uint32_t first = page_index_ * kRecordsPerOffsetPage;
  const uint32_t count = std::min(kRecordsPerOffsetPage, footer_.record_limit - first);
  OffsetPage page{page_index_++, page_entry_position_, std::vector<RecordSpan>(count)};
  for (auto entry = summary_.records.lower_bound(first);
       entry != summary_.records.end() && entry->first - first < count; ++entry) {
    page.spans[entry->first - first] = make_record_span(entry->second);
    page_entry_position_ += kStoredFooterEntrySize + entry->second.metadata.size();
  }
  return page;
}

void encode_footer_entry(const SummaryEntry& entry, std::string& entries) {
  entries.append(view_bytes(entry.fields)).append(view_bytes(entry.offset)).append(entry.metadata);
}

BufferChain encode_footer_part(const FooterInfo& footer, const ZoneFormat& format, uint32_t durable_count,
                               uint32_t part_index, std::string_view payload, bool is_last_part) {
  const FooterTag tag{.record_limit = footer.record_limit,
                      .is_last_part = static_cast<uint8_t>(is_last_part),
                      .is_damaged = static_cast<uint8_t>(footer.is_damaged),
                      .has_torn_tail = static_cast<uint8_t>(footer.has_torn_tail),
                      .has_recovered_gap = static_cast<uint8_t>(footer.has_recovered_gap)};
  const RecordFields fields{
      .lsn = footer.lsn_limit, .content_tag = std::bit_cast<uint64_t>(tag), .record_number = part_index};
  const uint8_t flags = RecordEnvelope::kFooterPart | (footer.has_offset_pages ? RecordEnvelope::kHasOffsetPages : 0);
  return encode_single_record(fields, /*metadata=*/{}, payload, format,
                              {.durable_count = durable_count, .flags = flags});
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
      .has_recovered_gap = tag.has_recovered_gap != 0,
      .has_offset_pages = envelope.has_flag(RecordEnvelope::kHasOffsetPages),
      .lsn_limit = envelope.fields.lsn};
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

Task<Result<std::optional<FooterInfo>>> probe_footer(ZoneReadFunction read, ZoneFormat format, uint64_t offset) {
  ZS_CO_ASSIGN(const Buffer block, co_await read(offset, format.block_size));
  co_return decode_last_part(block.view(), format, offset);
}

Task<Result<ZoneSummary>> read_footer(ZoneReadFunction read, ZoneFormat format, FooterInfo footer,
                                      uint64_t entry_position, uint64_t min_last_record_number) {
  ZoneSummary summary{.is_damaged = footer.is_damaged,
                      .has_torn_tail = footer.has_torn_tail,
                      .has_recovered_gap = footer.has_recovered_gap};
  std::string undecoded;
  uint64_t part_index = entry_position / kMaxRecordContentSize;
  size_t skipped_length = entry_position % kMaxRecordContentSize;
  for (uint64_t offset = footer.start_offset + (part_index * kMaxRecordSize); offset < footer.end_offset;
       offset += kMaxRecordSize, ++part_index) {
    ZS_CO_ASSIGN(const Buffer bytes, co_await read(offset, std::min(kMaxRecordSize, footer.end_offset - offset)));
    const std::optional<RecordView> part = decode_record(bytes.view(), format);
    if (!part || !part->envelope.has_flag(RecordEnvelope::kFooterPart) ||
        part->envelope.fields.record_number != part_index || skipped_length > part->payload.size() ||
        !part->has_intact_payload()) {
      co_return make_error(ErrorCode::kCorruption, "footer part_index={} at offset={} is damaged", part_index, offset);
    }
    consume_entries(undecoded.append(part->payload.substr(std::exchange(skipped_length, 0))), summary);
    if (summary.get_record_limit() > min_last_record_number) co_return summary;
  }
  if (!undecoded.empty()) {
    co_return make_error(ErrorCode::kCorruption, "footer ends with a partial entry of size={}", undecoded.size());
  }
  co_return summary;
}

}  // namespace zonestore
