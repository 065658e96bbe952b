#pragma once

#include <absl/container/btree_map.h>

#include <bitset>
#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "index/object_index.h"

namespace zonestore::lsm {

// A set of records, with their count and payload bytes by segment.
class UsageTable {
 public:
  void add_record(RecordLocation location);
  void remove_record(RecordLocation location);
  SegmentUsage get_usage(SegmentId segment_id) const;
  bool contains_record(RecordLocation location) const;

 private:
  static constexpr uint32_t kRecordsPerBitmap = 512;
  using Bitmap = std::bitset<kRecordsPerBitmap>;

  struct SegmentRecords {
    Bitmap& get_bitmap(uint32_t record_number);

    SegmentUsage usage;
    boost::container::flat_map<uint32_t, Bitmap> bitmaps;  // By record number / kRecordsPerBitmap.
  };

  boost::unordered_flat_map<SegmentId, SegmentRecords> segments_;
};

// The records that hold index data. After a merge of ranges, two tables may refer to one record; it counts once.
struct BlockUsage {
  UsageTable table;
  absl::btree_map<RecordLocation, uint32_t> reference_counts;
};

// The records of one block or directory. They count in `usage` for the lifetime of this object.
class StoredRecords {
 public:
  StoredRecords(std::shared_ptr<BlockUsage> usage, std::vector<RecordLocation> locations);
  StoredRecords(const StoredRecords&) = delete;
  StoredRecords& operator=(const StoredRecords&) = delete;
  ~StoredRecords();

  const std::vector<RecordLocation>& get_locations() const { return locations_; }
  uint64_t get_byte_count() const;
  bool uses_segment(SegmentId segment_id) const;

 private:
  std::shared_ptr<BlockUsage> usage_;
  std::vector<RecordLocation> locations_;
};

using StoredRecordsPointer = std::shared_ptr<const StoredRecords>;

}  // namespace zonestore::lsm
