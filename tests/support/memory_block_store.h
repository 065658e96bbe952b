#pragma once

#include <map>
#include <vector>

#include "index/object_index.h"

namespace zonestore {

// A BlockStore in memory, with random latency and optional errors.
struct MemoryBlockStore : BlockStore {
  static constexpr SegmentId kFirstSegmentId = 0xb10c'0000'0000'0000;

  explicit MemoryBlockStore(Runtime& store_runtime) : runtime(store_runtime) {}

  Task<Result<std::vector<RecordLocation>>> write_blocks(std::vector<Buffer> blocks) override {
    ZS_CO_TRY(co_await simulate_request());
    std::vector<RecordLocation> locations;
    for (const Buffer& block : blocks) {
      if (block.size() > kMaxRecordPayloadSize) co_return make_error(ErrorCode::kTooLarge, "size={}", block.size());
      locations.push_back({.segment_id = kFirstSegmentId + (next_record_index / records_per_segment),
                           .record_number = next_record_index % records_per_segment,
                           .length = static_cast<uint32_t>(block.size())});
      ++next_record_index;
      written_bytes += block.size();
      records[locations.back()] = block;
    }
    co_return locations;
  }

  Task<Result<std::vector<BufferChain>>> read_blocks(std::vector<RecordLocation> locations,
                                                     bool /*is_background*/) override {
    ++read_call_count;
    ZS_CO_TRY(co_await simulate_request());
    std::vector<BufferChain> blocks;
    for (const RecordLocation& location : locations) {
      if (!records.contains(location))
        co_return make_error(ErrorCode::kNotFound, "segment_id={:x}", location.segment_id);
      blocks.emplace_back(records.at(location));
    }
    co_return blocks;
  }

  Task<Result<void>> simulate_request() {
    co_await runtime.sleep_for(1ms * (runtime.generate_random() % 3));
    if (runtime.generate_random() % 100 < error_percent) co_return make_error(ErrorCode::kIoError, "injected error");
    co_return {};
  }

  // Later writes go to a new segment.
  void seal_segment() { next_record_index += records_per_segment - (next_record_index % records_per_segment); }

  Runtime& runtime;
  std::map<RecordLocation, Buffer> records;
  uint32_t records_per_segment = 16;
  uint32_t error_percent = 0;
  uint32_t next_record_index = 0;
  uint64_t written_bytes = 0;
  uint64_t read_call_count = 0;
};

}  // namespace zonestore
