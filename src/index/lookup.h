#pragma once

#include <optional>
#include <vector>

#include "index/layer.h"

namespace zonestore::lsm {

struct ChunkSearchResult {
  std::optional<RecordLocation> location;
  bool is_after_last_chunk = false;  // No layer has a chunk of the stream at or above the offset.
};

inline EntryKey make_entry_key(std::string_view name, StreamId id, EntryKind kind, uint64_t offset = 0) {
  return {.name = name, .position = {.id = id, .kind = kind, .offset = offset}};
}

// The queries of ObjectIndex over a list of layers. A result is valid only if `missing` has no block afterwards. A
// query continues after a missing block where that reveals others, so that they load in one round trip.
class Lookup {
 public:
  Lookup(const LayerList& layers, MissingBlocks& missing) : layers_(layers), missing_(missing) {}

  // Returns the newest value of an object, upload or mark entry, folded.
  std::optional<EntryValue> find_value(const EntryKey& key);
  ChunkSearchResult find_chunk(const EntryKey& key);
  bool is_stream_dropped(std::string_view name, StreamId id);
  Result<std::optional<pb::UploadInfo>> find_upload(std::string_view name, StreamId id);
  std::vector<ObjectChunk> list_chunks(std::string_view name, uint64_t version, uint64_t start_offset,
                                       uint64_t end_offset, size_t max_count);
  std::vector<StreamLink> list_links(std::string_view name, uint64_t version);
  void scan_objects(const pb::KeyInterval& interval,
                    absl::FunctionRef<bool(std::string_view, const pb::ObjectInfo&)> visit,
                    absl::FunctionRef<bool(std::string_view)> visit_skipped);
  Result<void> scan_uploads(const pb::KeyInterval& interval,
                            absl::FunctionRef<bool(std::string_view, const pb::UploadInfo&)> visit,
                            UploadSelector select, StreamId first_id);
  Result<bool> scan_events(EventPosition& position, std::string_view end_key, size_t entry_count, EventVisitor visit);

 private:
  bool has_stream_tombstone(const Layer& layer, std::string_view name, StreamId id);
  // Returns nothing if the upload was removed or its stream was dropped.
  Result<std::optional<pb::UploadInfo>> parse_live_upload(const EntryKey& key, const EntryValue& value);

  const LayerList& layers_;
  MissingBlocks& missing_;
};

// Returns a key, above the lowest sampled key, that divides the bytes of `layers` about evenly.
std::optional<std::string> find_median_key(const LayerList& layers);

}  // namespace zonestore::lsm
