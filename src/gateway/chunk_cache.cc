#include "gateway/chunk_cache.h"

namespace zonestore {
namespace {

constexpr size_t kRecentOfferCount = 16384;
constexpr uint64_t kEntryOverheadBytes = 256;

}  // namespace

ChunkCache::ChunkCache(uint64_t capacity_bytes)
    : capacity_bytes_(capacity_bytes),
      recent_offers_(kRecentOfferCount),
      hit_bytes_(
          get_counter("zonestore_chunk_cache_hit_bytes_total", "Object bytes that needed no read of a target.")) {}

Buffer ChunkCache::find_chunk(const ChunkKey& key) {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return {};
  entry->second.is_referenced = true;
  hit_bytes_.Increment(static_cast<double>(entry->second.payload.size()));
  return entry->second.payload;
}

void ChunkCache::offer_chunk(const ChunkKey& key, const BufferChain& payload) {
  const uint64_t entry_bytes = payload.size() + kEntryOverheadBytes;
  offered_bytes_ += entry_bytes;
  const Offer offer{.key_hash = hash_value(key), .offered_bytes = offered_bytes_};
  const Offer previous = std::exchange(recent_offers_[offer.key_hash % kRecentOfferCount], offer);
  const bool is_repeated =
      previous.key_hash == offer.key_hash && offer.offered_bytes - previous.offered_bytes <= capacity_bytes_;
  if (!is_repeated || entries_.contains(key)) return;

  while (size_bytes_ + entry_bytes > capacity_bytes_) evict_chunk();
  // A slice of `payload` would pin a whole receive block.
  Buffer copy = Buffer::allocate(payload.size());
  payload.copy_to(copy.mutable_data());
  entries_.emplace(key, Entry{.payload = std::move(copy)});
  eviction_queue_.push_back(key);
  size_bytes_ += entry_bytes;
}

// The CLOCK algorithm.
void ChunkCache::evict_chunk() {
  while (true) {
    const auto entry = entries_.find(eviction_queue_.front());
    eviction_queue_.pop_front();
    if (!std::exchange(entry->second.is_referenced, false)) {
      size_bytes_ -= entry->second.payload.size() + kEntryOverheadBytes;
      entries_.erase(entry);
      return;
    }
    eviction_queue_.push_back(entry->first);
  }
}

}  // namespace zonestore
