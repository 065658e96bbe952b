#include "index/block_builder.h"

#include "base/log.h"
#include "index/encoding.h"

namespace zonestore::lsm {
namespace {

constexpr size_t kRestartInterval = 32;
// Bounds the time to validate a block, and keeps string indexes within 16 bits.
constexpr size_t kMaxEntryCount = 16'384;
// Shorter suffixes save too little to justify unpacking.
constexpr size_t kMinPackedSuffixSize = 8;
// An upper bound for the alphabet, the size prefixes and the trailer.
constexpr size_t kFixedBytes = kAlphabetSize + 24;

}  // namespace

BlockBuilder::BlockBuilder(size_t target_bytes) : target_bytes_(target_bytes) {
  ZS_CHECK(target_bytes > 0 && target_bytes <= UINT16_MAX, "target_bytes={}", target_bytes);
  append_element<uint32_t>(string_offsets_, 0);
  intern_string("");
}

size_t BlockBuilder::get_encoded_size() const {
  return entries_.size() + restart_points_.size() + string_offsets_.size() + strings_.size() +
         segment_prefixes_.size() + kFixedBytes;
}

bool BlockBuilder::is_full() const {
  return !empty() && (entry_count_ == kMaxEntryCount || get_encoded_size() >= target_bytes_);
}

void BlockBuilder::add_entry(const Entry& entry) {
  if (empty()) metadata_.first_name = entry.key.name;
  bool has_new_name = empty() || entry.key.name != metadata_.last_name;
  if (has_new_name) name_hashes_.push_back(hash_name(entry.key.name));
  if (entry_count_++ % kRestartInterval == 0) {
    append_element(restart_points_, RestartPoint{.entry_offset = static_cast<uint16_t>(entries_.size()),
                                                 .name_index = intern_string(entry.key.name)});
    state_ = {};
    metadata_.last_name = entry.key.name;
    has_new_name = false;
  }
  const Position next_chunk{.id = state_.id, .kind = EntryKind::kChunk, .offset = state_.next_offset};
  if (!has_new_name && entry.key.position == next_chunk) {
    encode_location(entry.value.location);
  } else {
    encode_entry(entry, has_new_name);
  }
  metadata_.last_position = entry.get_last_position();
  metadata_.summary.add_entry(entry);
}

std::shared_ptr<Block> BlockBuilder::finish_block() {
  if (!alphabet_.empty()) alphabet_.resize(kAlphabetSize);
  std::string bytes;
  bytes.reserve(get_encoded_size());
  for (const auto* part : {&alphabet_, &segment_prefixes_, &restart_points_, &string_offsets_, &strings_, &entries_}) {
    append_string(bytes, *part);
  }
  append_trailer(bytes);
  Result<BlockContent> content = BlockContent::parse_block(Buffer::copy_from(bytes));
  ZS_CHECK(content.has_value(), "{}", content.error().message);

  auto block = std::make_shared<Block>();
  block->metadata = std::move(metadata_);
  block->metadata.summary.byte_count = bytes.size();
  block->content = *std::move(content);
  block->filter = NameFilter(name_hashes_);
  return block;
}

uint16_t BlockBuilder::intern_string(std::string_view bytes) {
  if (const auto found = string_indexes_.find(bytes); found != string_indexes_.end()) return found->second;
  const auto index = static_cast<uint16_t>(string_indexes_.size());
  string_indexes_.emplace(std::string(bytes), index);
  strings_.append(bytes);
  append_element(string_offsets_, static_cast<uint32_t>(strings_.size()));
  return index;
}

uint64_t BlockBuilder::intern_segment(SegmentId segment_id) {
  const uint64_t prefix = segment_id >> kSegmentSuffixBits;
  const auto [element, is_new] = segment_prefix_indexes_.try_emplace(prefix, segment_prefix_indexes_.size());
  if (is_new) append_element(segment_prefixes_, prefix);
  return (element->second << kSegmentSuffixBits) | (segment_id & kSegmentSuffixMask);
}

// Returns false if the alphabet cannot hold every byte of `suffix`.
bool BlockBuilder::intern_symbols(std::string_view suffix) {
  for (const char symbol : suffix) {
    uint8_t& number = symbol_numbers_[static_cast<uint8_t>(symbol)];
    if (number != 0) continue;
    if (alphabet_.size() == kAlphabetSize) return false;
    alphabet_.push_back(symbol);
    number = static_cast<uint8_t>(alphabet_.size());
  }
  return true;
}

void BlockBuilder::encode_entry(const Entry& entry, bool has_new_name) {
  if (entry.has_mark()) {
    entries_.push_back(kMarkPrefixHeader);
    append_string(entries_, entry.value.mark);
  }
  const size_t header_offset = entries_.size();
  entries_.push_back(0);
  const bool is_mark = entry.value.type == ValueType::kMark;
  const bool is_event = entry.value.type == ValueType::kEvent;
  uint8_t header = is_mark ? kMarkEntryHeader : static_cast<uint8_t>(entry.value.type);
  if (is_event) header = kEventEntryHeader;
  if (has_new_name) header |= encode_name(entry.key.name);
  if (entry.value.type == ValueType::kDeletion) {
    append_varint(entries_, entry.value.flags);
    if (entry.value.flags != 0) encode_times(entry.value);
  } else if (entry.key.position.kind == EntryKind::kObject) {
    header |= encode_object(entry.value);
  } else if (is_mark || is_event) {
    append_varint(entries_, entry.key.position.offset);
    if (is_event) append_string(entries_, entry.value.data);
  } else {
    encode_stream_entry(entry);
  }
  entries_[header_offset] = static_cast<char>(header);
}

// Returns the flags for the entry's header.
uint8_t BlockBuilder::encode_name(std::string_view name) {
  const std::string_view suffix(std::ranges::mismatch(name, metadata_.last_name).in1, name.end());
  const bool is_packed = suffix.size() >= kMinPackedSuffixSize && intern_symbols(suffix);
  append_varint(entries_, name.size() - suffix.size());
  append_varint(entries_, (suffix.size() * 2) + (is_packed ? 1 : 0));
  metadata_.last_name = name;
  if (!is_packed) {
    entries_.append(suffix);
    return kNewNameFlag;
  }
  const uint8_t header_flags = kNewNameFlag | (alphabet_.size() <= kNarrowAlphabetSize ? kNarrowSymbolsFlag : 0);
  uint32_t bits = 0;
  size_t bit_count = 0;
  for (const char symbol : suffix) {
    bits |= (symbol_numbers_[static_cast<uint8_t>(symbol)] - 1U) << bit_count;
    bit_count += get_symbol_bits(header_flags);
    if (bit_count < 8) continue;
    entries_.push_back(static_cast<char>(bits));
    bits >>= 8;
    bit_count -= 8;
  }
  if (bit_count > 0) entries_.push_back(static_cast<char>(bits));
  return header_flags;
}

// Returns the flags for the entry's header.
uint8_t BlockBuilder::encode_object(const EntryValue& value) {
  uint8_t header_flags = 0;
  if (value.type != ValueType::kObjectFields) {
    const uint64_t index = intern_string(value.data);
    if (std::exchange(state_.attributes_index, index) != index) {
      header_flags |= kNewAttributesFlag;
      append_varint(entries_, index);
    }
  }
  if (value.type == ValueType::kObjectAttributes) return header_flags;

  const ObjectLayout layout{.flags = value.flags, .md5_size = value.md5.size(), .checksum_size = value.checksum.size()};
  if (std::exchange(state_.layout, layout) != layout) {
    header_flags |= kNewLayoutFlag;
    for (const uint64_t field : {layout.flags, layout.md5_size, layout.checksum_size}) append_varint(entries_, field);
  }
  append_varint(entries_, encode_delta(value.version, state_.id.version));
  append_varint(entries_, value.size);
  encode_times(value);
  if ((value.flags & kHasDateLag) != 0) append_varint(entries_, value.date_lag_s);
  if ((value.flags & kHasSmallAppends) != 0) append_varint(entries_, value.small_append_count);
  entries_.append(value.md5).append(value.checksum);
  state_.begin_object(value.version, value.size);
  return header_flags;
}

void BlockBuilder::encode_times(const EntryValue& value) {
  append_varint(entries_, encode_delta(static_cast<uint64_t>(value.time_ms), state_.time_ms));
  state_.time_ms = static_cast<uint64_t>(value.time_ms);
  if ((value.flags & kHasAppendStamp) != 0) append_varint(entries_, value.append_stamp);
}

void BlockBuilder::encode_stream_entry(const Entry& entry) {
  const Position& position = entry.key.position;
  append_varint(entries_, encode_delta(position.id.version, state_.id.version));
  append_varint(entries_, position.id.stream);
  append_varint(entries_, position.offset);
  state_.id = position.id;
  state_.next_offset = position.offset;
  if (position.kind == EntryKind::kChunk) {
    encode_location(entry.value.location);
  } else if (position.kind == EntryKind::kLink) {
    append_varint(entries_, entry.value.linked_stream);
    append_varint(entries_, entry.value.size);
  } else if (position.kind == EntryKind::kUpload) {
    append_varint(entries_, entry.value.flags);
    append_string(entries_, entry.value.data);
  }
}

void BlockBuilder::encode_location(RecordLocation location) {
  const uint64_t segment_code = intern_segment(location.segment_id);
  const uint64_t segment_delta = encode_delta(segment_code, state_.segment_code);
  const bool is_next_record = location.record_number == state_.record_number + 1;
  const bool has_new_length = location.length != state_.length;
  entries_.push_back(static_cast<char>(kLocationFlag | (has_new_length ? kNewLengthFlag : 0U) |
                                       (is_next_record ? kNextRecordFlag : 0U) |
                                       std::min<uint64_t>(segment_delta, kSegmentDeltaMask)));
  if (segment_delta >= kSegmentDeltaMask) append_varint(entries_, segment_delta);
  if (!is_next_record) {
    append_varint(entries_, segment_delta == 0 ? encode_delta(location.record_number, state_.record_number)
                                               : location.record_number);
  }
  if (has_new_length) append_varint(entries_, encode_delta(location.length, state_.length));
  state_.segment_code = segment_code;
  state_.record_number = location.record_number;
  state_.length = location.length;
  state_.next_offset += location.length;
}

}  // namespace zonestore::lsm
