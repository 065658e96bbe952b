#include "index/table_builder.h"

#include "base/log.h"
#include "index/block_builder.h"
#include "index/lookup.h"
#include "index/merging_cursor.h"
#include "protocol/key_mark.h"
#include "protocol/keys.h"

namespace zonestore::lsm {
namespace {

// The cost of merging an entry, relative to that of a chunk.
size_t get_merge_cost(const Entry& entry) {
  if (entry.value.type == ValueType::kUpload) return 32;  // It seeks a stream tombstone in every layer.
  return entry.value.type == ValueType::kChunk ? 1 : 2 + ((entry.key.name.size() + entry.value.data.size()) / 128);
}

MergingCursor& select_lower_name(MergingCursor& left, MergingCursor& right) {
  if (right.get_entry() == nullptr) return left;
  return left.get_entry() == nullptr || right.get_entry()->key.name < left.get_entry()->key.name ? right : left;
}

// An event is stored only once, so its tombstone has nothing else to hide.
bool removes_merged_event(const MergingCursor& cursor) {
  const EntryValue& value = cursor.get_entry()->value;
  return value.type == ValueType::kEvent && is_tombstone(value) && cursor.hides_older_entry();
}

class TableBuilder {
 public:
  TableBuilder(Runtime& runtime, MergeInput input, IndexOptions options)
      : runtime_(runtime),
        input_(std::move(input)),
        options_(options),
        table_{.interval = input_.interval},
        block_builders_(kSectionCount, BlockBuilder(options.block_bytes)) {}

  // The sections advance together, so that the size of all decides where the table ends.
  Task<> merge_sections() {
    MergingCursor content(input_.layers, kContentSection, missing_);
    MergingCursor uploads(input_.layers, kUploadSection, missing_);
    MergingCursor marks(input_.layers, kMarkSection, missing_);
    MergingCursor events(input_.layers, kEventSection, missing_);
    for (MergingCursor* cursor : {&content, &uploads, &marks, &events})
      cursor->seek_entry({.name = input_.interval.start()});
    size_t step_cost = 0;
    while (true) {
      MergingCursor& cursor = select_lower_name(content, select_lower_name(select_lower_name(uploads, marks), events));
      const Entry* entry = cursor.get_entry();
      if (entry == nullptr || !is_before_end(entry->key.name, table_.interval.end())) break;
      if (final_name_ && entry->key.name != *final_name_) {
        // Every manifest stores the boundary twice, so it is the shortest key that separates the two names.
        const std::string_view name = entry->key.name;
        table_.interval.set_end(std::string(name.begin(), std::ranges::mismatch(name, *final_name_).in1 + 1));
        break;
      }
      if (entry->has_mark() && (has_expired_mark(*entry) || is_obsolete(*entry))) {
        add_without_mark(*entry);
      } else if (!is_obsolete(*entry) && !removes_merged_event(cursor)) {
        add_entry(*entry);
      }
      step_cost += get_merge_cost(*entry);
      cursor.move_next();
      if (step_cost < options_.entries_per_step) continue;
      step_cost = 0;
      co_await runtime_.wait_for_step();
    }
    for (const Section section : {kContentSection, kUploadSection, kMarkSection, kEventSection}) {
      if (!block_builders_[section].empty()) finish_block(section);
    }
  }

  MergeOutput take_output() {
    ZS_CHECK(missing_.blocks.empty(), "a merge input is not resident");
    return {.table = std::move(table_), .latest_discarded_mark_ms = latest_discarded_mark_ms_};
  }

 private:
  bool is_deletion_expired(const Entry& entry) const {
    return entry.value.time_ms < now_ms_ - kDeletionRetentionMs ||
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

  bool has_expired_mark(const Entry& entry) const {
    const int64_t time_ms = decode_mark_time_ms(entry.value.mark);
    return entry.value.type == ValueType::kMark ? time_ms <= input_.mark_cutoff_ms
                                                : !is_within_mark_lifetime(time_ms, now_ms_);
  }

  // The generation of a deleted trip depends on the time of its mark.
  void add_without_mark(Entry entry) {
    const bool is_stored = entry.value.type != ValueType::kMark && !is_obsolete(entry);
    if (is_stored && entry.value.type == ValueType::kDeletion) {
      entry.value.mark = keep_only_mark_time(entry.value.mark);
    } else {
      const int64_t time_ms = decode_mark_time_ms(std::exchange(entry.value.mark, {}));
      latest_discarded_mark_ms_ = std::max(latest_discarded_mark_ms_, time_ms);
      if (entry.value.type == ValueType::kMark && is_within_mark_lifetime(time_ms, now_ms_))
        input_.discarded_marks->add_key(entry.key.name, time_ms);
    }
    if (is_stored) add_entry(entry);
  }

  void add_entry(const Entry& entry) {
    const Section section = get_section(entry.key.position.kind);
    block_builders_[section].add_entry(entry);
    if (block_builders_[section].is_full()) finish_block(section);
    // The largest unfinished block is the one by which a table may exceed its size.
    size_t unfinished_bytes = 0;
    size_t largest_bytes = 0;
    for (const BlockBuilder& builder : block_builders_) {
      const size_t byte_count = builder.empty() ? 0 : builder.get_encoded_size();
      unfinished_bytes += std::min(byte_count, largest_bytes);
      largest_bytes = std::max(byte_count, largest_bytes);
    }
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
  int64_t now_ms_ = runtime_.get_min_unix_time_ms();
  int64_t latest_discarded_mark_ms_ = 0;
  MissingBlocks missing_;
  Table table_;
  std::vector<BlockBuilder> block_builders_;  // By section.
  std::optional<std::string> final_name_;     // Set when the table is full. An index key never spans tables.
};

}  // namespace

Task<MergeOutput> build_table(Runtime& runtime, MergeInput input, IndexOptions options) {
  TableBuilder builder(runtime, std::move(input), options);
  co_await builder.merge_sections();
  co_return builder.take_output();
}

}  // namespace zonestore::lsm
