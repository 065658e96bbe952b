#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "index/object_index.h"
#include "protocol/range.pb.h"

namespace zonestore {

// Per range. A chunk takes about 100 bytes, and a trip of 2 GB has 32,768.
inline constexpr size_t kMaxRetainedChunkCount = 131'072;

// The chunks of dropped versions that running GETs have yet to read. Maintenance copies and repairs them like live
// ones. They exist only in this owner's memory, so no log record or checkpoint names them, and no write depends on
// them. After a change of the owner, readers fall back on ReadLeases. See journal/retained-chunks.md.
class RetainedChunks {
 public:
  explicit RetainedChunks(Runtime& runtime) : runtime_(runtime) {}

  // Registers the reader whose first read or renewal is `read`. Ignores any other read.
  void record_read(const pb::ReadOperation& read, const pb::RangeResponse& response);
  // Precedes the drop of `version`, so that no segment is unreferenced in between. Returns whether it has retained any.
  bool retain_version(ObjectIndex& index, std::string_view key, uint64_t version);
  // Releases the chunks that no reader needs, and with `ignores_stalled_readers` those that only stalled ones need.
  void release_unneeded_chunks(bool ignores_stalled_readers = false);
  // Has no effect unless a chunk is retained at `old_location`. Requires: the segment table lists `new_location`.
  void move_chunk(RecordLocation old_location, RecordLocation new_location);

  // Like ObjectIndex::list_chunks(), but empty unless the chunk at `start_offset` is retained.
  std::vector<ObjectChunk> list_chunks(uint64_t version, uint64_t start_offset, uint64_t end_offset,
                                       size_t max_count) const;
  bool contains(RecordLocation location) const { return chunks_by_location_.contains(make_location_key(location)); }
  SegmentUsage get_segment_usage(SegmentId segment_id) const;
  uint64_t get_payload_bytes() const { return payload_bytes_; }

 private:
  using LocationKey = std::pair<SegmentId, uint32_t>;

  struct Reader {
    uint64_t start_offset = 0;
    uint64_t end_offset = 0;
    TimePoint expiry_time;
    int stalled_renewal_count = 0;  // The latest renewals that have repeated `start_offset`.
  };

  struct Version {
    std::map<uint64_t, Reader> readers;  // By reader_id. 0 stands for all that have not yet renewed.
    std::deque<ObjectChunk> chunks;      // Contiguous, and empty until the drop.
  };

  static LocationKey make_location_key(RecordLocation location) {
    return {location.segment_id, location.record_number};
  }
  // Removes the expired readers, and returns an interval of offsets that covers the others. It may be empty.
  std::pair<uint64_t, uint64_t> compute_needed_interval(Version& version, bool ignores_stalled_readers) const;
  void add_location(ObjectChunk& chunk);
  void remove_location(RecordLocation location);

  Runtime& runtime_;
  std::map<uint64_t, Version> versions_;
  boost::unordered_flat_map<LocationKey, ObjectChunk*> chunks_by_location_;
  boost::unordered_flat_map<SegmentId, SegmentUsage> usages_;
  uint64_t payload_bytes_ = 0;
  TimePoint release_time_;  // Of the last release_unneeded_chunks().
};

}  // namespace zonestore
