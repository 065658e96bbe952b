#include "index/block_reader.h"

namespace zonestore::lsm {
namespace {

bool has_valid_strings(const BlockContent& content) {
  const size_t offset_count = content.string_offsets.size() / sizeof(uint32_t);
  uint32_t previous = 0;
  for (size_t index = 0; index < offset_count; ++index) {
    const auto offset = load_element<uint32_t>(content.string_offsets, index);
    if (offset < std::exchange(previous, offset)) return false;
  }
  return offset_count >= 2 && previous == content.strings.size();
}

bool has_valid_restart_points(const BlockContent& content) {
  size_t min_offset = 0;
  for (size_t index = 0; index < content.get_restart_count(); ++index) {
    const RestartPoint point = content.get_restart_point(index);
    if (point.entry_offset < min_offset || point.name_index >= content.get_string_count()) return false;
    min_offset = point.entry_offset + size_t{1};
  }
  return min_offset > 0 && min_offset <= content.entries.size();
}

constexpr size_t kSymbolsPerGroup = 8;

// Writes whole groups of symbols. A group occupies `SymbolBits` bytes.
template <size_t SymbolBits>
void unpack_symbols(std::string_view packed, std::string_view alphabet, char* output) {
  for (size_t offset = 0; offset < packed.size(); offset += SymbolBits) {
    const std::string_view rest = packed.substr(offset);
    uint64_t bits = 0;
    if (rest.size() >= sizeof(bits)) {
      bits = load_element<uint64_t>(rest, 0);
    } else {
      for (size_t index = 0; index < rest.size(); ++index)
        bits |= uint64_t{load_element<uint8_t>(rest, index)} << (8 * index);
    }
    for (size_t index = 0; index < kSymbolsPerGroup; ++index, bits >>= SymbolBits)
      *output++ = alphabet[bits % (1U << SymbolBits)];
  }
}

}  // namespace

Result<BlockContent> BlockContent::parse_block(Buffer bytes) {
  BlockContent content{.bytes = std::move(bytes)};
  ZS_ASSIGN(const std::string_view body, verify_trailer(content.bytes.view()));
  ByteReader input(body);
  for (auto* part : {&content.alphabet, &content.segment_prefixes, &content.restart_points, &content.string_offsets,
                     &content.strings, &content.entries}) {
    *part = input.read_string();
  }
  if (input.has_failed() || !has_valid_strings(content) || !has_valid_restart_points(content)) {
    return make_error(ErrorCode::kCorruption, "index block of size={} has a malformed layout", content.bytes.size());
  }
  return content;
}

bool BlockReader::seek_first(const BlockContent& content) {
  content_ = &content;
  return seek_restart_point(0);
}

bool BlockReader::seek_entry(const BlockContent& content, const EntryKey& target) {
  content_ = &content;
  size_t low = 0;
  for (size_t high = content.get_restart_count(); high - low > 1;) {
    const size_t middle = (low + high) / 2;
    const int order = content.get_restart_name(middle).compare(target.name);
    const bool is_before =
        order != 0 ? order < 0
                   : target.position != Position() && seek_restart_point(middle) && entry_.is_before(target);
    (is_before ? low : high) = middle;
  }
  // Equivalent to a loop over Entry::is_before(), but compares each name once.
  int order = 0;
  for (bool has_entry = seek_restart_point(low); has_entry; has_entry = read_next()) {
    if (std::exchange(has_new_name_, false)) order = entry_.key.name.compare(target.name);
    if (order > 0 || (order == 0 && entry_.get_last_position() >= target.position)) return true;
  }
  return false;
}

bool BlockReader::read_next() {
  return input_.get_remaining_size() > 0 ? decode_entry() : seek_restart_point(restart_index_ + 1);
}

bool BlockReader::seek_restart_point(size_t index) {
  const size_t count = content_->get_restart_count();
  if (index >= count) return false;
  const size_t start = content_->get_restart_point(index).entry_offset;
  const size_t end = index + 1 < count ? content_->get_restart_point(index + 1).entry_offset : content_->entries.size();
  restart_index_ = index;
  input_ = ByteReader(content_->entries.substr(start, end - start));
  state_ = {};
  has_new_name_ = true;
  entry_.key.name = content_->get_restart_name(index);
  return decode_entry();
}

bool BlockReader::decode_entry() {
  uint8_t header = input_.read_byte();
  entry_.value.mark = {};
  if (header == kMarkPrefixHeader) {
    entry_.value.mark = input_.read_string();
    header = input_.read_byte();
  }
  if ((header & kLocationFlag) != 0) {
    decode_location(header);
    return !has_failed();
  }
  if ((header & kNewNameFlag) != 0) decode_name(header);
  entry_.key.position = {};
  entry_.value.type = static_cast<ValueType>(header & kValueTypeMask);
  if ((header & (kValueTypeMask | kNewLayoutFlag)) == kMarkEntryHeader) {
    entry_.key.position = {.kind = EntryKind::kMark, .offset = input_.read_varint()};
    entry_.value.type = ValueType::kMark;
  } else if (entry_.value.type == ValueType::kDeletion) {
    entry_.value.flags = input_.read_varint();
    if (entry_.value.flags != 0) decode_times();
  } else if (entry_.value.type < ValueType::kDeletion) {
    decode_object(header);
  } else if ((header & (kValueTypeMask | kNewLayoutFlag)) == kEventEntryHeader) {
    entry_.key.position = {.kind = EntryKind::kEvent, .offset = input_.read_varint()};
    entry_.value.type = ValueType::kEvent;
    entry_.value.data = input_.read_string();
  } else {
    decode_stream_entry();
  }
  return !has_failed();
}

void BlockReader::decode_name(uint8_t header) {
  const size_t symbol_bits = get_symbol_bits(header);
  const uint64_t shared_size = input_.read_varint();
  const uint64_t suffix_code = input_.read_varint();
  const size_t suffix_size = static_cast<uint32_t>(suffix_code / 2);
  const bool is_packed = suffix_code % 2 != 0;
  const std::string_view suffix = input_.read_bytes(is_packed ? ((suffix_size * symbol_bits) + 7) / 8 : suffix_size);
  const std::string_view previous = entry_.key.name;
  if (has_failed() || shared_size > previous.size() || (is_packed && content_->alphabet.size() != kAlphabetSize)) {
    input_.set_failed();
    return;
  }
  const bool is_prefix_buffered = previous.data() == name_buffer_.data();
  const size_t buffer_size = shared_size + suffix_size + kSymbolsPerGroup;
  if (name_buffer_.size() < buffer_size) name_buffer_.resize(buffer_size);
  if (!is_prefix_buffered) previous.copy(name_buffer_.data(), shared_size);
  if (is_packed) {
    (symbol_bits == 5 ? unpack_symbols<5> : unpack_symbols<6>)(suffix, content_->alphabet, &name_buffer_[shared_size]);
  } else {
    suffix.copy(&name_buffer_[shared_size], suffix_size);
  }
  has_new_name_ = true;
  entry_.key.name = {name_buffer_.data(), shared_size + suffix_size};
}

void BlockReader::decode_object(uint8_t header) {
  EntryValue& value = entry_.value;
  if ((header & kNewAttributesFlag) != 0) state_.attributes_index = input_.read_varint();
  if (state_.attributes_index >= content_->get_string_count()) {
    input_.set_failed();
    return;
  }
  value.data = content_->get_string(state_.attributes_index);
  if (value.type == ValueType::kObjectAttributes) return;

  if ((header & kNewLayoutFlag) != 0) {
    state_.layout = {
        .flags = input_.read_varint(), .md5_size = input_.read_varint(), .checksum_size = input_.read_varint()};
  }
  value.flags = state_.layout.flags;
  value.version = decode_delta(input_.read_varint(), state_.id.version);
  value.size = input_.read_varint();
  decode_times();
  value.date_lag_s = (value.flags & kHasDateLag) != 0 ? static_cast<uint32_t>(input_.read_varint()) : 0;
  value.small_append_count = (value.flags & kHasSmallAppends) != 0 ? input_.read_varint() : 0;
  value.md5 = input_.read_bytes(state_.layout.md5_size);
  value.checksum = input_.read_bytes(state_.layout.checksum_size);
  state_.begin_object(value.version, value.size);
}

void BlockReader::decode_times() {
  state_.time_ms = decode_delta(input_.read_varint(), state_.time_ms);
  entry_.value.time_ms = static_cast<int64_t>(state_.time_ms);
  entry_.value.append_stamp = (entry_.value.flags & kHasAppendStamp) != 0 ? input_.read_varint() : 0;
}

void BlockReader::decode_stream_entry() {
  state_.id.version = decode_delta(input_.read_varint(), state_.id.version);
  state_.id.stream = input_.read_varint();
  state_.next_offset = input_.read_varint();
  entry_.key.position = {.id = state_.id, .kind = EntryKind::kStreamTombstone, .offset = state_.next_offset};
  if (entry_.value.type == ValueType::kChunk) {
    decode_location(input_.read_byte());
  } else if (entry_.value.type == ValueType::kLink) {
    entry_.key.position.kind = EntryKind::kLink;
    entry_.value.linked_stream = input_.read_varint();
    entry_.value.size = input_.read_varint();
  } else if (entry_.value.type == ValueType::kUpload) {
    entry_.key.position.kind = EntryKind::kUpload;
    entry_.value.flags = input_.read_varint();
    entry_.value.data = input_.read_string();
  }
}

void BlockReader::decode_location(uint8_t header) {
  uint64_t segment_delta = header & kSegmentDeltaMask;
  if (segment_delta == kSegmentDeltaMask) segment_delta = input_.read_varint();
  state_.segment_code = decode_delta(segment_delta, state_.segment_code);
  if ((header & kNextRecordFlag) != 0) {
    ++state_.record_number;
  } else {
    const uint64_t code = input_.read_varint();
    state_.record_number = static_cast<uint32_t>(segment_delta == 0 ? decode_delta(code, state_.record_number) : code);
  }
  if ((header & kNewLengthFlag) != 0) {
    state_.length = static_cast<uint32_t>(decode_delta(input_.read_varint(), state_.length));
  }
  const uint64_t prefix_index = state_.segment_code >> kSegmentSuffixBits;
  if (prefix_index >= content_->segment_prefixes.size() / sizeof(uint64_t)) {
    input_.set_failed();
    return;
  }
  const auto prefix = load_element<uint64_t>(content_->segment_prefixes, prefix_index);
  entry_.key.position = {.id = state_.id, .kind = EntryKind::kChunk, .offset = state_.next_offset};
  entry_.value.type = ValueType::kChunk;
  entry_.value.location = {.segment_id = (prefix << kSegmentSuffixBits) | (state_.segment_code & kSegmentSuffixMask),
                           .record_number = state_.record_number,
                           .length = state_.length};
  state_.next_offset += state_.length;
}

}  // namespace zonestore::lsm
