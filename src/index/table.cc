#include "index/table.h"

#include "protocol/keys.h"

namespace zonestore::lsm {

void Table::trim_blocks() {
  const auto add_segments = [&](const StoredRecords& records) {
    for (const RecordLocation& location : records.get_locations()) segment_ids.insert(location.segment_id);
  };
  summary = {};
  segment_ids.clear();
  add_segments(*directory);
  for (BlockList& blocks : sections) {
    std::erase_if(blocks, [&](const auto& block) {
      return block->metadata.last_name < interval.start() || !is_before_end(block->metadata.first_name, interval.end());
    });
    for (const auto& block : blocks) {
      summary.add_summary(block->metadata.summary);
      add_segments(*block->records);
    }
  }
  section_byte_counts = {};
  for (size_t section = 0; section < kSectionCount; ++section) {
    for (const auto& block : sections[section]) section_byte_counts[section] += block->metadata.summary.byte_count;
  }
}

void append_narrowed_tables(const TableList& tables, const pb::KeyInterval& interval, TableList& output) {
  for (TablePointer table : tables) {
    if (!has_overlap(table->interval, interval)) continue;
    if (!contains_interval(interval, table->interval)) {
      auto narrowed = std::make_shared<Table>(*table);
      narrowed->interval = intersect_intervals(table->interval, interval);
      narrowed->trim_blocks();
      table = std::move(narrowed);
    }
    if (table->summary.byte_count > 0) output.push_back(std::move(table));
  }
}

}  // namespace zonestore::lsm
