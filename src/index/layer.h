#pragma once

#include <memory>
#include <string>
#include <vector>

#include "index/block.h"
#include "index/entry.h"

namespace zonestore::lsm {

// The blocks that a lookup needed and that are not resident.
struct MissingBlocks {
  BlockList blocks;
  size_t readahead_count = 0;  // A cursor also adds this many successors of a missing block.
};

// Iterates over one section of a layer. It must not outlive the layer or be used after a mutation of it.
class Cursor {
 public:
  virtual ~Cursor() = default;

  // Moves to the first entry that is not before `target` (Entry::is_before), which must not refer to this cursor's
  // entry.
  virtual void seek_entry(const EntryKey& target) = 0;
  // Like seek_entry(), but the cursor may end after the last entry with the name of `target`.
  virtual void seek_within_name(const EntryKey& target) { seek_entry(target); }
  // Requires: get_entry() is not null.
  virtual void move_next() = 0;
  // Null at the end, and at a missing block. A movement invalidates the key's name, but not the value's strings.
  const Entry* get_entry() const { return entry_; }

 protected:
  void set_entry(const Entry* entry) { entry_ = entry; }

 private:
  const Entry* entry_ = nullptr;
};

// An index key that represents `byte_count` bytes of encoded entries.
struct KeySample {
  std::string name;
  uint64_t byte_count = 0;
};

// A memtable or a run.
class Layer {
 public:
  virtual ~Layer() = default;

  virtual std::unique_ptr<Cursor> create_cursor(Section section, MissingBlocks& missing) const = 0;
  // False only if no content entry of `name` has a position with `min_version` or higher. Cheaper than a seek.
  virtual bool may_contain(std::string_view name, uint64_t min_version) const = 0;
  // Whether the mark section has an entry.
  virtual bool has_marks() const = 0;
  // Appends roughly `sample_count` evenly spaced keys.
  virtual void sample_keys(size_t sample_count, std::vector<KeySample>& samples) const = 0;
};

// Newest first.
using LayerList = std::vector<std::shared_ptr<const Layer>>;

}  // namespace zonestore::lsm
