#include "base/crc.h"
#include "protocol/etag.h"
#include "s3/body/request_body.h"
#include "s3/handlers/conditions.h"
#include "s3/handlers/handlers.h"
#include "s3/handlers/object_metadata.h"

namespace zonestore::s3_handlers {
namespace {

Result<void> require_content_length(const S3Request& request) {
  if (request.http.content_length || request.http.is_chunked) return {};
  return make_error(S3Error::kMissingContentLength, "the request needs a Content-Length header");
}

Result<void> parse_object_write(const S3Request& request, pb::WriteOperation& write) {
  ZS_TRY(require_content_length(request));
  ZS_ASSIGN(const pb::ObjectAttributes attributes, parse_object_attributes(request));
  if (attributes.ByteSizeLong() > 0) write.set_attributes(attributes.SerializeAsString());
  if (request.find_header("if-match") || request.find_header("if-none-match")) {
    add_write_conditions(request, *write.mutable_target()->mutable_conditions());
  }
  return {};
}

Result<void> parse_append_headers(const S3Request& request, pb::WriteOperation& write) {
  pb::WriteTarget& target = *write.mutable_target();
  for (const auto& [name, value] : request.get_headers()) {
    if (name == kWriteOffsetHeader) {
      const auto offset = parse_integer<uint64_t>(value);
      if (!offset || *offset > INT64_MAX || (target.has_append_offset() && target.append_offset() != *offset)) {
        return make_error(S3Error::kInvalidArgument, "{}={} is not a single non-negative 64-bit integer", name, value);
      }
      target.set_append_offset(*offset);
    } else if (name == kFinalHeader) {
      write.set_is_final(equals_ignoring_case(value, "true"));
      if (!write.is_final() && !equals_ignoring_case(value, "false")) {
        return make_error(S3Error::kInvalidArgument, "{}={} is not true or false", name, value);
      }
    }
  }
  if (!request.allows_action(kActionWrite)) target.mutable_conditions()->set_forbid_recreation(true);
  target.set_signed_s(static_cast<uint32_t>(request.authentication.signed_s));
  if (target.append_offset() == 0) {
    const std::string_view invocation_id = request.find_header("amz-sdk-invocation-id").value_or("");
    target.set_invocation_hash(compute_crc(CrcAlgorithm::kCrc64Nvme, invocation_id));
  }
  return {};
}

}  // namespace

Task<Result<void>> put_object(S3Request& request) {
  pb::WriteOperation write;
  ZS_CO_TRY(parse_object_write(request, write));
  RequestBody body(request);
  ZS_CO_TRY(co_await body.open_body({.needs_md5 = true}));
  ZS_CO_ASSIGN(const auto& object, co_await request.objects.write_object(request.name, std::move(write), body));
  HttpHeaders headers = request.make_headers();
  headers.add_header("ETag", quote_etag(format_etag(object)));
  add_object_checksum_headers(object, headers);
  add_expiration_header(request, object, headers);
  co_return co_await request.send_response(200, std::move(headers));
}

Task<Result<void>> append_object(S3Request& request) {
  pb::WriteOperation write;
  ZS_CO_TRY(parse_append_headers(request, write));
  ZS_CO_TRY(parse_object_write(request, write));
  RequestBody body(request);
  ZS_CO_TRY(co_await body.open_body({}));
  // Mountpoint for S3 matches this message.
  if (body.get_size() == 0 && !write.is_final())
    co_return make_error(S3Error::kInvalidArgument, "Request body cannot be empty in an append");
  const uint64_t end_offset = write.target().append_offset() + body.get_size();
  const bool requests_hold = has_legal_hold(write.attributes());
  ZS_CO_ASSIGN(const auto& object, co_await request.objects.write_object(request.name, std::move(write), body));
  // An append whose bytes were already stored has changed nothing.
  if (requests_hold && !has_legal_hold(object.attributes()))
    ZS_CO_TRY(co_await request.objects.set_legal_hold(request.name, true));
  HttpHeaders headers = request.make_headers();
  headers.add_header("x-amz-object-size", end_offset).add_header("ETag", quote_etag(format_etag(object)));
  if (object.is_final()) headers.add_header(kFinalHeader, "true");
  add_checksum_header(body.get_digests().checksum, headers);
  co_return co_await request.send_response(200, std::move(headers));
}

Task<Result<void>> upload_part(S3Request& request) {
  pb::WriteOperation write;
  ZS_CO_ASSIGN(*write.mutable_target(), parse_part_target(request));
  ZS_CO_TRY(require_content_length(request));
  RequestBody::Options options{.needs_md5 = true};
  ZS_CO_ASSIGN(const pb::Checksum checksum, parse_checksum_header(request));
  // A client may send only the whole object's checksum, which is verified from those of the parts.
  if (checksum.value().empty() && !request.find_header("x-amz-trailer")) {
    ZS_CO_ASSIGN(const auto upload,
                 co_await request.objects.get_multipart(request.name, write.target().multipart_id()));
    options.default_algorithm = upload.checksum().algorithm();
  }
  RequestBody body(request);
  ZS_CO_TRY(co_await body.open_body(options));
  ZS_CO_TRY(co_await request.objects.write_object(request.name, std::move(write), body));
  HttpHeaders headers = request.make_headers();
  headers.add_header("ETag", quote_etag(encode_hex(body.get_digests().md5)));
  add_checksum_header(body.get_digests().checksum, headers);
  co_return co_await request.send_response(200, std::move(headers));
}

}  // namespace zonestore::s3_handlers
