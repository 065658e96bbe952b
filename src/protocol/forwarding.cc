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
Buffer encode_parts(const Prefix& prefix, std::string_view text, const Message& message) {
  static_assert(std::has_unique_object_representations_v<Prefix>);
  Buffer bytes = Buffer::allocate(sizeof(prefix) + text.size() + message.ByteSizeLong());
  std::memcpy(bytes.mutable_data(), &prefix, sizeof(prefix));
  char* message_start = std::ranges::copy(text, bytes.mutable_data() + sizeof(prefix)).out;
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

Result<void> parse_message(bool has_prefix, std::string_view bytes, google::protobuf::MessageLite& message) {
  if (has_prefix && message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return {};
  return make_error(ErrorCode::kCorruption, "malformed forwarded {} of size={}", message.GetTypeName(), bytes.size());
}

}  // namespace

Buffer ForwardedRequest::encode() const {
  return encode_parts(RequestPrefix{stamp, sender_address.size()}, sender_address, get_request());
}

Result<void> ForwardedRequest::decode(const Buffer& header) {
  std::string_view bytes = header.view();
  RequestPrefix prefix;
  const bool has_prefix = take_prefix(bytes, prefix) && prefix.address_size <= bytes.size();
  stamp = prefix.stamp;
  sender_address = bytes.substr(0, prefix.address_size);
  return parse_message(has_prefix, bytes.substr(sender_address.size()), parsed_request);
}

Buffer ForwardedResponse::encode() const { return encode_parts(stamp, {}, response); }

Result<void> ForwardedResponse::decode(const Buffer& header) {
  std::string_view bytes = header.view();
  const bool has_prefix = take_prefix(bytes, stamp);
  return parse_message(has_prefix, bytes, response);
}

}  // namespace zonestore
