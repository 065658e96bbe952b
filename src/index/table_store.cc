#include "index/table_store.h"

#include <absl/cleanup/cleanup.h>

#include <span>

#include "base/log.h"
#include "index/metadata_format.h"
#include "protocol/keys.h"

namespace zonestore::lsm {
namespace {

constexpr size_t kBlocksPerWrite = 8;
// Parsing this many bytes of directories or blocks ends a step.
constexpr size_t kParsedBytesPerStep = 16'384;
// For the blocks that requests wait for. Hundreds of them may arrive together after a failover.
constexpr size_t kForegroundBytesPerIteration = 250'000;

bool is_step_complete(size_t& step_bytes, size_t parsed_bytes, size_t max_bytes = kParsedBytesPerStep) {
  step_bytes += parsed_bytes;
  if (step_bytes < max_bytes) return false;
  step_bytes = 0;
  return true;
}

// A background read has a low priority and a long hedge delay, so a request must not wait for it.
bool should_await_load(const Block& block, bool is_background) {
  return block.is_loading_in_foreground || (is_background && block.is_loading_in_background);
}

}  // namespace

Task<Result<RunList>> TableStore::open_runs(std::vector<IndexSource> sources, pb::KeyInterval interval) {
  std::vector<TableReference> references;
  for (const IndexSource& source : sources) {
    if (!has_overlap(source.interval, interval)) continue;
    ZS_CO_TRY(decode_state(source.state, intersect_intervals(source.interval, interval), usage_, references));
  }
  std::vector<StoredRecordsPointer> records;
  records.reserve(references.size());
  for (const TableReference& reference : references) records.push_back(reference.table.directory);
  ZS_CO_ASSIGN(const auto directories, co_await read_records(std::move(records), /*is_background=*/false));

  // Sources are disjoint, so their runs with equal indexes concatenate to one run.
  std::vector<TableList> tables_by_run;
  size_t step_bytes = 0;
  for (size_t index = 0; index < references.size(); ++index) {
    auto& [run_index, table] = references[index];
    ZS_CO_TRY(decode_directory(directories[index].flatten().view(), usage_, table));
    tables_by_run.resize(std::max(tables_by_run.size(), run_index + 1));
    tables_by_run[run_index].push_back(std::make_shared<Table>(std::move(table)));
    if (is_step_complete(step_bytes, directories[index].size())) co_await runtime_.yield();
  }
  RunList runs;
  for (TableList& tables : tables_by_run) runs.push_back(std::make_shared<Run>(std::move(tables)));
  std::erase_if(runs, [](const auto& run) { return run->get_tables().empty(); });
  co_return runs;
}

Task<Result<void>> TableStore::load_blocks(BlockList blocks, bool is_background) {
  while (!blocks.empty()) {
    ZS_CO_TRY(co_await read_unclaimed_blocks(blocks, is_background));
    std::erase_if(blocks, [](const auto& block) { return block->is_resident(); });
    if (!blocks.empty() && should_await_load(*blocks.front(), is_background))
      co_await blocks.front()->load_ended.wait();
  }
  co_return {};
}

Task<Result<void>> TableStore::read_unclaimed_blocks(BlockList blocks, bool is_background) {
  const auto is_loading = is_background ? &Block::is_loading_in_background : &Block::is_loading_in_foreground;
  BlockList claimed;
  std::vector<StoredRecordsPointer> records;
  for (const auto& block : blocks) {
    if (block->is_resident() || should_await_load(*block, is_background)) continue;
    (*block).*is_loading = true;
    claimed.push_back(block);
    records.push_back(block->records);
  }
  const absl::Cleanup release_claims = [&] {
    for (const auto& block : claimed) {
      (*block).*is_loading = false;
      block->load_ended.notify_all();
    }
  };
  ZS_CO_ASSIGN(const auto contents, co_await read_records(std::move(records), is_background));
  size_t step_bytes = 0;
  for (size_t index = 0; index < claimed.size(); ++index) {
    if (is_background && is_step_complete(step_bytes, contents[index].size())) co_await runtime_.wait_for_step();
    Semaphore::Permit turn;
    if (!is_background) turn = co_await foreground_turn_.acquire();
    if (claimed[index]->is_resident()) continue;
    // A slice would keep the whole receive buffer in memory.
    Buffer bytes = Buffer::allocate(contents[index].size());
    contents[index].copy_to(bytes.mutable_data());
    if (const Result<void> result = claimed[index]->set_content(std::move(bytes)); !result) {
      const RecordLocation location = claimed[index]->records->get_locations().front();
      co_return make_error(result.error().code, "{} (segment_id={:x} record_number={})", result.error().message,
                           location.segment_id, location.record_number);
    }
    if (!is_background && is_step_complete(foreground_bytes_, contents[index].size(), kForegroundBytesPerIteration))
      co_await runtime_.yield();
  }
  co_return {};
}

Task<Result<TablePointer>> TableStore::write_table(Table table) {
  BlockList unstored;
  for (const BlockList& blocks : table.sections) {
    std::ranges::copy_if(blocks, std::back_inserter(unstored), [](const auto& block) { return !block->records; });
  }
  for (size_t start = 0; start < unstored.size(); start += kBlocksPerWrite) {
    const auto batch = std::span(unstored).subspan(start, std::min(kBlocksPerWrite, unstored.size() - start));
    std::vector<Buffer> contents;
    for (const auto& block : batch) contents.push_back(block->content.bytes);
    ZS_CO_ASSIGN(const auto records, co_await write_records(std::move(contents)));
    for (size_t index = 0; index < batch.size(); ++index) batch[index]->records = records[index];
  }
  if (table.summary.byte_count > 0) {
    ZS_CO_ASSIGN(const auto records, co_await write_records({Buffer::copy_from(encode_directory(table))}));
    table.directory = records.front();
    table.trim_blocks();
  }
  co_return std::make_shared<Table>(std::move(table));
}

Task<Result<TablePointer>> TableStore::relocate_table(Table table, SegmentId segment_id) {
  for (BlockList& blocks : table.sections) {
    for (auto& block : blocks) {
      if (!block->records->uses_segment(segment_id)) continue;
      auto copy = std::make_shared<Block>();
      copy->metadata = block->metadata;
      copy->content = block->content;
      block = std::move(copy);
    }
  }
  return write_table(std::move(table));
}

Task<Result<std::vector<StoredRecordsPointer>>> TableStore::write_records(std::vector<Buffer> contents) {
  std::vector<Buffer> payloads;
  std::vector<ptrdiff_t> boundaries{0};
  for (const Buffer& content : contents) {
    for (size_t offset = 0; offset < content.size(); offset += kMaxRecordPayloadSize) {
      payloads.push_back(content.slice(offset, std::min(kMaxRecordPayloadSize, content.size() - offset)));
    }
    boundaries.push_back(std::ssize(payloads));
  }
  ZS_CO_ASSIGN(const auto locations, co_await store_.write_blocks(std::move(payloads)));
  ZS_CHECK(std::ssize(locations) == boundaries.back(), "location_count={}", locations.size());
  std::vector<StoredRecordsPointer> records(contents.size());
  for (size_t index = 0; index < contents.size(); ++index) {
    records[index] = std::make_shared<StoredRecords>(
        usage_, std::vector(locations.begin() + boundaries[index], locations.begin() + boundaries[index + 1]));
  }
  co_return records;
}

Task<Result<std::vector<BufferChain>>> TableStore::read_records(std::vector<StoredRecordsPointer> records,
                                                                bool is_background) {
  std::vector<BufferChain> contents(records.size());
  if (records.empty()) co_return contents;
  std::vector<RecordLocation> locations;
  std::vector<size_t> content_indexes;
  for (size_t index = 0; index < records.size(); ++index) {
    std::ranges::copy(records[index]->get_locations(), std::back_inserter(locations));
    content_indexes.resize(locations.size(), index);
  }
  ZS_CO_ASSIGN(auto payloads, co_await store_.read_blocks(std::move(locations), is_background));
  ZS_CHECK(payloads.size() == content_indexes.size(), "payload_count={}", payloads.size());
  for (size_t index = 0; index < payloads.size(); ++index) {
    contents[content_indexes[index]].append(std::move(payloads[index]));
  }
  co_return contents;
}

}  // namespace zonestore::lsm
