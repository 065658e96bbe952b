#include "protocol/forwarding.h"

#include <bit>
#include <cstddef>
#include <utility>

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

// With an origin, it precedes a response. An error of the RPC itself could not carry the generation.
struct ResponsePrefix {
  uint64_t generation = 0;
  uint64_t error_code = 0;  // If it is not 0, the error's message follows instead of the response.
  uint64_t error_detail = 0;
};

template <typename Struct>
std::string_view view_struct(const Struct& value) {
  static_assert(std::has_unique_object_representations_v<Struct>);
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

// A write's response consists of the bytes before and after the object's small_append_count, which 0.3.0 lacks.
constexpr size_t kObjectPartSize = offsetof(ObjectFields, small_append_count);
constexpr size_t kOutcomePartSize = sizeof(WriteResponse) - sizeof(ObjectFields);
static_assert(offsetof(WriteResponse, object) == 0 && kObjectPartSize == 96 && kOutcomePartSize == 24);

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

bool take_write_response(std::string_view& bytes, WriteResponse& response) {
  if (bytes.size() < kObjectPartSize + kOutcomePartSize) return false;
  bytes.copy(reinterpret_cast<char*>(&response), kObjectPartSize);
  bytes.copy(reinterpret_cast<char*>(&response) + sizeof(ObjectFields), kOutcomePartSize, kObjectPartSize);
  bytes.remove_prefix(kObjectPartSize + kOutcomePartSize);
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

Buffer encode_forwarded_request(const RequestStamp& stamp, std::string_view sender_address, const RangeCall& call,
                                bool has_origin) {
  const std::string_view origin = has_origin ? view_struct(call.origin) : "";
  RequestPrefix prefix{.stamp = stamp, .address_size = static_cast<uint32_t>(sender_address.size())};
  if (call.write == nullptr)
    return concatenate_parts(origin, view_struct(prefix), sender_address,
                             std::string_view(call.request->SerializeAsString()));
  const WriteRequest& write = *call.write;
  prefix.is_write = 1;
  prefix.key_size = write.key.size();
  prefix.attributes_size = write.attributes.size();
  return concatenate_parts(origin, view_struct(prefix), sender_address, view_struct<WriteFields>(write),
                           std::string_view(write.key), std::string_view(write.attributes),
                           std::string_view(write.conditions));
}

Result<RangeCall> ReceivedRequest::decode_call(RpcMessage message, bool has_origin) {
  std::string_view bytes = message.header.view();
  RequestOrigin origin;
  const auto complete_call = [&](RangeCall call) {
    call.origin = origin;
    call.generation = &generation_;
    return call;
  };
  RequestPrefix prefix;
  if ((has_origin && !take_struct(bytes, origin)) || !take_struct(bytes, prefix) ||
      !take_string(bytes, prefix.address_size, sender_address))
    return make_decoding_error("forwarded request", message.header);
  stamp = prefix.stamp;
  if (prefix.is_write == 0) {
    messages_ = std::make_unique<Messages>();
    if (!parse_message(bytes, messages_->request)) return make_decoding_error("range request", message.header);
    return complete_call({messages_->request, messages_->response});
  }
  if (!take_struct<WriteFields>(bytes, write_) || write_.chunk_count > kMaxChunksPerRequest ||
      !take_string(bytes, prefix.key_size, write_.key) ||
      !take_string(bytes, prefix.attributes_size, write_.attributes) ||
      !take_string(bytes, bytes.size(), write_.conditions)) {
    return make_decoding_error("write request", message.header);
  }
  write_.payload = std::move(message.payload);
  return complete_call({write_, write_response_});
}

Result<RpcMessage> encode_forwarded_response(Result<ResponseStamp> outcome, const RangeCall& call, bool has_origin) {
  ResponsePrefix prefix{.generation = *call.generation};
  if (!outcome && has_origin && prefix.generation != 0) {
    prefix.error_code = std::to_underlying(outcome.error().code);
    prefix.error_detail = outcome.error().detail;
    return RpcMessage{concatenate_parts(view_struct(prefix), std::string_view(outcome.error().message)), {}};
  }
  ZS_ASSIGN(const ResponseStamp stamp, std::move(outcome));
  const std::string_view head = has_origin ? view_struct(prefix) : "";
  if (call.write != nullptr) {
    const std::string_view response = view_struct(*call.write_response);
    return RpcMessage{concatenate_parts(head, view_struct(stamp), response.substr(0, kObjectPartSize),
                                        response.substr(sizeof(ObjectFields))),
                      {}};
  }
  Buffer bytes = Buffer::allocate(head.size() + sizeof(stamp) + call.response->ByteSizeLong());
  char* position = bytes.mutable_data();
  for (const std::string_view part : {head, view_struct(stamp)}) position += part.copy(position, part.size());
  call.response->SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(position));
  return RpcMessage{std::move(bytes), {}};
}

Result<ResponseStamp> decode_forwarded_response(const Buffer& header, const RangeCall& call, bool has_origin) {
  std::string_view bytes = header.view();
  ResponsePrefix prefix;
  if (has_origin && !take_struct(bytes, prefix)) return make_decoding_error("forwarded response", header);
  call.report_generation(prefix.generation);
  if (prefix.error_code != 0)
    return std::unexpected(Error{static_cast<ErrorCode>(prefix.error_code), std::string(bytes), prefix.error_detail});
  ResponseStamp stamp;
  if (!take_struct(bytes, stamp) || !(call.write != nullptr ? take_write_response(bytes, *call.write_response)
                                                            : parse_message(bytes, *call.response))) {
    return make_decoding_error("forwarded response", header);
  }
  if (call.write == nullptr || !call.write_response->is_possible_replay) return stamp;
  return make_error(ErrorCode::kPossiblyLate, "the request may be a delayed append to a deleted or replaced object");
}

}  // namespace zonestore
