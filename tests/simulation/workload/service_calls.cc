#include "simulation/workload/service_calls.h"

#include <absl/strings/numbers.h>

#include "base/crc.h"
#include "policy/etag.h"

namespace zonestore::simulation {
namespace {

constexpr const char* kWriterHeader = "x-amz-meta-writer";
constexpr const char* kIdTag = "id";
constexpr const char* kExpiryTag = "expiring";
constexpr const char* kHoldTag = "zonestore-hold";

// The store does not verify digests, so any 16 bytes that identify the content serve as its MD5.
std::string make_digest(uint64_t id) { return fmt::format("{:016x}", id); }
std::string make_part_digest(const Buffer& part) { return make_digest(compute_crc32c(part.view())); }

class MemoryBody : public BodySource {
 public:
  MemoryBody(Runtime& runtime, BufferChain bytes, std::string digest, const CallOptions& options = {},
             ObjectReader* source = nullptr)
      : runtime_(runtime),
        size_(bytes.size()),
        bytes_(std::move(bytes)),
        digest_(std::move(digest)),
        options_(options),
        source_(source) {}

  uint64_t get_size() const override { return size_; }
  ObjectReader* get_stored_source() const override { return source_; }

  ReadyOrTask<Result<BufferChain>> read_bytes(size_t length) override {
    if (options_.transfer_delay > 0s) co_await runtime_.sleep_for(options_.transfer_delay);
    co_return bytes_.take_prefix(length);
  }

  ReadyOrTask<Result<BodyDigests>> finish_body() override {
    if (options_.has_bad_digest) co_return make_error(ErrorCode::kBadDigest, "the body does not match its checksum");
    co_return BodyDigests{.md5 = Md5Digest(digest_)};
  }

