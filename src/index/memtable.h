#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>
#include <string>

#include "index/layer.h"
#include "protocol/keys.h"

namespace zonestore::lsm {

// The layer that holds the mutations since a checkpoint.
class Memtable final : public Layer {
 public:
  // Stores a copy of any value but a chunk. A partial object value is folded into the one that it replaces.
  void put_value(const EntryKey& key, EntryValue value);
  // `is_last` states that no layer has a chunk of the stream at a higher offset.
  void put_chunk(const EntryKey& key, RecordLocation location, bool is_last);
  // True if earlier put_chunk() calls prove that no layer has a chunk of the stream at or above `key`.
  bool is_after_last_chunk(const EntryKey& key);
  const EntryValue* find_object_value(std::string_view name);

  // Requires: this memtable has the object entry of `name`.
  void set_object_mark(std::string_view name, std::string_view mark);
  void put_mark(const EntryKey& key, std::string_view mark);
  // Returns false if this memtable has no such entry.
  bool erase_event(const EntryKey& key);

  bool empty() const { return std::ranges::all_of(sections_, &KeyMap::empty); }
  // Has only `latest_mark_ms`, and in `byte_count` an upper bound of the section's encoded size.
  const EntrySummary& get_mark_summary() const { return mark_summary_; }
  uint64_t get_key_count() const { return sections_[kContentSection].size(); }
  uint64_t get_memory_bytes() const { return memory_bytes_; }
  // Frees about `entry_count` entries, so that a large memtable can be destroyed in short steps.
  void discard_entries(size_t entry_count);

  std::unique_ptr<Cursor> create_cursor(Section section, MissingBlocks& missing) const override;
  bool may_contain(std::string_view name, uint64_t min_version) const override;
  bool has_marks() const override { return !sections_[kMarkSection].empty(); }
  void sample_keys(size_t sample_count, std::vector<KeySample>& samples) const override;

 private:
  class MemtableCursor;

  struct OwnedValue {
    EntryValue value;  // Refers to the strings below.
    std::string md5;
    std::string checksum;
    std::string data;
    std::string mark;
  };

  struct Slot {
    RecordLocation location;
    std::unique_ptr<OwnedValue> owned;  // Null for a chunk.
  };

  using SlotMap = absl::btree_map<Position, Slot>;

  struct KeyEntries {
    std::string name;
    OwnedValue* object = nullptr;  // Of the first slot, if that is the object's. It saves a descent of the tree.
    SlotMap slots;                 // Never empty.
    std::optional<Position> last_chunk;
  };

  using KeyMap = absl::btree_map<std::string_view, std::unique_ptr<KeyEntries>>;

  KeyEntries* find_content_entries(std::string_view name) const;
  KeyEntries& get_or_create_entries(const EntryKey& key);
  OwnedValue& get_or_create_value(const EntryKey& key, ValueType type);
  Slot& get_or_create_slot(KeyEntries& entries, const Position& position);

  std::array<KeyMap, kSectionCount> sections_;
  // The content section again, because each comparison in a tree search is a cache miss.
  boost::unordered_flat_map<std::string_view, KeyEntries*, KeyHash> content_by_name_;
  mutable KeyEntries* recent_entries_ = nullptr;  // In the content section. Consecutive calls usually name one key.
  uint64_t memory_bytes_ = 0;
  EntrySummary mark_summary_;
};

}  // namespace zonestore::lsm
