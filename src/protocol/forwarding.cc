#include "protocol/forwarding.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace zonestore {
namespace {

static_assert(std::endian::native == std::endian::little);

struct RequestPrefix {
  RequestStamp stamp;
  uint64_t address_size = 0;
};

template <typename Prefix, typename Message>
std::string encode_parts(const Prefix& prefix, std::string_view text, const Message& message) {
  static_assert(std::has_unique_object_representations_v<Prefix>);
  std::string bytes(sizeof(prefix) + text.size() + message.ByteSizeLong(), '\0');
  std::memcpy(bytes.data(), &prefix, sizeof(prefix));
  char* message_start = std::ranges::copy(text, bytes.data() + sizeof(prefix)).out;
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(message_start));
  return bytes;
}

template <typename Prefix>
bool take_prefix(std::string_view& bytes, Prefix& prefix) {
  if (bytes.size() < sizeof(prefix)) return false;
  bytes.copy(reinterpret_cast<char*>(&prefix), sizeof(prefix));
  bytes.remove_prefix(sizeof(prefix));
  return true;
}

}  // namespace

std::string ForwardedRequest::SerializeAsString() const {
  return encode_parts(RequestPrefix{stamp, sender_address.size()}, sender_address, get_request());
}

bool ForwardedRequest::ParseFromString(std::string_view bytes) {
  RequestPrefix prefix;
  if (!take_prefix(bytes, prefix) || prefix.address_size > bytes.size()) return false;
  stamp = prefix.stamp;
  sender_address = bytes.substr(0, prefix.address_size);
  bytes.remove_prefix(prefix.address_size);
  return parsed_request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

std::string ForwardedResponse::SerializeAsString() const { return encode_parts(stamp, {}, response); }

bool ForwardedResponse::ParseFromString(std::string_view bytes) {
  return take_prefix(bytes, stamp) && response.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace zonestore
