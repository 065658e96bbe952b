#pragma once

#include <memory>
#include <string>
#include <vector>

#include "index/layer.h"

namespace zonestore::lsm {

// Iterates over the union of layers. For each key it yields the newest entry, with partial objects folded. It yields
// deletions and stream tombstones, but not the content entries that a stream tombstone covers.
//
// Its entries are unreliable once `missing` has a block.
class MergingCursor final : public Cursor {
 public:
  MergingCursor(const LayerList& layers, Section section, MissingBlocks& missing);
  // Omits layers, so only the content entries of this object version are reliable.
  MergingCursor(const LayerList& layers, std::string_view name, uint64_t version, MissingBlocks& missing);

  void seek_entry(const EntryKey& target) override;
  void move_next() override;
  // Moves to the first entry of the next index key.
  void skip_name();
  // Whether an older layer has an entry with the current key too.
  bool hides_older_entry() const { return tied_count_ > 1; }

 private:
  struct Input {
    Cursor* cursor;
    size_t age;  // The index in `cursors_`.

    const Entry& get_entry() const { return *cursor->get_entry(); }
  };

  // Like seek_entry(), but only forward, and without a search for stream tombstones.
  void advance_inputs(const EntryKey& target);
  void skip_stream(StreamId id);
  void sort_inputs();
  void select_entry();

  Section section_;
  std::vector<std::unique_ptr<Cursor>> cursors_;
  std::vector<Input> inputs_;  // The cursors that have an entry, by key and then by age.
  size_t tied_count_ = 0;      // The number of inputs at the current key.
  Entry folded_;
  std::string name_buffer_;
};

}  // namespace zonestore::lsm
