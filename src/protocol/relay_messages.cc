#include "protocol/relay_messages.h"

#include <cstring>

namespace zonestore {
namespace {

// The encoded append follows.
struct RequestPrefix {
  std::array<ReplicaName, kRelayedReplicaCount> replicas;
  uint64_t append_id = 0;
  uint64_t timeout_ms = 0;
};

enum class ReplyState : uint8_t { kPending, kSucceeded, kFailed };

// The reply, or the error's message, follows.
struct ReplyPrefix {
  ReplyState state = ReplyState::kPending;
  ErrorCode error_code = ErrorCode::kInternal;
  boost::endian::little_uint32_t size = 0;
};

template <typename Prefix>
bool take_prefix(Buffer& bytes, Prefix& prefix) {
  static_assert(std::has_unique_object_representations_v<Prefix>);
  if (bytes.size() < sizeof(prefix)) return false;
  std::memcpy(&prefix, bytes.data(), sizeof(prefix));
  bytes.remove_prefix(sizeof(prefix));
  return true;
}

// Returns the position after them.
template <typename Prefix>
char* store_with_prefix(char* position, const Prefix& prefix, std::string_view bytes) {
  std::memcpy(position, &prefix, sizeof(prefix));
  return position + sizeof(prefix) + bytes.copy(position + sizeof(prefix), bytes.size());
}

std::string_view view_reply(const std::optional<Result<Buffer>>& reply) {
  if (!reply) return {};
  return *reply ? (*reply)->view() : reply->error().message;
}

}  // namespace

Buffer address_append(const Buffer& encoded_append, const ReplicaName& replica) {
  Buffer bytes = Buffer::allocate(encoded_append.size());
  store_with_prefix(bytes.mutable_data(), replica, encoded_append.view().substr(sizeof(replica)));
  return bytes;
}

Buffer RelayAppendRequest::encode() const {
  Buffer bytes = Buffer::allocate(sizeof(RequestPrefix) + encoded_append.size());
  store_with_prefix(bytes.mutable_data(), RequestPrefix{replicas, append_id, static_cast<uint64_t>(timeout / 1ms)},
                    encoded_append.view());
  return bytes;
}

Result<void> RelayAppendRequest::decode(Buffer bytes) {
  constexpr uint64_t kMaxTimeoutMs = 60'000;
  const size_t size = bytes.size();
  RequestPrefix prefix;
  if (!take_prefix(bytes, prefix) || bytes.size() < sizeof(ReplicaName) || prefix.timeout_ms > kMaxTimeoutMs)
    return make_error(ErrorCode::kCorruption, "malformed RelayAppendRequest of size={}", size);
  *this = {prefix.replicas, prefix.append_id, static_cast<int64_t>(prefix.timeout_ms) * 1ms, std::move(bytes)};
  return {};
}

Buffer RelayAppendResponse::encode() const {
  size_t size = 0;
  for (const auto& reply : replies) size += sizeof(ReplyPrefix) + view_reply(reply).size();
  Buffer bytes = Buffer::allocate(size);
  char* position = bytes.mutable_data();
  for (const auto& reply : replies) {
    ReplyPrefix prefix{.size = static_cast<uint32_t>(view_reply(reply).size())};
    if (reply) prefix.state = *reply ? ReplyState::kSucceeded : ReplyState::kFailed;
    if (reply && !*reply) prefix.error_code = reply->error().code;
    position = store_with_prefix(position, prefix, view_reply(reply));
  }
  return bytes;
}

Result<void> RelayAppendResponse::decode(Buffer bytes) {
  const auto make_decode_error = [size = bytes.size()] {
    return make_error(ErrorCode::kCorruption, "malformed RelayAppendResponse of size={}", size);
  };
  for (auto& reply : replies) {
    ReplyPrefix prefix;
    if (!take_prefix(bytes, prefix) || prefix.size > bytes.size() || prefix.state > ReplyState::kFailed)
      return make_decode_error();
    Buffer content = bytes.take_prefix(prefix.size);
    reply.reset();
    if (prefix.state == ReplyState::kSucceeded) {
      reply.emplace(std::move(content));
    } else if (prefix.state == ReplyState::kFailed) {
      reply.emplace(std::unexpect, Error{prefix.error_code, std::string(content.view())});
    }
  }
  if (!bytes.empty()) return make_decode_error();
  return {};
}

}  // namespace zonestore
