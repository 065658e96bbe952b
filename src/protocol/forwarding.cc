#include "protocol/forwarding.h"

#include <bit>
#include <cstring>

namespace zonestore {
namespace {

static_assert(std::endian::native == std::endian::little);

// Followed by the sender's address, and then by a pb::RangeRequest, or by WriteFields and the write's three strings.
struct RequestPrefix {
  RequestStamp stamp;
  uint32_t is_write = 0;
  uint32_t address_size = 0;
  uint32_t key_size = 0;
  uint32_t attributes_size = 0;
};

template <typename Struct>
std::string_view view_struct(const Struct& value) {
  static_assert(std::has_unique_object_representations_v<Struct>);
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

template <typename... Parts>
[[gnu::always_inline]] inline Buffer concatenate_parts(Parts... parts) {
  Buffer bytes = Buffer::allocate((parts.size() + ...));
  char* position = bytes.mutable_data();
  ((position += parts.copy(position, parts.size())), ...);
  return bytes;
}

template <typename Struct>
bool take_struct(std::string_view& bytes, Struct& value) {
  if (bytes.size() < sizeof(value)) return false;
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(value));
  bytes.remove_prefix(sizeof(value));
  return true;
}

bool take_string(std::string_view& bytes, size_t size, std::string& value) {
  if (bytes.size() < size) return false;
  if (size > 0) value = bytes.substr(0, size);
  bytes.remove_prefix(size);
  return true;
}

bool parse_message(std::string_view bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

std::unexpected<Error> make_decoding_error(std::string_view type_name, const Buffer& header) {
  return make_error(ErrorCode::kCorruption, "malformed {} of size={}", type_name, header.size());
}

}  // namespace

Buffer RequestStamp::encode() const { return Buffer::copy_from(view_struct(*this)); }

Result<void> RequestStamp::decode(const Buffer& header) {
  if (std::string_view bytes = header.view(); take_struct(bytes, *this)) return {};
  return make_decoding_error("request stamp", header);
}

Buffer encode_forwarded_request(const RequestStamp& stamp, std::string_view sender_address, const RangeCall& call) {
  RequestPrefix prefix{.stamp = stamp, .address_size = static_cast<uint32_t>(sender_address.size())};
  if (call.write == nullptr)
    return concatenate_parts(view_struct(prefix), sender_address, std::string_view(call.request->SerializeAsString()));
  const WriteRequest& write = *call.write;
  prefix.is_write = 1;
  prefix.key_size = write.key.size();
  prefix.attributes_size = write.attributes.size();
  return concatenate_parts(view_struct(prefix), sender_address, view_struct<WriteFields>(write),
                           std::string_view(write.key), std::string_view(write.attributes),
                           std::string_view(write.conditions));
}

Result<RangeCall> ReceivedRequest::decode_call(RpcMessage message) {
  std::string_view bytes = message.header.view();
  RequestPrefix prefix;
  if (!take_struct(bytes, prefix) || !take_string(bytes, prefix.address_size, sender_address))
    return make_decoding_error("forwarded request", message.header);
  stamp = prefix.stamp;
  if (prefix.is_write == 0) {
    messages_ = std::make_unique<Messages>();
    if (!parse_message(bytes, messages_->request)) return make_decoding_error("range request", message.header);
    return RangeCall(messages_->request, messages_->response);
  }
  if (!take_struct<WriteFields>(bytes, write_) || write_.chunk_count > kMaxChunksPerRequest ||
      !take_string(bytes, prefix.key_size, write_.key) ||
      !take_string(bytes, prefix.attributes_size, write_.attributes) ||
      !take_string(bytes, bytes.size(), write_.conditions)) {
    return make_decoding_error("write request", message.header);
  }
  write_.payload = std::move(message.payload);
  return RangeCall(write_, write_response_);
}

Buffer encode_forwarded_response(const ResponseStamp& stamp, const RangeCall& call) {
  if (call.write != nullptr) return concatenate_parts(view_struct(stamp), view_struct(*call.write_response));
  Buffer bytes = Buffer::allocate(sizeof(stamp) + call.response->ByteSizeLong());
  std::memcpy(bytes.mutable_data(), &stamp, sizeof(stamp));
  call.response->SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes.mutable_data() + sizeof(stamp)));
  return bytes;
}

Result<ResponseStamp> decode_forwarded_response(const Buffer& header, const RangeCall& call) {
  std::string_view bytes = header.view();
  ResponseStamp stamp;
  if (take_struct(bytes, stamp) &&
      (call.write != nullptr ? take_struct(bytes, *call.write_response) : parse_message(bytes, *call.response))) {
    return stamp;
  }
  return make_decoding_error("forwarded response", header);
}

}  // namespace zonestore
