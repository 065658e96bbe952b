#pragma once

#include <string>
#include <string_view>

#include "index/block_format.h"
#include "index/encoding.h"
#include "index/entry.h"

namespace zonestore::lsm {

// The bytes of a block, divided into its parts.
struct BlockContent {
  // Verifies the checksum, the dictionaries and the restart points, but decodes no entry.
  static Result<BlockContent> parse_block(Buffer bytes);

  size_t get_restart_count() const { return restart_points.size() / sizeof(RestartPoint); }
  RestartPoint get_restart_point(size_t index) const { return load_element<RestartPoint>(restart_points, index); }
  std::string_view get_restart_name(size_t index) const { return get_string(get_restart_point(index).name_index); }
  size_t get_string_count() const { return (string_offsets.size() / sizeof(uint32_t)) - 1; }
  std::string_view get_string(size_t index) const {
    return {strings.begin() + load_element<uint32_t>(string_offsets, index),
            strings.begin() + load_element<uint32_t>(string_offsets, index + 1)};
  }

  Buffer bytes;
  std::string_view alphabet;
  std::string_view segment_prefixes;
  std::string_view restart_points;
  std::string_view string_offsets;
  std::string_view strings;
  std::string_view entries;
};

// Decodes the entries of a block. Each movement returns false at the end of the block or at a malformed entry.
class BlockReader {
 public:
  BlockReader() = default;
  BlockReader(const BlockReader&) = delete;
  BlockReader& operator=(const BlockReader&) = delete;
  ~BlockReader() = default;

  bool seek_first(const BlockContent& content);
  // Moves to the first entry that is not before `target`.
  bool seek_entry(const BlockContent& content, const EntryKey& target);
  bool read_next();

  const Entry& get_entry() const { return entry_; }
  bool has_failed() const { return input_.has_failed(); }

 private:
  bool seek_restart_point(size_t index);
  bool decode_entry();
  void decode_name(uint8_t header);
  void decode_object(uint8_t header);
  void decode_times();
  void decode_stream_entry();
  void decode_location(uint8_t header);

  const BlockContent* content_ = nullptr;
  size_t restart_index_ = 0;
  ByteReader input_;  // Ends at the next restart point.
  DeltaState state_;
  Entry entry_;
  std::string name_buffer_;
  bool has_new_name_ = false;
};

}  // namespace zonestore::lsm
