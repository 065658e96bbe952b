#pragma once

#include <array>
#include <memory>
#include <set>
#include <vector>

#include "index/block.h"

namespace zonestore::lsm {

// The part of a run that covers one key interval. Only the first and the last block of a section may have entries
// outside `interval`; they are ignored.
struct Table {
  // Removes the blocks outside `interval` and computes `summary` and `segment_ids`. Requires: the table is stored.
  void trim_blocks();

  pb::KeyInterval interval;
  std::array<BlockList, kSectionCount> sections;
  StoredRecordsPointer directory;
  EntrySummary summary;
  std::array<uint64_t, kSectionCount> section_byte_counts{};
  std::set<SegmentId> segment_ids;  // Of the blocks and the directory.
};

using TablePointer = std::shared_ptr<const Table>;
using TableList = std::vector<TablePointer>;

// Appends the non-empty parts of `tables` that lie in `interval` to `output`.
void append_narrowed_tables(const TableList& tables, const pb::KeyInterval& interval, TableList& output);

}  // namespace zonestore::lsm
