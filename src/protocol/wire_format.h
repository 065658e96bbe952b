// The protobuf wire format, for stored messages that are too frequent for the generated classes.
#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <cstdint>
#include <cstring>
#include <string_view>

namespace zonestore {

enum class WireType : uint8_t { kVarint = 0, kFixed64 = 1, kDelimited = 2, kFixed32 = 5 };

// The limit on a field's tag with its number or length.
inline constexpr size_t kMaxWireFieldSize = 12;

// Writes fields to memory that the caller has sized for them. Like proto3, it omits default values.
class WireWriter {
 public:
  explicit WireWriter(char* position) : position_(position) {}

  char* get_position() const { return position_; }
  void write_bytes(std::string_view bytes) { position_ += bytes.copy(position_, bytes.size()); }
  void write_varint(uint64_t value) {
    position_ = reinterpret_cast<char*>(Output::WriteVarint64ToArray(value, reinterpret_cast<uint8_t*>(position_)));
  }

  void add_varint(int field_number, uint64_t value) {
    if (value == 0) return;
    write_tag(field_number, WireType::kVarint);
    write_varint(value);
  }
  void add_bool(int field_number, bool value) { add_varint(field_number, value ? 1 : 0); }
  void add_fixed64(int field_number, uint64_t value) {
    if (value == 0) return;
    write_tag(field_number, WireType::kFixed64);
    Output::WriteLittleEndian64ToArray(value, reinterpret_cast<uint8_t*>(position_));
    position_ += sizeof(value);
  }
  void add_bytes(int field_number, std::string_view bytes) {
    if (bytes.empty()) return;
    write_tag(field_number, WireType::kDelimited);
    write_varint(bytes.size());
    write_bytes(bytes);
  }
  // Adds a message or a packed array, which `write_content` writes to this writer.
  template <typename Function>
  void add_nested(int field_number, Function write_content) {
    write_tag(field_number, WireType::kDelimited);
    char* const length_position = position_++;
    write_content();
    const size_t size = position_ - length_position - 1;
    if (size > INT8_MAX) std::memmove(length_position + Output::VarintSize64(size), length_position + 1, size);
    position_ = length_position;
    write_varint(size);
    position_ += size;
  }

 private:
  using Output = google::protobuf::io::CodedOutputStream;

  void write_tag(int field_number, WireType type) { write_varint((field_number << 3) | static_cast<int>(type)); }

  char* position_;
};

struct WireField {
  uint64_t number = 0;
  uint64_t varint = 0;
  std::string_view bytes;  // Of any type but kVarint.
};

// Requires: `value` is 0. Returns false if `bytes` starts with no complete varint.
inline bool take_varint(std::string_view& bytes, uint64_t& value) {
  for (int shift = 0; shift < 64 && !bytes.empty(); shift += 7) {
    const uint64_t byte = static_cast<uint8_t>(bytes.front());
    bytes.remove_prefix(1);
    value |= (byte & 0x7F) << shift;
    if (byte < 0x80) return true;
  }
  return false;
}

// Passes each field of `message` to `visit`. Returns false if `visit` does, or if the message is malformed.
template <typename Visitor>
bool visit_wire_fields(std::string_view message, Visitor visit) {
  while (!message.empty()) {
    uint64_t tag = 0;
    if (!take_varint(message, tag)) return false;
    WireField field{.number = tag >> 3};
    const auto type = static_cast<WireType>(tag & 7);
    uint64_t size = 0;
    if (type == WireType::kFixed64 || type == WireType::kFixed32) {
      size = type == WireType::kFixed64 ? sizeof(uint64_t) : sizeof(uint32_t);
    } else if (type > WireType::kDelimited || !take_varint(message, type == WireType::kVarint ? field.varint : size)) {
      return false;
    }
    field.bytes = message.substr(0, size);
    if (size > message.size() || !visit(field)) return false;
    message.remove_prefix(size);
  }
  return true;
}

}  // namespace zonestore
