#include "production_rig/aged_zone.h"

#include "base/log.h"
#include "bulk_load/range_writer.h"
#include "format/binary_layout.h"
#include "format/record_run.h"
#include "format/zone_header.h"
#include "protocol/keys.h"
#include "range/content_tag.h"

namespace zonestore::bench {
namespace {

// Extends a serialized message to `size` with a length-delimited field of the unused number 2047.
void pad_message(std::string& message, size_t size) {
  message += "\xfa\x7f";
  const size_t length = size - message.size() - 1;
  ZS_CHECK(length < 128, "cannot pad a message of size={} to {}", message.size(), size);
  message += static_cast<char>(length);
  message.resize(size);
}

}  // namespace

AgedZone::AgedZone(const AgedDataset& dataset, const ContentPool& pool, const pb::DriveIdentity& identity,
                   uint64_t segment_index, uint32_t target_index)
    : dataset_(dataset),
      pool_(pool),
      segment_index_(segment_index),
      record_size_(kRecordEnvelopeSize + dataset.get_metadata_size() + AgedDataset::kChunkBytes),
      entry_size_(kStoredFooterEntrySize + dataset.get_metadata_size()) {
  *header_.mutable_drive() = identity;
  *header_.mutable_replica() = dataset.make_replica_header(segment_index, target_index);
  header_.set_boot_id(AgedDataset::kBootId);
  format_ = {identity.envelope_key(), header_.replica().replica_id(), dataset.get_options().geometry.block_size};
  record_stride_ = align_up(record_size_, format_.block_size);

  footer_.record_limit = dataset.get_records_per_segment();
  footer_.start_offset = get_record_offset(footer_.record_limit);
  if (dataset.get_options().zone_format_version > 1) {
    footer_.has_offset_pages = true;
    footer_.lsn_limit = dataset.get_lsn_limit(segment_index);
    footer_.start_offset += get_offset_pages_size(footer_.record_limit, format_.block_size);
  }
  footer_.end_offset = footer_.start_offset + get_footer_size(footer_.record_limit * entry_size_, format_.block_size);
}

Buffer AgedZone::generate_bytes(uint64_t offset, size_t length) const {
  Buffer bytes = Buffer::allocate(length);
  size_t size = 0;
  while (size < length && offset + size < footer_.end_offset) {
    auto [unit, unit_offset] = generate_unit(offset + size);
    unit.remove_prefix(offset + size - unit_offset);
    const size_t copied_size = std::min(unit.size(), length - size);
    unit.move_prefix_to(bytes.mutable_data() + size, copied_size);
    size += copied_size;
  }
  std::memset(bytes.mutable_data() + size, 0, length - size);
  return bytes;
}

std::pair<BufferChain, uint64_t> AgedZone::generate_unit(uint64_t offset) const {
  if (offset < get_record_offset(0)) return {encode_zone_header(header_, format_.block_size).value(), 0};
  const uint64_t pages_offset = get_record_offset(footer_.record_limit);
  if (offset < pages_offset) {
    const uint32_t record_number = (offset - get_record_offset(0)) / record_stride_;
    std::string metadata;
    const auto [entry, payload] = make_record(record_number, metadata);
    std::array records{ZoneRecord{entry.fields, entry.metadata, {}}};
    for (const Buffer& part : payload) records[0].payload_parts.push_back(part.view());
    Buffer bytes = Buffer::allocate(record_stride_);
    const RunFields run{.first_write_index = record_number, .durable_count = record_number};
    encode_run(records, format_, run, bytes.mutable_data()).value();
    return {std::move(bytes), entry.offset};
  }
  if (offset < footer_.start_offset) {
    const uint32_t page_index = (offset - pages_offset) / kOffsetPageSize;
    return {encode_page(page_index), pages_offset + (page_index * kOffsetPageSize)};
  }
  const uint32_t part_index = (offset - footer_.start_offset) / kMaxRecordSize;
  return {encode_part(part_index), footer_.start_offset + (part_index * kMaxRecordSize)};
}

std::pair<SummaryEntry, BufferChain> AgedZone::make_record(uint32_t record_number, std::string& metadata) const {
  const auto [trip, chunk_index] = dataset_.find_chunk(segment_index_, record_number);
  const uint64_t version = dataset_.get_lsn(trip, 0);
  const uint64_t lsn = dataset_.get_lsn(trip, chunk_index);
  pb::LogRecord record;
  record.set_committed_lsn(lsn - 1);
  record.set_epoch(RangeWriter::kEpoch);
  record.set_key(make_index_key(AgedDataset::kBucketId, trip.key));
  record.mutable_chunk()->mutable_id()->set_version(version);
  record.mutable_chunk()->set_offset(chunk_index * AgedDataset::kChunkBytes);
  Payload payload = pool_.make_payload(trip.content, chunk_index);
  metadata = record.SerializeAsString();
  pad_message(metadata, dataset_.get_metadata_size());
  const SummaryEntry entry{
      .fields = {.lsn = lsn,
                 .content_tag = compute_content_tag(record.key(), version, 0, record.chunk().offset()),
                 .record_number = record_number,
                 .metadata_length = dataset_.get_metadata_size(),
                 .payload_length = AgedDataset::kChunkBytes,
                 .payload_crc32c = payload.crc32c},
      .offset = get_record_offset(record_number),
      .metadata = metadata};
  return {entry, std::move(payload.bytes)};
}

BufferChain AgedZone::encode_page(uint32_t page_index) const {
  const uint32_t first = page_index * kRecordsPerOffsetPage;
  OffsetPage page{.page_index = page_index, .entry_position = first * entry_size_};
  for (uint32_t number = first; number < std::min(first + kRecordsPerOffsetPage, footer_.record_limit); ++number)
    page.spans.push_back({get_record_offset(number), record_size_});
  return encode_offset_page(page, format_);
}

BufferChain AgedZone::encode_part(uint32_t part_index) const {
  const uint64_t total_size = footer_.record_limit * entry_size_;
  const uint64_t start = part_index * kMaxRecordContentSize;
  const uint64_t end = std::min(start + kMaxRecordContentSize, total_size);
  std::string entries;
  std::string metadata;
  for (uint32_t number = start / entry_size_; number * entry_size_ < end; ++number)
    encode_footer_entry(make_record(number, metadata).first, entries);
  return encode_footer_part(footer_, format_, /*durable_count=*/footer_.record_limit, part_index,
                            std::string_view(entries).substr(start % entry_size_, end - start), end == total_size);
}

}  // namespace zonestore::bench
