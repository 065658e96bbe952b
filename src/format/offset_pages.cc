#include "format/offset_pages.h"

#include <algorithm>
#include <cstring>

#include "format/binary_layout.h"
#include "format/record_run.h"

namespace zonestore {

static_assert(StoredStruct<RecordSpan>);
static_assert(kRecordEnvelopeSize + (kRecordsPerOffsetPage * sizeof(RecordSpan)) == kOffsetPageSize);

uint64_t get_offset_pages_size(uint32_t record_limit, uint32_t block_size) {
  const uint64_t page_count = (uint64_t{record_limit} + kRecordsPerOffsetPage - 1) / kRecordsPerOffsetPage;
  return align_up((page_count * kRecordEnvelopeSize) + (record_limit * sizeof(RecordSpan)), block_size);
}

BufferChain encode_offset_page(const OffsetPage& page, const ZoneFormat& format) {
  const std::string_view payload(reinterpret_cast<const char*>(page.spans.data()), std::span(page.spans).size_bytes());
  return encode_single_record({.lsn = page.entry_position, .record_number = page.page_index}, /*metadata=*/{}, payload,
                              format, {.flags = RecordEnvelope::kFooterPart | RecordEnvelope::kOffsetPage});
}

Task<Result<OffsetPage>> read_offset_page(ZoneReadFunction read, ZoneFormat format, uint64_t end_offset,
                                          uint32_t record_limit, uint32_t page_index) {
  const auto reject = [&] { return make_error(ErrorCode::kCorruption, "offset page_index={} is damaged", page_index); };
  const uint64_t distance = get_offset_pages_size(record_limit, format.block_size) - (page_index * kOffsetPageSize);
  if (distance > end_offset) co_return reject();
  ZS_CO_ASSIGN(const Buffer bytes, co_await read(end_offset - distance, std::min(kOffsetPageSize, distance)));
  const std::optional<RecordView> record = decode_record(bytes.view(), format);
  const size_t span_count = std::min(kRecordsPerOffsetPage, record_limit - (page_index * kRecordsPerOffsetPage));
  if (!record || !record->envelope.has_flag(RecordEnvelope::kOffsetPage) ||
      record->envelope.fields.record_number != page_index ||
      record->payload.size() != span_count * sizeof(RecordSpan) || !record->has_intact_payload()) {
    co_return reject();
  }
  OffsetPage page{page_index, record->envelope.fields.lsn, std::vector<RecordSpan>(span_count)};
  std::memcpy(page.spans.data(), record->payload.data(), record->payload.size());
  co_return page;
}

}  // namespace zonestore