 private:
  Runtime& runtime_;
  uint64_t size_;
  BufferChain bytes_;
  std::string digest_;
  CallOptions options_;
  ObjectReader* source_;
};

void set_pair(pb::NameValue& pair, const char* name, std::string value = "true") {
  pair.set_name(name);
  pair.set_value(std::move(value));
}

pb::ObjectAttributes encode_tags(const Tags& tags) {
  pb::ObjectAttributes attributes;
  if (tags.id != 0) set_pair(*attributes.add_tags(), kIdTag, std::to_string(tags.id));
  if (tags.matches_expiry_rule) set_pair(*attributes.add_tags(), kExpiryTag);
  if (tags.has_hold) set_pair(*attributes.add_tags(), kHoldTag);
  return attributes;
}

uint64_t parse_id(const pb::NameValue& pair) {
  uint64_t id = 0;
  return absl::SimpleAtoi(pair.value(), &id) ? id : UINT64_MAX;
}

pb::WriteConditions encode_conditions(const Request& request) {
  pb::WriteConditions conditions;
  if (request.if_absent) conditions.add_if_none_match("*");
  if (request.if_size) conditions.set_if_size(*request.if_size);
  if (request.if_match) conditions.add_if_match(request.if_match->etag);
  return conditions;
}

// A retried append describes the object as of the original append, so only the version is current.
Result<Response> observe_write(const Request& request, const ObjectFields& object) {
  if (object.size != request.append_offset + request.body.size()) {
    return make_error(ErrorCode::kInternal, "the response to the write has size={}", object.size);
  }
  return Response{.outcome = Outcome::kSucceeded, .observation = {.version = object.version}};
}

Task<Result<Response>> serve_write(GatewayThread thread, ObjectName name, Request request, CallOptions options) {
  const bool is_append = request.kind == RequestKind::kAppend;
  WriteRequest write;
  write.is_append = is_append;
  if (is_append) write.append_offset = request.append_offset;
  write.conditions = encode_conditions(request).SerializeAsString();
  write.attributes = encode_attributes(request);
  write.is_final = request.is_final;
  write.forbids_recreation = request.forbids_recreation;
  std::unique_ptr<ObjectReader> source;
  if (options.copy_source) {
    const ByteRange range{options.copy_source_offset, options.copy_source_offset + request.body.size()};
    auto opened = co_await thread.service.open_object(*options.copy_source, range);
    // The outcome that the model expects describes only the destination.
    if (!opened) co_return make_error(ErrorCode::kUnavailable, "cannot open the source: {}", opened.error().message);
    source = *std::move(opened);
  }
  MemoryBody body(thread.runtime, request.body, is_append ? "" : make_digest(request.writer_id), options, source.get());
  ZS_CO_ASSIGN(const WriteResponse response, co_await thread.service.write_object(name, write, body));
  if (options.has_bad_digest) co_return make_error(ErrorCode::kInternal, "a body with a bad digest was accepted");
  co_return observe_write(request, response.object);
}

}  // namespace

std::string encode_attributes(const Request& request) {
  pb::ObjectAttributes attributes = encode_tags(request.tags);
  set_pair(*attributes.add_headers(), kWriterHeader, std::to_string(request.writer_id));
  return attributes.SerializeAsString();
}

pb::LifecycleRule make_expiry_rule() {
  pb::LifecycleRule rule;
  rule.set_is_enabled(true);
  rule.set_expiration_days(1);
  set_pair(*rule.add_tags(), kExpiryTag);
  return rule;
}

Observation observe_object(const pb::ObjectInfo& object, bool has_attributes) {
  Observation observation{.version = object.version(), .size = object.size(), .is_final = object.is_final()};
  if (!has_attributes) return observation;
  pb::ObjectAttributes attributes;
  const bool has_writer = attributes.ParseFromString(object.attributes()) && attributes.headers_size() == 1;
  observation.writer_id = has_writer ? parse_id(attributes.headers(0)) : UINT64_MAX;
  observation.etag = format_etag(object);
  Tags& tags = observation.tags.emplace();
  for (const pb::NameValue& tag : attributes.tags()) {
    if (tag.name() == kIdTag) tags.id = parse_id(tag);
    tags.matches_expiry_rule |= tag.name() == kExpiryTag;
    tags.has_hold |= tag.name() == kHoldTag;
  }
  return observation;
}

Task<Result<Response>> serve_request(GatewayThread thread, ObjectName name, Request request, CallOptions options) {
  Response response{.outcome = Outcome::kSucceeded};
  if (request.kind == RequestKind::kRead) {
    ZS_CO_ASSIGN(const pb::ObjectInfo object, co_await thread.service.head_object(name));
    response.observation = observe_object(object, /*has_attributes=*/true);
  } else if (request.kind == RequestKind::kDelete) {
    ZS_CO_TRY(co_await thread.service.delete_object(name, encode_conditions(request)));
  } else if (request.kind == RequestKind::kSetTags) {
    ZS_CO_TRY(co_await thread.service.set_tags(name, encode_tags(request.tags), {}));
  } else if (request.kind == RequestKind::kLiftHold) {
    ZS_CO_TRY(co_await thread.service.set_legal_hold(name, false, {}));
  } else {
    co_return co_await serve_write(thread, std::move(name), std::move(request), options);
  }
  co_return response;
}

Task<Result<Response>> serve_get(GatewayThread thread, ObjectName name, ByteRange range, CallOptions options) {
  ZS_CO_ASSIGN(const std::unique_ptr<ObjectReader> reader, co_await thread.service.open_object(name, range));
  Response response{Outcome::kSucceeded, observe_object(reader->get_object(), /*has_attributes=*/true), {}};
  const uint64_t size = reader->get_object().size();
  const bool is_suffix = range.suffix_length > 0;
  const uint64_t start = is_suffix ? size - std::min(size, range.suffix_length) : std::min(size, range.start_offset);
  const uint64_t end = is_suffix ? size : std::min(size, range.end_offset);
  response.observation.bytes_offset = start;
  if (options.retains_version) reader->retain_version();
  while (true) {
    if (options.transfer_delay > 0s) co_await thread.runtime.sleep_for(options.transfer_delay);
    Result<BufferChain> bytes = co_await reader->read_next();
    if (!bytes) {
      response.error = bytes.error();
      co_return response;
    }
    if (bytes->empty()) break;
    response.observation.bytes.append(*std::move(bytes));
  }
  if (response.observation.bytes.size() != end - start) {
    co_return make_error(ErrorCode::kInternal, "GET of [{}, {}) returned length={}", start, end,
                         response.observation.bytes.size());
  }
  co_return response;
}

Task<Result<WriteResponse>> serve_upload_part(GatewayThread thread, ObjectName name, uint64_t multipart_id,
                                              uint32_t part_number, Buffer part) {
  WriteRequest write;
  write.multipart_id = multipart_id;
  write.part_number = part_number;
  MemoryBody body(thread.runtime, part, make_part_digest(part));
  co_return co_await thread.service.write_object(name, write, body);
}

Task<Result<Response>> serve_complete_multipart(GatewayThread thread, ObjectName name, uint64_t multipart_id,
                                                Request request) {
  pb::CompleteMultipartOperation operation;
  operation.set_multipart_id(multipart_id);
  operation.set_md5(make_digest(request.writer_id));
  for (const Buffer& bytes : request.body) {
    auto& part = *operation.add_parts();
    part.set_part_number(operation.parts_size());
    part.set_md5(make_part_digest(bytes));
  }
  ZS_CO_ASSIGN(const pb::ObjectInfo object, co_await thread.service.complete_multipart(name, std::move(operation)));
  co_return observe_write(request, object);
}

Task<Result<Response>> serve_bucket_request(GatewayThread thread, ObjectName name, RequestKind kind) {
  if (kind == RequestKind::kPut) {
    ZS_CO_TRY(co_await thread.service.create_bucket(name.bucket, {}, name.caller));
  } else if (kind == RequestKind::kDelete) {
    ZS_CO_TRY(co_await thread.service.delete_bucket(name.bucket, name.caller));
  } else {
    ZS_CO_TRY(co_await thread.service.get_bucket(name.bucket));
  }
  co_return Response{.outcome = Outcome::kSucceeded};
}

}  // namespace zonestore::simulation
