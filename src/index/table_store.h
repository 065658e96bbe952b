#pragma once

#include <memory>
#include <vector>

#include "index/run.h"

namespace zonestore::lsm {

// Moves tables between memory and the BlockStore, and counts the records that they occupy.
class TableStore {
 public:
  TableStore(Runtime& runtime, BlockStore& store) : runtime_(runtime), store_(store) {}

  // Reads the directories of the tables that overlap `interval`, in one BlockStore call.
  Task<Result<RunList>> open_runs(std::vector<IndexSource> sources, pb::KeyInterval interval);
  // Makes `blocks` resident. A block that another call is reading is awaited, and read only if that call fails.
  // A foreground call does not await a background call.
  Task<Result<void>> load_blocks(BlockList blocks, bool is_background);
  // Writes the blocks that are not yet stored, then a new directory.
  Task<Result<TablePointer>> write_table(Table table);
  // Returns a copy of `table` that has no record in the segment. The copy shares the memory of its resident blocks.
  Task<Result<TablePointer>> relocate_table(Table table, SegmentId segment_id);

  SegmentUsage get_usage(SegmentId segment_id) const { return usage_->table.get_usage(segment_id); }

 private:
  // A byte string above the record size limit spans several records.
  Task<Result<std::vector<StoredRecordsPointer>>> write_records(std::vector<Buffer> contents);
  Task<Result<std::vector<BufferChain>>> read_records(std::vector<StoredRecordsPointer> records, bool is_background);
  Task<Result<void>> read_unclaimed_blocks(BlockList blocks, bool is_background);

  Runtime& runtime_;
  BlockStore& store_;
  Semaphore foreground_turn_{1};  // Held while a block is parsed, and during the yield that may follow.
  size_t foreground_bytes_ = 0;   // Parsed since that yield.
  std::shared_ptr<BlockUsage> usage_ = std::make_shared<BlockUsage>();
};

}  // namespace zonestore::lsm
