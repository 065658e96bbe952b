#pragma once

#include <memory>
#include <string>
#include <vector>

#include "index/index.pb.h"
#include "index/run.h"

// The stored forms of a table's directory and of IndexCheckpoint::state.
namespace zonestore::lsm {

std::string encode_directory(const Table& table);
// Adds the blocks that overlap the table's interval. They are not resident.
Result<void> decode_directory(std::string_view bytes, const std::shared_ptr<BlockUsage>& usage, Table& table);

// A table of which only the interval and the directory's location are known.
struct TableReference {
  size_t run_index = 0;  // 0 is the oldest run.
  Table table;
};

std::string encode_state(const RunList& runs, int64_t range_mark_ms, const pb::MarkHorizon& mark_horizon);
// The result has only the fields about marks.
Result<pb::IndexState> decode_mark_state(std::string_view state);
// Appends the tables of `state` that overlap `interval`, narrowed to it.
Result<void> decode_state(std::string_view state, const pb::KeyInterval& interval,
                          const std::shared_ptr<BlockUsage>& usage, std::vector<TableReference>& references);

}  // namespace zonestore::lsm
