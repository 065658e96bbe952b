#pragma once

#include <span>
#include <vector>

#include "format/zone_summary.h"

// The offset pages of a zone precede its footer. They are an array that is indexed by record number, so one small read
// locates any record.
namespace zonestore {

// The bytes of a zone that one record occupies, envelope included. The length is 0 if the zone lacks the record.
struct RecordSpan {
  uint32_t offset = 0;
  uint32_t length = 0;

  bool operator==(const RecordSpan&) const = default;
};

inline RecordSpan make_record_span(const SummaryEntry& entry) {
  return {entry.offset, static_cast<uint32_t>(entry.fields.get_record_size())};
}

inline constexpr size_t kOffsetPageSize = 4096;
inline constexpr uint32_t kRecordsPerOffsetPage = (kOffsetPageSize - kRecordEnvelopeSize) / sizeof(RecordSpan);

struct OffsetPage {
  uint32_t page_index = 0;
  // The total size of the footer's entries for the records of all earlier pages.
  uint64_t entry_position = 0;
  std::vector<RecordSpan> spans;  // kRecordsPerOffsetPage, except in the last page.
};

// The size of all offset pages of a zone, with their padding.
uint64_t get_offset_pages_size(uint32_t record_limit, uint32_t block_size);

// Returns whole blocks.
BufferChain encode_offset_page(const OffsetPage& page, const ZoneFormat& format);

// `end_offset` is where the pages end. Requires: the page has a record number below `record_limit`.
// Errors: kCorruption, and those of `read`.
Task<Result<OffsetPage>> read_offset_page(ZoneReadFunction read, ZoneFormat format, uint64_t end_offset,
                                          uint32_t record_limit, uint32_t page_index);

}  // namespace zonestore
