#include "index/usage.h"

#include <algorithm>

#include "base/log.h"

namespace zonestore::lsm {

UsageTable::Bitmap& UsageTable::SegmentRecords::get_bitmap(uint32_t record_number) {
  const uint32_t index = record_number / kRecordsPerBitmap;
  // Usually no bitmap is missing, so no search is needed.
  return index < bitmaps.size() && bitmaps.nth(index)->first == index ? bitmaps.nth(index)->second : bitmaps[index];
}

void UsageTable::add_record(RecordLocation location) {
  SegmentRecords& records = segments_[location.segment_id];
  records.get_bitmap(location.record_number).set(location.record_number % kRecordsPerBitmap);
  ++records.usage.record_count;
  records.usage.payload_bytes += location.length;
}

void UsageTable::remove_record(RecordLocation location) {
  const auto found = segments_.find(location.segment_id);
  ZS_CHECK(found != segments_.end(), "usage underflow: segment_id={:x} record_number={}", location.segment_id,
           location.record_number);
  SegmentUsage& usage = found->second.usage;
  found->second.get_bitmap(location.record_number).reset(location.record_number % kRecordsPerBitmap);
  usage.payload_bytes -= location.length;
  if (--usage.record_count == 0) segments_.erase(found);
}

SegmentUsage UsageTable::get_usage(SegmentId segment_id) const {
  const auto found = segments_.find(segment_id);
  return found == segments_.end() ? SegmentUsage() : found->second.usage;
}

bool UsageTable::contains_record(RecordLocation location) const {
  const auto segment = segments_.find(location.segment_id);
  if (segment == segments_.end()) return false;
  const auto bitmap = segment->second.bitmaps.find(location.record_number / kRecordsPerBitmap);
  return bitmap != segment->second.bitmaps.end() && bitmap->second[location.record_number % kRecordsPerBitmap];
}

StoredRecords::StoredRecords(std::shared_ptr<BlockUsage> usage, std::vector<RecordLocation> locations)
    : usage_(std::move(usage)), locations_(std::move(locations)) {
  for (const RecordLocation& location : locations_) {
    if (usage_->reference_counts[location]++ == 0) usage_->table.add_record(location);
  }
}

StoredRecords::~StoredRecords() {
  for (const RecordLocation& location : locations_) {
    if (--usage_->reference_counts[location] > 0) continue;
    usage_->reference_counts.erase(location);
    usage_->table.remove_record(location);
  }
}

uint64_t StoredRecords::get_byte_count() const {
  uint64_t byte_count = 0;
  for (const RecordLocation& location : locations_) byte_count += location.length;
  return byte_count;
}

bool StoredRecords::uses_segment(SegmentId segment_id) const {
  return std::ranges::count(locations_, segment_id, &RecordLocation::segment_id) > 0;
}

}  // namespace zonestore::lsm
