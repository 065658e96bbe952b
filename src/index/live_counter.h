#pragma once

#include <string>

#include "index/layer.h"
#include "index/usage.h"

namespace zonestore::lsm {

// Counts live objects and chunks. The counters cover exactly the entries below a scan position: the initial scan
// advances that position, and the index reports each mutation below it.
class LiveCounter {
 public:
  // Counts up to `entry_count` more entries. Requires: every block of `layers` is resident.
  void advance_scan(const LayerList& layers, size_t entry_count);
  bool is_complete() const { return is_complete_; }
  // If true for any key, every block is resident.
  bool is_counted(const EntryKey& key) const { return is_complete_ || key < get_scan_key(); }

  void add_object(std::string_view name) { ++get_object_counter(name); }
  void remove_object(std::string_view name) { --get_object_counter(name); }
  void add_chunk(RecordLocation location);
  void remove_chunk(RecordLocation location);
  // Removes the counted chunks that `tombstone` covers. Call it before the tombstone is added to `layers`.
  void remove_stream(const LayerList& layers, const EntryKey& tombstone);

  SegmentUsage get_usage(SegmentId segment_id) const { return usage_.get_usage(segment_id); }
  bool contains_chunk(RecordLocation location) const { return usage_.contains_record(location); }
  uint64_t get_object_count() const { return object_count_; }
  uint64_t get_chunk_count() const { return chunk_count_; }
  uint64_t get_entry_count() const { return object_count_ + bucket_count_ + chunk_count_; }

 private:
  EntryKey get_scan_key() const { return {.name = scan_name_, .position = scan_position_}; }
  uint64_t& get_object_counter(std::string_view name);

  bool is_complete_ = false;
  std::string scan_name_;
  Position scan_position_;
  UsageTable usage_;
  uint64_t object_count_ = 0;
  uint64_t bucket_count_ = 0;  // Object entries with an empty object key.
  uint64_t chunk_count_ = 0;
};

}  // namespace zonestore::lsm
