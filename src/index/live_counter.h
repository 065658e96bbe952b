#pragma once

#include <deque>
#include <optional>
#include <string>

#include "index/layer.h"
#include "index/usage.h"

namespace zonestore::lsm {

// Counts live objects and chunks. The counters cover exactly the entries below a scan position: the initial scan
// advances that position, and the index reports each mutation below it. The exception is a pending drop, whose
// chunks are dead but still counted.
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
  // Removes the counted chunks that `tombstone` covers, and leaves those beyond `max_chunk_count` as a pending drop.
  // Call it before the tombstone is added to `layers`, of which the first `memtable_count` are mutable.
  void remove_stream(const LayerList& layers, size_t memtable_count, const EntryKey& tombstone, size_t max_chunk_count);
  bool has_pending_drops() const { return !pending_drops_.empty(); }
  // Requires: has_pending_drops().
  void advance_pending_drop(size_t max_chunk_count);
  bool is_drop_pending(std::string_view name, StreamId id) const;

  SegmentUsage get_usage(SegmentId segment_id) const { return usage_.get_usage(segment_id); }
  bool contains_chunk(RecordLocation location) const { return usage_.contains_record(location); }
  uint64_t get_object_count() const { return object_count_; }
  uint64_t get_chunk_count() const { return chunk_count_; }
  uint64_t get_entry_count() const { return object_count_ + bucket_count_ + chunk_count_; }

 private:
  // The remaining chunks of a dropped stream, or for stream 0 of a dropped version.
  struct DropInterval {
    StreamId id;
    Position start;
    std::optional<Position> end;  // The scan position at the time of the drop, if it was in the same key.

    bool contains_position(const Position& position) const;
  };

  struct PendingDrop {
    std::string name;
    DropInterval interval;
    LayerList layers;  // As they were before the drop, because a merge discards the entries under a tombstone.
  };

  // Advances `interval`, and returns whether it has no further chunk.
  bool remove_chunks(const LayerList& layers, std::string_view name, DropInterval& interval, size_t max_chunk_count);
  static std::shared_ptr<const Layer> copy_interval(const LayerList& layers, std::string_view name,
                                                    const DropInterval& interval);
  EntryKey get_scan_key() const { return {.name = scan_name_, .position = scan_position_}; }
  uint64_t& get_object_counter(std::string_view name);

  bool is_complete_ = false;
  std::string scan_name_;
  Position scan_position_;
  UsageTable usage_;
  std::deque<PendingDrop> pending_drops_;
  uint64_t object_count_ = 0;
  uint64_t bucket_count_ = 0;  // Object entries with an empty object key.
  uint64_t chunk_count_ = 0;
};

}  // namespace zonestore::lsm
