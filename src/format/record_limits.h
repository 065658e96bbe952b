#pragma once

#include <algorithm>
#include <compare>
#include <cstddef>
#include <cstdint>

#include "protocol/record_fields.h"

namespace zonestore {

using SegmentId = uint64_t;

inline constexpr int kReplicaCount = 3;

// A record fits in one zone append of 128 KiB.
inline constexpr size_t kMaxRecordContentSize = (size_t{128} * 1024) - kRecordEnvelopeSize;  // Metadata plus payload.
inline constexpr size_t kMaxRecordPayloadSize = size_t{96} * 1024;
// The upper bound of a record's entry in the zone summary, without its metadata.
inline constexpr size_t kSummaryEntrySize = 48;

// An upper bound of the zone capacity that a record uses, with its padding and its entry in the footer.
constexpr uint64_t get_record_footprint(size_t metadata_size, size_t payload_size, uint32_t block_size) {
  const uint64_t block_count = (kRecordEnvelopeSize + metadata_size + payload_size + block_size - 1) / block_size;
  return (block_count * block_size) + kSummaryEntrySize + metadata_size;
}

// The log, GC and repair write packed runs: records with no padding between them. Each run but the last of a copy
// request has at least this many records.
inline constexpr size_t kMinPackedRunLength = 8;

// Like get_record_footprint(), for a record in a packed run. Each request may use one more block.
constexpr uint64_t get_packed_footprint(size_t metadata_size, size_t payload_size, uint32_t block_size) {
  return get_record_footprint(metadata_size, payload_size, /*block_size=*/1) + (block_size / kMinPackedRunLength);
}

// The zone capacity that a packed run of any length needs, both as it is written and in a later copy of its segment.
class PackedRunFootprint {
 public:
  explicit PackedRunFootprint(uint32_t block_size) : block_size_(block_size) {}

  // Returns false, and changes nothing, if the run could then exceed `free_bytes`.
  bool try_add_record(size_t metadata_size, size_t payload_size, uint64_t free_bytes) {
    const uint64_t copy_bytes = copy_bytes_ + get_packed_footprint(metadata_size, payload_size, block_size_);
    if (copy_bytes + block_size_ > free_bytes) return false;
    copy_bytes_ = copy_bytes;
    record_bytes_ += kRecordEnvelopeSize + metadata_size + payload_size;
    summary_bytes_ += kSummaryEntrySize + metadata_size;
    return true;
  }

  uint64_t get_bytes() const {
    return std::max(copy_bytes_, ((record_bytes_ + block_size_ - 1) / block_size_ * block_size_) + summary_bytes_);
  }

 private:
  uint32_t block_size_;
  uint64_t copy_bytes_ = 0;
  uint64_t record_bytes_ = 0;
  uint64_t summary_bytes_ = 0;
};

// A record and the length of its payload. It is the same on every replica.
struct RecordLocation {
  SegmentId segment_id = 0;
  uint32_t record_number = 0;
  uint32_t length = 0;

  auto operator<=>(const RecordLocation&) const = default;
};

}  // namespace zonestore
