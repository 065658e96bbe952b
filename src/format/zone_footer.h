#pragma once

#include <optional>
#include <vector>

#include "format/offset_pages.h"

// A footer is a ZoneSummary stored as the last records of a zone, its parts.
namespace zonestore {

// The size of a record's entry, without its metadata.
inline constexpr size_t kStoredFooterEntrySize = sizeof(RecordFields) + sizeof(uint32_t);
static_assert(kStoredFooterEntrySize + sizeof(RecordSpan) < kSummaryEntrySize);

// What the envelope of the last part says about its footer.
struct FooterInfo {
  uint32_t start_offset = 0;
  uint32_t end_offset = 0;
  uint32_t record_limit = 0;
  bool is_damaged = false;
  bool has_torn_tail = false;
  bool has_recovered_gap = false;
  bool has_offset_pages = false;  // They end at start_offset.
  uint64_t lsn_limit = 0;         // Above every record's LSN. 0 in format version 1.

  uint32_t get_last_part_offset() const {
    return start_offset + ((end_offset - 1 - start_offset) / kMaxRecordSize * kMaxRecordSize);
  }
};

// The limit for the sum of get_record_footprint() at which the header and the footer still fit in the zone.
uint64_t get_replica_capacity(uint64_t zone_capacity_bytes, uint32_t block_size);

// The size of a footer whose entries have `entries_size` bytes in all.
uint64_t get_footer_size(uint64_t entries_size, uint32_t block_size);

// Encodes the offset pages and the footer one append at a time, so that a large summary does not stall the thread.
class FooterEncoder {
 public:
  // `summary` must outlive the encoder and not change. The offset pages are omitted if they do not fit in
  // `available_bytes` beside the footer, or would not shorten a lookup.
  FooterEncoder(const ZoneSummary& summary, const ZoneFormat& format, uint32_t durable_count, uint64_t available_bytes);

  bool is_complete() const { return part_index_ > 0 && next_entry_ == summary_.records.end() && entries_.empty(); }
  // The appends must be contiguous and in order.
  BufferChain encode_next_append();
  // `end_offset` is where the last append ends.
  FooterInfo make_footer_info(uint32_t end_offset) const;

 private:
  OffsetPage make_next_page();

  const ZoneSummary& summary_;
  ZoneFormat format_;
  uint32_t durable_count_;
  FooterInfo footer_;  // It starts at offset 0.
  decltype(ZoneSummary::records)::const_iterator next_entry_;
  std::string entries_;  // Encoded, and in no part yet.
  uint32_t part_index_ = 0;
  uint32_t page_index_ = 0;
  uint64_t page_entry_position_ = 0;
};

// Appends the stored form of `entry` to `entries`.
void encode_footer_entry(const SummaryEntry& entry, std::string& entries);
// `payload` has kMaxRecordContentSize bytes unless `is_last_part`. The offsets in `footer` are not used.
BufferChain encode_footer_part(const FooterInfo& footer, const ZoneFormat& format, uint32_t durable_count,
                               uint32_t part_index, std::string_view payload, bool is_last_part);

// Returns a value if `envelope`, found at `offset`, is that of a last part.
std::optional<FooterInfo> decode_footer_info(const RecordEnvelope& envelope, uint64_t offset, uint32_t block_size);

// Finds the footer below `write_pointer`, which may be the capacity of a Full zone, in O(log(write_pointer)) reads.
// Holes or damage can make it miss a footer that a scan finds.
Task<Result<std::optional<FooterInfo>>> locate_footer(ZoneReadFunction read, ZoneFormat format, uint64_t write_pointer);

// Returns the footer whose last part starts at `offset`, if there is one. It reads one block.
Task<Result<std::optional<FooterInfo>>> probe_footer(ZoneReadFunction read, ZoneFormat format, uint64_t offset);

// Reads the entries from `entry_position`, which is 0 or that of an offset page, until one has a record number of at
// least `min_last_record_number`. Errors: kCorruption, and those of `read`.
Task<Result<ZoneSummary>> read_footer(ZoneReadFunction read, ZoneFormat format, FooterInfo footer,
                                      uint64_t entry_position = 0, uint64_t min_last_record_number = UINT32_MAX);

}  // namespace zonestore
