#include "gateway/chunk_cache.h"

#include <gtest/gtest.h>

namespace zonestore {
namespace {

constexpr size_t kChunkBytes = 10'000;
constexpr uint64_t kCapacityChunkCount = 4;

ChunkKey make_key(uint64_t index) { return {.content_tag = 100 + index, .segment_id = 7, .record_number = 3}; }
std::string make_payload(uint64_t index) {
  std::string payload(kChunkBytes, static_cast<char>(index));
  return payload;
}

class ChunkCacheTest : public testing::Test {
 protected:
  // Returns whether the cache had the chunk, and offers it otherwise.
  bool read_chunk(uint64_t index) {
    const Buffer cached = cache_.find_chunk(make_key(index));
    if (cached.empty()) {
      cache_.offer_chunk(make_key(index), Buffer::copy_from(make_payload(index)));
      return false;
    }
    EXPECT_EQ(cached.view(), make_payload(index));
    return true;
  }

  void admit_chunk(uint64_t index) {
    EXPECT_FALSE(read_chunk(index));
    EXPECT_FALSE(read_chunk(index));
  }

  ChunkCache cache_{(kCapacityChunkCount * kChunkBytes) + (kChunkBytes / 2)};
};

TEST_F(ChunkCacheTest, ServesThirdRead) {
  admit_chunk(0);
  EXPECT_TRUE(read_chunk(0));
}

TEST_F(ChunkCacheTest, MissesIfAnyKeyFieldDiffers) {
  admit_chunk(0);
  EXPECT_FALSE(cache_.find_chunk({.content_tag = 100, .segment_id = 7, .record_number = 3}).empty());
  EXPECT_TRUE(cache_.find_chunk({.content_tag = 101, .segment_id = 7, .record_number = 3}).empty());
  EXPECT_TRUE(cache_.find_chunk({.content_tag = 100, .segment_id = 8, .record_number = 3}).empty());
  EXPECT_TRUE(cache_.find_chunk({.content_tag = 100, .segment_id = 7, .record_number = 4}).empty());
}

TEST_F(ChunkCacheTest, RepeatedScanAboveCapacityEvictsNothing) {
  admit_chunk(0);
  for (uint64_t step = 0; step < 100; ++step) EXPECT_FALSE(read_chunk(1 + (step % (kCapacityChunkCount + 1))));
  EXPECT_TRUE(read_chunk(0));
}

TEST_F(ChunkCacheTest, EvictsUnreferencedChunksAtCapacity) {
  constexpr uint64_t kChunkCount = 20;
  for (uint64_t index = 0; index < kChunkCount; ++index) {
    admit_chunk(index);
    EXPECT_TRUE(read_chunk(0));
  }
  uint64_t cached_count = 0;
  for (uint64_t index = 0; index < kChunkCount; ++index) {
    if (!cache_.find_chunk(make_key(index)).empty()) ++cached_count;
  }
  EXPECT_EQ(cached_count, kCapacityChunkCount);
}

TEST_F(ChunkCacheTest, DoesNotRetainOfferedBuffer) {
  const Buffer block = Buffer::copy_from(make_payload(0));
  for (int count = 0; count < 3; ++count) cache_.offer_chunk(make_key(0), block);
  EXPECT_TRUE(read_chunk(0));
  EXPECT_FALSE(block.is_shared());
}

TEST_F(ChunkCacheTest, IgnoresChunkAboveCapacity) {
  const Buffer payload = Buffer::copy_from(std::string((kCapacityChunkCount + 1) * kChunkBytes, 'a'));
  for (int count = 0; count < 3; ++count) cache_.offer_chunk(make_key(0), payload);
  EXPECT_TRUE(cache_.find_chunk(make_key(0)).empty());
}

}  // namespace
}  // namespace zonestore
