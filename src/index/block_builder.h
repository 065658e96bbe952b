#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <string>

#include "index/block.h"
#include "index/block_format.h"

namespace zonestore::lsm {

// Encodes one block.
class BlockBuilder {
 public:
  explicit BlockBuilder(size_t target_bytes);

  // Requires: !is_full(), and keys ascend strictly.
  void add_entry(const Entry& entry);
  bool empty() const { return entry_count_ == 0; }
  bool is_full() const;
  size_t get_encoded_size() const;
  // Returns a resident block that is not yet stored. Requires: !empty().
  std::shared_ptr<Block> finish_block();

 private:
  uint16_t intern_string(std::string_view bytes);
  uint64_t intern_segment(SegmentId segment_id);
  bool intern_symbols(std::string_view suffix);

  void encode_entry(const Entry& entry, bool has_new_name);
  uint8_t encode_name(std::string_view name);
  uint8_t encode_object(const EntryValue& value);
  void encode_times(const EntryValue& value);
  void encode_stream_entry(const Entry& entry);
  void encode_location(RecordLocation location);

  size_t target_bytes_;
  size_t entry_count_ = 0;
  BlockMetadata metadata_;
  DeltaState state_;
  std::vector<uint64_t> name_hashes_;

  std::string entries_;
  std::string restart_points_;
  std::string string_offsets_;
  std::string strings_;
  std::string segment_prefixes_;
  std::string alphabet_;

  absl::btree_map<std::string, uint16_t, std::less<>> string_indexes_;
  absl::btree_map<uint64_t, uint64_t> segment_prefix_indexes_;
  std::array<uint8_t, 256> symbol_numbers_{};  // One more than the index in `alphabet_`; 0 if absent.
};

}  // namespace zonestore::lsm
