#include "format/zone_header.h"

#include <array>

#include "base/crc.h"
#include "format/binary_layout.h"
#include "protocol/cluster_version.h"

namespace zonestore {
namespace {

constexpr std::array<char, 8> kZoneMagic{'Z', 'S', 'Z', 'O', 'N', 'E', '\r', '\n'};

struct HeaderPrefix {
  std::array<char, 8> magic = kZoneMagic;
  uint32_t version = 0;
  uint32_t message_length = 0;
  uint32_t crc32c = 0;
};

uint32_t compute_checksum(const HeaderPrefix& prefix, std::string_view message) {
  return compute_crc32c(message, compute_crc32c(view_bytes(prefix).substr(0, offsetof(HeaderPrefix, crc32c))));
}

}  // namespace

Result<Buffer> encode_zone_header(const pb::ZoneHeader& header, uint32_t block_size) {
  const std::string message = header.SerializeAsString();
  HeaderPrefix prefix{.version = header.cluster_version() > 1 || header.replica().has_coding() ? kZoneFormatVersion : 2,
                      .message_length = static_cast<uint32_t>(message.size())};
  prefix.crc32c = compute_checksum(prefix, message);
  std::string bytes = std::string(view_bytes(prefix)) + message;
  if (bytes.size() > kMaxZoneHeaderSize) {
    return make_error(ErrorCode::kTooLarge, "zone header size={} exceeds {}", bytes.size(), kMaxZoneHeaderSize);
  }
  bytes.resize(align_up(bytes.size(), block_size));
  return Buffer::copy_from(bytes);
}

Result<pb::ZoneHeader> decode_zone_header(std::string_view bytes) {
  const std::optional<HeaderPrefix> prefix = load_struct<HeaderPrefix>(bytes);
  if (!prefix || prefix->magic != kZoneMagic) return make_error(ErrorCode::kCorruption, "zone header magic is missing");
  const std::string_view message = bytes.substr(sizeof(HeaderPrefix), prefix->message_length);
  if (prefix->crc32c != compute_checksum(*prefix, message)) {
    return make_error(ErrorCode::kCorruption, "zone header does not match crc32c={:08x}", prefix->crc32c);
  }
  if (prefix->version == 0 || prefix->version > kZoneFormatVersion) {
    return make_error(ErrorCode::kNotImplemented, "zone has format version={}, expected 1 to {}; upgrade zonestore",
                      prefix->version, kZoneFormatVersion);
  }
  pb::ZoneHeader header;
  if (!header.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    return make_error(ErrorCode::kCorruption, "zone header message of length={} is malformed", message.size());
  }
  if (header.cluster_version() > kMaxClusterVersion) {
    return make_error(ErrorCode::kNotImplemented, "zone has cluster_version={}, expected at most {}; upgrade zonestore",
                      header.cluster_version(), kMaxClusterVersion);
  }
  return header;
}

size_t get_zone_header_size(std::string_view bytes) {
  const std::optional<HeaderPrefix> prefix = load_struct<HeaderPrefix>(bytes);
  return prefix && decode_zone_header(bytes) ? sizeof(HeaderPrefix) + prefix->message_length : 0;
}

}  // namespace zonestore
