#include "index/table_builder.h"

#include "base/log.h"
#include "index/block_builder.h"
#include "index/lookup.h"
#include "index/merging_cursor.h"
#include "protocol/keys.h"

namespace zonestore::lsm {
namespace {

// The cost of merging an entry, relative to that of a chunk.
size_t get_merge_cost(const Entry& entry) {
  if (entry.value.type == ValueType::kUpload) return 32;  // It seeks a stream tombstone in every layer.
  return entry.value.type == ValueType::kChunk ? 1 : 2 + ((entry.key.name.size() + entry.value.data.size()) / 128);
}

class TableBuilder {
 public:
  TableBuilder(Runtime& runtime, MergeInput input, IndexOptions options)
      : runtime_(runtime),
        input_(std::move(input)),
        options_(options),
        table_{.interval = input_.interval},
        block_builder_(options.block_bytes) {}

  // Only the content section decides where the table ends, so it is merged first.
  Task<> merge_section(Section section) {
    MergingCursor cursor(input_.layers, section, missing_);
    size_t step_cost = 0;
    for (cursor.seek_entry({.name = input_.interval.start()}); const Entry* entry = cursor.get_entry();
         cursor.move_next()) {
      if (!is_before_end(entry->key.name, table_.interval.end())) break;
      if (section == kContentSection && final_name_ && entry->key.name != *final_name_) {
        // Every manifest stores the boundary twice, so it is the shortest key that separates the two names.
        const std::string_view name = entry->key.name;
        table_.interval.set_end(std::string(name.begin(), std::ranges::mismatch(name, *final_name_).in1 + 1));
        break;
      }
      if (!is_obsolete(*entry)) block_builder_.add_entry(*entry);
      if (block_builder_.is_full()) finish_block(section);
      step_cost += get_merge_cost(*entry);
      if (step_cost < options_.entries_per_step) continue;
      step_cost = 0;
      co_await runtime_.wait_for_step();
    }
    if (!block_builder_.empty()) finish_block(section);
  }

  Table take_table() {
    ZS_CHECK(missing_.blocks.empty(), "a merge input is not resident");
    return std::move(table_);
  }

 private:
  bool is_obsolete(const Entry& entry) {
    const EntryValue& value = entry.value;
    if (value.type == ValueType::kChunk) return false;
    if (is_tombstone(value)) return input_.includes_oldest_layer;
    if (value.type == ValueType::kDeletion) return input_.includes_oldest_layer && value.time_ms < expiry_cutoff_ms_;
    return value.type == ValueType::kUpload &&
           Lookup(input_.layers, missing_).is_stream_dropped(entry.key.name, entry.key.position.id);
  }

  void finish_block(Section section) {
    const Block& block = *table_.sections[section].emplace_back(block_builder_.finish_block());
    block_builder_ = BlockBuilder(options_.block_bytes);
    table_.summary.add_summary(block.metadata.summary);
    if (table_.summary.byte_count >= options_.table_bytes) final_name_ = block.metadata.last_name;
  }

  Runtime& runtime_;
  MergeInput input_;
  IndexOptions options_;
  int64_t expiry_cutoff_ms_ = runtime_.get_min_unix_time_ms() - kDeletionRetentionMs;
  MissingBlocks missing_;
  Table table_;
  BlockBuilder block_builder_;
  std::optional<std::string> final_name_;  // Set when the table is full. An index key never spans tables.
};

}  // namespace

Task<Table> build_table(Runtime& runtime, MergeInput input, IndexOptions options) {
  TableBuilder builder(runtime, std::move(input), options);
  co_await builder.merge_section(kContentSection);
  co_await builder.merge_section(kUploadSection);
  co_return builder.take_table();
}

}  // namespace zonestore::lsm
