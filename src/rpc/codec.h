#pragma once

#include <cstring>
#include <type_traits>

#include "rpc/message.h"

// A request or response is one of these:
// - A protobuf message.
// - A fixed layout: a trivially copyable struct without padding, whose integers are boost::endian::little_* types.
// - A type with `Buffer encode() const` and `Result<void> decode(Buffer)`, which may keep the buffer and read in place.

namespace zonestore {

template <typename Message>
concept FixedLayout = std::has_unique_object_representations_v<Message> && alignof(Message) == 1;

// A message and the bytes that travel beside it without being copied.
template <typename Message>
struct WithPayload {
  Message message;
  BufferChain payload = {};
};

template <FixedLayout Layout>
std::string_view view_bytes(const Layout& layout) {
  return {reinterpret_cast<const char*>(&layout), sizeof(layout)};
}

template <typename Message>
Buffer encode_rpc_header(const Message& message) {
  if constexpr (requires { message.encode(); }) {
    return message.encode();
  } else if constexpr (FixedLayout<Message>) {
    return Buffer::copy_from(view_bytes(message));
  } else {
    Buffer header = Buffer::allocate(message.ByteSizeLong());
    message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(header.mutable_data()));
    return header;
  }
}

template <typename Message>
Result<void> parse_rpc_header(Buffer&& header, Message& message) {
  if constexpr (requires { message.decode(std::move(header)); }) {
    return message.decode(std::exchange(header, {}));
  } else if constexpr (FixedLayout<Message>) {
    if (header.size() != sizeof(message))
      return make_error(ErrorCode::kCorruption, "RPC header has size={}, expected {}", header.size(), sizeof(message));
    std::memcpy(&message, std::exchange(header, {}).data(), sizeof(message));
    return {};
  } else {
    const Buffer bytes = std::exchange(header, {});
    if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return {};
    return make_error(ErrorCode::kCorruption, "malformed {} of size={}", message.GetTypeName(), bytes.size());
  }
}

template <typename Message>
RpcMessage encode_rpc_message(const Message& message) {
  return {encode_rpc_header(message), {}};
}

template <typename Message>
RpcMessage encode_rpc_message(WithPayload<Message>&& value) {
  return {encode_rpc_header(value.message), std::move(value.payload)};
}

template <typename Reply>
Result<RpcMessage> encode_rpc_reply(Result<Reply>&& reply) {
  if (!reply) return std::unexpected(std::move(reply).error());
  return encode_rpc_message(*std::move(reply));
}

template <typename Message>
Result<WithPayload<Message>> parse_rpc_reply(Result<RpcMessage>&& encoded) {
  Result<WithPayload<Message>> parsed;
  if (!encoded) {
    parsed = std::unexpected(std::move(encoded).error());
  } else if (Result<void> valid = parse_rpc_header(std::move(encoded->header), parsed->message); !valid) {
    parsed = std::unexpected(std::move(valid).error());
  } else {
    parsed->payload = std::move(encoded->payload);
  }
  return parsed;
}

}  // namespace zonestore
