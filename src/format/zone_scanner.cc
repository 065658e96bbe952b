#include "format/zone_scanner.h"

#include <algorithm>

#include "format/binary_layout.h"
#include "format/zone_header.h"

namespace zonestore {
namespace {

constexpr uint64_t kReadSize = uint64_t{1} << 20;

class ZoneScanner {
 public:
  explicit ZoneScanner(const ZoneFormat& format, uint64_t position = 0) : format_(format), position_(position) {}

  uint64_t get_position() const { return position_; }

  // `bytes` starts at `start` <= get_position(). Unless `is_last`, stops before a record that `bytes` may cut off.
  void consume_bytes(std::string_view bytes, uint64_t start, bool is_last) {
    if (position_ == 0) position_ = align_up(get_zone_header_size(bytes), format_.block_size);
    const uint64_t limit = start + bytes.size() - (is_last ? 0 : kMaxRecordSize);
    while (position_ < limit) {
      const std::string_view remaining = bytes.substr(position_ - start);
      const std::optional<RecordEnvelope> envelope = decode_envelope(remaining, format_.envelope_key);
      if (envelope && envelope->replica_id == format_.replica_id) {
        consume_record(*envelope, remaining);
        continue;
      }
      if (envelope) scan_.other_replica_ids.insert(envelope->replica_id);
      has_unreadable_bytes_ = true;
      const size_t distance = remaining.find(std::string_view(kEnvelopeMagic.data(), kEnvelopeMagic.size()), 1);
      position_ += std::min(distance, limit - position_);
    }
  }

  ZoneScan take_result() {
    const auto durable_found_count =
        std::ranges::count_if(write_indexes_, [&](uint32_t index) { return index < scan_.durable_count; });
    scan_.summary.is_damaged = durable_found_count < scan_.durable_count;
    // A footer is written after the last record is durable, so its durable_count covers every record.
    scan_.summary.has_torn_tail = has_unreadable_bytes_ && !has_clean_footer_;
    if (scan_.footer && scan_.footer->is_damaged) scan_.summary.is_damaged = true;
    return std::move(scan_);
  }

 private:
  void consume_record(const RecordEnvelope& envelope, std::string_view bytes) {
    scan_.durable_count = std::max(scan_.durable_count, envelope.durable_count);
    if (!envelope.has_flag(RecordEnvelope::kFooterPart)) {
      const std::optional<RecordView> record = decode_record(bytes, format_);
      if (!record || !record->has_intact_payload()) {
        // A packed run may have been cut off within this record, and other appends may follow.
        has_unreadable_bytes_ = true;
        position_ += kRecordEnvelopeSize;
        return;
      }
      add_summary_entry(*record);
    } else if (const auto footer = decode_footer_info(envelope, position_, format_.block_size)) {
      scan_.footer = footer;
      has_clean_footer_ = !footer->has_torn_tail;
    }
    position_ += envelope.fields.get_record_size();
    if (envelope.has_flag(RecordEnvelope::kEndsAppend)) position_ = align_up(position_, format_.block_size);
  }

  void add_summary_entry(const RecordView& record) {
    if (scan_.summary.add_record({record.envelope.fields, static_cast<uint32_t>(position_), record.metadata})) {
      write_indexes_.push_back(record.envelope.write_index);
    }
  }

  ZoneFormat format_;
  uint64_t position_ = 0;
  ZoneScan scan_;
  std::vector<uint32_t> write_indexes_;
  bool has_unreadable_bytes_ = false;
  bool has_clean_footer_ = false;
};

}  // namespace

Task<Result<ZoneScan>> scan_zone(ZoneReadFunction read, ZoneFormat format, uint64_t write_pointer,
                                 uint64_t start_offset) {
  ZoneScanner scanner(format, start_offset);
  while (scanner.get_position() < write_pointer) {
    const uint64_t start = align_down(scanner.get_position(), format.block_size);
    const uint64_t end = std::min(start + kReadSize, write_pointer);
    ZS_CO_ASSIGN(const Buffer bytes, co_await read(start, end - start));
    scanner.consume_bytes(bytes.view(), start, /*is_last=*/end == write_pointer);
  }
  co_return scanner.take_result();
}

Result<ZoneImage> scan_zone_image(std::string_view bytes, uint32_t block_size) {
  ZS_ASSIGN(pb::ZoneHeader header, decode_zone_header(bytes));
  ZoneScanner scanner({header.drive().envelope_key(), header.replica().replica_id(), block_size});
  scanner.consume_bytes(bytes, 0, /*is_last=*/true);
  return ZoneImage{std::move(header), scanner.take_result().summary};
}

}  // namespace zonestore
