#pragma once

#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "index/object_index.h"

namespace zonestore {

// The fields of an ObjectChunk.
using ChunkTuple = std::tuple<uint64_t, uint64_t, uint64_t, RecordLocation>;

// The reference implementation of the state of one index key.
struct KeyModel {
  struct Stream {
    std::map<uint64_t, RecordLocation> chunks;
    std::vector<StreamLink> links;
    std::optional<pb::UploadInfo> upload;
    uint64_t size = 0;
  };

  std::vector<ChunkTuple> list_chunks(uint64_t version, uint64_t start_offset, uint64_t end_offset,
                                      size_t max_count) const {
    std::vector<ChunkTuple> chunks;
    if (!streams.contains({version, 0})) return chunks;
    std::vector<StreamLink> links = streams.at({version, 0}).links;
    links.emplace_back();
    for (const StreamLink& link : links) {
      for (const auto& [offset, location] : streams.at({version, link.stream}).chunks) {
        const uint64_t object_offset = link.object_offset + offset;
        if (std::max(object_offset, start_offset) < std::min(object_offset + location.length, end_offset)) {
          chunks.emplace_back(object_offset, link.stream, offset, location);
        }
      }
    }
    std::ranges::sort(chunks);
    chunks.resize(std::min(chunks.size(), max_count));
    return chunks;
  }

  void drop_stream(StreamId id) {
    std::erase_if(streams, [&](const auto& element) {
      const bool is_covered = id.stream == 0 ? element.first.version == id.version : element.first == id;
      if (is_covered) dropped_ids.push_back(element.first);
      return is_covered;
    });
  }

  std::optional<pb::ObjectInfo> object;
  std::optional<int64_t> deleted_ms;
  std::map<StreamId, Stream> streams;
  std::vector<StreamId> dropped_ids;
};

using IndexModel = std::map<std::string, KeyModel>;

}  // namespace zonestore
