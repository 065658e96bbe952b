#include "protocol/key_mark.h"

#include <google/protobuf/wire_format_lite.h>

#include <array>

#include "protocol/wire_format.h"

namespace zonestore {
namespace {

using WireFormat = google::protobuf::internal::WireFormatLite;

constexpr uint64_t kAssignsEtag = 1;
constexpr uint64_t kAssignsGeneration = 2;
constexpr int kStartLagShift = 4;  // It shares the varint of the flags.
static_assert((kMarkLifetimeMs / kStartLagUnitMs) << kStartLagShift < 1 << 21);
constexpr size_t kFieldCount = 11;

// The other times are usually within seconds of the change, so they take one byte. 0 stays 0.
uint64_t encode_time(uint32_t time_s, int64_t changed_ms) {
  return time_s == 0 ? 0 : uint64_t{WireFormat::ZigZagEncode32(static_cast<int32_t>(time_s - (changed_ms / 1000)))} + 1;
}

uint32_t decode_time(uint64_t code, int64_t changed_ms) {
  if (code == 0) return 0;
  return static_cast<uint32_t>((changed_ms / 1000) + WireFormat::ZigZagDecode32(static_cast<uint32_t>(code - 1)));
}

uint64_t take_field(std::string_view& bytes) {
  uint64_t value = 0;
  return take_varint(bytes, value) ? value : 0;
}

}  // namespace

EncodedMark encode_mark(const KeyMark& mark) {
  const std::array<uint64_t, kFieldCount> fields = {
      static_cast<uint64_t>(mark.changed_ms),
      (mark.assigns_etag ? kAssignsEtag : 0) | (mark.assigns_generation ? kAssignsGeneration : 0) |
          (uint64_t{mark.start_lag_ms / kStartLagUnitMs} << kStartLagShift),
      mark.connection_id & kConnectionIdMask,
      mark.request_number,
      encode_time(mark.signed_s, mark.changed_ms),
      encode_time(mark.max_signed_s, mark.changed_ms),
      WireFormat::ZigZagEncode32(mark.clock_offset_ms),
      encode_time(mark.replaced_s, mark.changed_ms),
      encode_time(mark.md5_entry_s, mark.changed_ms),
      encode_time(mark.md5_filter_s, mark.changed_ms),
      mark.md5_filter};
  size_t field_count = kFieldCount;
  while (field_count > 1 && fields[field_count - 1] == 0) --field_count;
  // Two fields of 10 bytes, eight of 5 and the flags of 3 fit in EncodedMark.
  std::array<char, sizeof(EncodedMark)> bytes{};
  WireWriter writer(bytes.data());
  for (size_t index = 0; index < field_count; ++index) writer.write_varint(fields[index]);
  return EncodedMark(std::string_view(bytes.data(), writer.get_position()));
}

KeyMark decode_mark(std::string_view bytes) {
  KeyMark mark{.changed_ms = static_cast<int64_t>(take_field(bytes))};
  const uint64_t flags = take_field(bytes);
  mark.assigns_etag = (flags & kAssignsEtag) != 0;
  mark.assigns_generation = (flags & kAssignsGeneration) != 0;
  mark.start_lag_ms = static_cast<uint32_t>(flags >> kStartLagShift) * kStartLagUnitMs;
  mark.connection_id = take_field(bytes);
  mark.request_number = static_cast<uint32_t>(take_field(bytes));
  mark.signed_s = decode_time(take_field(bytes), mark.changed_ms);
  mark.max_signed_s = decode_time(take_field(bytes), mark.changed_ms);
  mark.clock_offset_ms = WireFormat::ZigZagDecode32(static_cast<uint32_t>(take_field(bytes)));
  mark.replaced_s = decode_time(take_field(bytes), mark.changed_ms);
  mark.md5_entry_s = decode_time(take_field(bytes), mark.changed_ms);
  mark.md5_filter_s = decode_time(take_field(bytes), mark.changed_ms);
  mark.md5_filter = take_field(bytes);
  return mark;
}

int64_t decode_mark_time_ms(std::string_view bytes) { return static_cast<int64_t>(take_field(bytes)); }

std::string_view keep_only_mark_time(std::string_view bytes) {
  std::string_view remainder = bytes;
  take_field(remainder);
  return bytes.substr(0, bytes.size() - remainder.size());
}

}  // namespace zonestore
