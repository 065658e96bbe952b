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
        block_builders_{BlockBuilder(options.block_bytes), BlockBuilder(options.block_bytes)} {}

  // The sections advance together, so that the size of both decides where the table ends.
  Task<> merge_sections() {
    MergingCursor content(input_.layers, kContentSection, missing_);
    MergingCursor uploads(input_.layers, kUploadSection, missing_);
    content.seek_entry({.name = input_.interval.start()});
    uploads.seek_entry({.name = input_.interval.start()});
    size_t step_cost = 0;
    while (true) {
      const bool is_upload =
          uploads.get_entry() != nullptr &&
          (content.get_entry() == nullptr || uploads.get_entry()->key.name < content.get_entry()->key.name);
      MergingCursor& cursor = is_upload ? uploads : content;
      const Entry* entry = cursor.get_entry();
      if (entry == nullptr || !is_before_end(entry->key.name, table_.interval.end())) break;
      if (final_name_ && entry->key.name != *final_name_) {
        // Every manifest stores the boundary twice, so it is the shortest key that separates the two names.
        const std::string_view name = entry->key.name;
        table_.interval.set_end(std::string(name.begin(), std::ranges::mismatch(name, *final_name_).in1 + 1));
        break;
      }
      if (!is_obsolete(*entry)) add_entry(is_upload ? kUploadSection : kContentSection, *entry);
      step_cost += get_merge_cost(*entry);
      cursor.move_next();
      if (step_cost < options_.entries_per_step) continue;
      step_cost = 0;
      co_await runtime_.wait_for_step();
    }
    for (const Section section : {kContentSection, kUploadSection}) {
      if (!block_builders_[section].empty()) finish_block(section);
    }
  }

  Table take_table() {
    ZS_CHECK(missing_.blocks.empty(), "a merge input is not resident");
    return std::move(table_);
  }

 private:
  bool is_deletion_expired(const Entry& entry) const {
    return entry.value.time_ms < expiry_cutoff_ms_ ||
           (input_.deleted_bucket_ids != nullptr && entry.key.name.size() >= kBucketIdSize &&
            input_.deleted_bucket_ids->contains(get_bucket_id(entry.key.name)));
  }

  bool is_obsolete(const Entry& entry) {
    const EntryValue& value = entry.value;
    if (value.type == ValueType::kChunk) return false;
    if (is_tombstone(value)) return input_.includes_oldest_layer;
    if (value.type == ValueType::kDeletion) return input_.includes_oldest_layer && is_deletion_expired(entry);
    return value.type == ValueType::kUpload &&
           Lookup(input_.layers, missing_).is_stream_dropped(entry.key.name, entry.key.position.id);
  }

  void add_entry(Section section, const Entry& entry) {
    block_builders_[section].add_entry(entry);
    if (block_builders_[section].is_full()) finish_block(section);
    // The larger unfinished block is the one by which a table may exceed its size.
    const auto& [content, uploads] = block_builders_;
    const size_t unfinished_bytes =
        uploads.empty() || content.empty() ? 0 : std::min(content.get_encoded_size(), uploads.get_encoded_size());
    if (!final_name_ && table_.summary.byte_count + unfinished_bytes >= options_.table_bytes)
      final_name_ = entry.key.name;
  }

  void finish_block(Section section) {
    const Block& block = *table_.sections[section].emplace_back(block_builders_[section].finish_block());
    block_builders_[section] = BlockBuilder(options_.block_bytes);
    table_.summary.add_summary(block.metadata.summary);
  }

  Runtime& runtime_;
  MergeInput input_;
  IndexOptions options_;
  int64_t expiry_cutoff_ms_ = runtime_.get_min_unix_time_ms() - kDeletionRetentionMs;
  MissingBlocks missing_;
  Table table_;
  std::array<BlockBuilder, kSectionCount> block_builders_;
  std::optional<std::string> final_name_;  // Set when the table is full. An index key never spans tables.
};

}  // namespace

Task<Table> build_table(Runtime& runtime, MergeInput input, IndexOptions options) {
  TableBuilder builder(runtime, std::move(input), options);
  co_await builder.merge_sections();
  co_return builder.take_table();
}

}  // namespace zonestore::lsm
