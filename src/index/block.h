#pragma once

#include <memory>
#include <string>
#include <vector>

#include "index/block_reader.h"
#include "index/entry.h"
#include "index/name_filter.h"
#include "index/usage.h"
#include "runtime/sync.h"

namespace zonestore::lsm {

// What a directory records about a block's entries.
struct BlockMetadata {
  std::string first_name;
  std::string last_name;
  Position last_position;  // See Entry::get_last_position().
  EntrySummary summary;

  EntryKey get_last_key() const { return {.name = last_name, .position = last_position}; }
};

// A sorted sequence of entries; the unit of storage and of loading.
struct Block {
  bool is_resident() const { return !content.bytes.empty(); }
  // Makes the block resident if every entry decodes, in order and within `metadata`. Cursors rely on that.
  Result<void> set_content(Buffer bytes);

  BlockMetadata metadata;
  BlockContent content;
  NameFilter filter;
  StoredRecordsPointer records;  // Null until the block is stored.
  bool is_loading_in_foreground = false;
  bool is_loading_in_background = false;
  Condition load_ended;
};

using BlockList = std::vector<std::shared_ptr<Block>>;

}  // namespace zonestore::lsm
