#include "index/run.h"

#include <span>

#include "protocol/keys.h"

namespace zonestore::lsm {
namespace {

// A smaller run has too few restart points to represent its keys.
constexpr uint64_t kMinSampledRunBytes = 2048;

// Returns the first table whose interval ends above `name`.
TableList::const_iterator find_first_table(const TableList& tables, std::string_view name) {
  return std::ranges::partition_point(
      tables, [&](const TablePointer& table) { return !is_before_end(name, table->interval.end()); });
}

class RunCursor final : public Cursor {
 public:
  RunCursor(const TableList& tables, Section section, MissingBlocks& missing)
      : tables_(tables), section_(section), missing_(missing) {}

  void seek_entry(const EntryKey& target) override {
    table_ = find_first_table(tables_, target.name);
    seek_from_table(target);
  }

  void move_next() override {
    bool has_entry = reader_.read_next();
    if (!has_entry && blocks_.size() > 1) {
      blocks_ = blocks_.subspan(1);
      if (!require_block()) return;
      has_entry = reader_.seek_first(blocks_.front()->content);
    }
    if (has_entry && is_in_interval()) return;
    ++table_;
    seek_from_table({});
  }

 private:
  void seek_from_table(const EntryKey& target) {
    for (; table_ != tables_.end(); ++table_) {
      const EntryKey start = std::max(target, EntryKey{.name = (*table_)->interval.start()});
      const BlockList& blocks = (*table_)->sections[section_];
      const auto is_before_start = [&](const auto& block) { return block->metadata.get_last_key() < start; };
      blocks_ = {std::ranges::partition_point(blocks, is_before_start), blocks.end()};
      if (blocks_.empty()) continue;
      if (!require_block()) return;
      if (reader_.seek_entry(blocks_.front()->content, start) && is_in_interval()) break;
    }
    set_entry(table_ == tables_.end() ? nullptr : &reader_.get_entry());
  }

  bool is_in_interval() const {
    return blocks_.size() > 1 || is_before_end(reader_.get_entry().key.name, (*table_)->interval.end());
  }

  // Ends the iteration if the current block is missing.
  bool require_block() {
    if (blocks_.front()->is_resident()) return true;
    for (const auto& block : blocks_.first(std::min(blocks_.size(), missing_.readahead_count + 1))) {
      missing_.blocks.push_back(block);
    }
    set_entry(nullptr);
    return false;
  }

  const TableList& tables_;
  Section section_;
  MissingBlocks& missing_;
  TableList::const_iterator table_;
  std::span<const std::shared_ptr<Block>> blocks_;  // From the current block to the end of the table.
  BlockReader reader_;
};

// Returns an index key near `byte_offset` of the block.
std::string_view estimate_name(const Block& block, uint64_t byte_offset) {
  if (!block.is_resident()) return block.metadata.first_name;
  return block.content.get_restart_name(block.content.get_restart_count() * byte_offset /
                                        block.metadata.summary.byte_count);
}

}  // namespace

Run::Run(TableList tables) : tables_(std::move(tables)) {
  std::erase_if(tables_, [](const TablePointer& table) { return table->summary.byte_count == 0; });
  for (const TablePointer& table : tables_) summary_.add_summary(table->summary);
}

std::shared_ptr<const Run> Run::replace_interval(const pb::KeyInterval& interval, TablePointer replacement) const {
  TableList tables;
  if (!interval.start().empty()) append_narrowed_tables(tables_, make_interval("", interval.start()), tables);
  if (replacement) tables.push_back(std::move(replacement));
  if (!interval.end().empty()) append_narrowed_tables(tables_, make_interval(interval.end(), ""), tables);
  return std::make_shared<Run>(std::move(tables));
}

std::unique_ptr<Cursor> Run::create_cursor(Section section, MissingBlocks& missing) const {
  return std::make_unique<RunCursor>(tables_, section, missing);
}

bool Run::may_contain(std::string_view name, uint64_t min_version) const {
  if (summary_.max_version < min_version) return false;
  const auto table = find_first_table(tables_, name);
  if (table == tables_.end() || name < (*table)->interval.start()) return false;
  const BlockList& blocks = (*table)->sections[kContentSection];
  const auto block =
      std::ranges::partition_point(blocks, [&](const auto& other) { return other->metadata.last_name < name; });
  return block != blocks.end() && (*block)->filter.may_contain(hash_name(name)) &&
         ((*block)->is_resident() || (*block)->metadata.first_name <= name);
}

void Run::sample_keys(size_t sample_count, std::vector<KeySample>& samples) const {
  if (summary_.byte_count < kMinSampledRunBytes) {
    sample_all_keys(samples);
    return;
  }
  const uint64_t stride_bytes = (summary_.byte_count / sample_count) + 1;
  uint64_t byte_offset = stride_bytes / 2;
  for (const TablePointer& table : tables_) {
    const BlockList& blocks = table->sections[kContentSection];
    if (blocks.empty()) continue;
    // Blocks are assumed to be equal in size, so that the cost does not depend on their number.
    const uint64_t mean_bytes = (table->summary.byte_count / blocks.size()) + 1;
    for (; byte_offset < table->summary.byte_count; byte_offset += stride_bytes) {
      const Block& block = *blocks[byte_offset / mean_bytes];
      const uint64_t block_bytes = block.metadata.summary.byte_count;
      const std::string_view name = estimate_name(block, byte_offset % mean_bytes * block_bytes / mean_bytes);
      if (!contains_key(table->interval, name)) continue;
      samples.push_back({.name = std::string(name), .byte_count = stride_bytes * block_bytes / mean_bytes});
    }
    byte_offset -= table->summary.byte_count;
  }
}

void Run::sample_all_keys(std::vector<KeySample>& samples) const {
  const uint64_t entry_bytes = (summary_.byte_count / (summary_.object_count + summary_.chunk_count + 1)) + 1;
  MissingBlocks missing;
  RunCursor cursor(tables_, kContentSection, missing);
  for (cursor.seek_entry({}); cursor.get_entry() != nullptr; cursor.move_next()) {
    const std::string_view name = cursor.get_entry()->key.name;
    if (samples.empty() || samples.back().name != name) samples.push_back({.name = std::string(name)});
    samples.back().byte_count += entry_bytes;
  }
}

}  // namespace zonestore::lsm
