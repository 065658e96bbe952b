#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <vector>

#include "base/buffer.h"
#include "base/metrics.h"

namespace zonestore {

inline constexpr uint64_t kDefaultChunkCacheBytes = uint64_t{32} << 20;

// Names the content of a record. A record never changes, so no cache entry is ever stale.
struct ChunkKey {
  uint64_t content_tag = 0;
  uint64_t segment_id = 0;
  uint32_t record_number = 0;

  bool operator==(const ChunkKey&) const = default;
  friend size_t hash_value(const ChunkKey& key) { return key.content_tag ^ key.segment_id; }
};

// The verified payloads of the chunks that one gateway thread reads repeatedly (journal/read-path.md). A reader still
// gets each location from the range's owner.
class ChunkCache {
 public:
  explicit ChunkCache(uint64_t capacity_bytes);

  // Returns an empty buffer on a miss.
  Buffer find_chunk(const ChunkKey& key);
  // Stores a copy of `payload` only if `key` was also offered within the last `capacity_bytes` of offers. A scan
  // therefore copies and evicts nothing.
  void offer_chunk(const ChunkKey& key, const BufferChain& payload);

 private:
  struct Entry {
    Buffer payload;
    bool is_referenced = false;
  };

  struct Offer {
    size_t key_hash = 0;
    uint64_t offered_bytes = 0;  // The value of offered_bytes_ at the time.
  };

  void evict_chunk();

  const uint64_t capacity_bytes_;
  uint64_t size_bytes_ = 0;
  boost::unordered_flat_map<ChunkKey, Entry> entries_;
  std::deque<ChunkKey> eviction_queue_;
  uint64_t offered_bytes_ = 0;
  std::vector<Offer> recent_offers_;  // Direct-mapped by key hash.
  prometheus::Counter& hit_bytes_;
};

}  // namespace zonestore
