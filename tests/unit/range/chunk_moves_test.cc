#include "range/chunk_moves.h"

#include <gtest/gtest.h>

#include "protocol/keys.h"
#include "support/manual_runtime.h"
#include "support/memory_block_store.h"

namespace zonestore {
namespace {

// A move would add a chunk under the stream's tombstone, and nothing would ever subtract it from the usage.
TEST(ChunkMovesTest, SkipsTheChunksOfAPendingDrop) {
  ManualRuntime runtime;
  MemoryBlockStore store(runtime);
  ObjectIndex index(runtime, store, {}, {.chunks_per_drop = 0});
  runtime.run_task(index.load_all_blocks()).value();
  std::vector<LiveChunk> chunks(2);
  for (uint32_t number = 0; LiveChunk & chunk : chunks) {
    chunk.key = make_index_key(1, "trip");
    chunk.id = {.version = ++number};
    chunk.location = {.segment_id = 7, .record_number = number, .length = 100};
    index.put_chunk(chunk.key, chunk.id, 0, chunk.location);
  }
  index.drop_stream(chunks[0].key, chunks[0].id);
  ASSERT_EQ(index.get_live_chunk_count(), 2);

  const std::vector<LogWrite> writes = plan_chunk_moves(index, {}, {}, {{chunks[0], 0}, {chunks[1], 1}}).value();
  ASSERT_EQ(writes.front().record.moves.size(), 1);
  EXPECT_EQ(writes.front().record.moves[0].chunk.id, chunks[1].id);
}

}  // namespace
}  // namespace zonestore
