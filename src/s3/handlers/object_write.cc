#include "base/crc.h"
#include "s3/body/request_body.h"
#include "s3/handlers/conditions.h"
#include "s3/handlers/handlers.h"
#include "s3/handlers/object_metadata.h"
#include "s3/limits.h"
#include "s3/object_etag.h"
#include "s3/request_arrival.h"

namespace zonestore::s3_handlers {
namespace {

Result<void> require_content_length(const S3Request& request) {
  if (request.http.content_length || request.http.is_chunked) return {};
  return make_error(S3Error::kMissingContentLength, "the request needs a Content-Length header");
}

Result<void> parse_object_write(const S3Request& request, WriteRequest& write) {
  ZS_TRY(require_content_length(request));
  ZS_ASSIGN(const pb::ObjectAttributes attributes, parse_object_attributes(request));
  // Only the first append stores attributes. A later one can set the legal hold.
  if (write.append_offset == 0 || has_legal_hold(attributes)) write.attributes = attributes.SerializeAsString();
  write.conditions = serialize_write_conditions(request);
  for (const auto& [name, value] : request.get_headers()) {
    if (name != kFinalHeader) continue;
    write.is_final = equals_ignoring_case(value, "true");
    if (!write.is_final && !equals_ignoring_case(value, "false"))
      return make_error(S3Error::kInvalidArgument, "{}={} is not true or false", name, value);
  }
  return {};
}

Result<void> parse_append_headers(const S3Request& request, WriteRequest& write) {
  for (const auto& [name, value] : request.get_headers()) {
    if (name == kWriteOffsetHeader) {
      const auto offset = parse_integer<uint64_t>(value);
      if (!offset || *offset > INT64_MAX || (write.is_append && write.append_offset != *offset)) {
        return make_error(S3Error::kInvalidArgument, "{}={} is not a single non-negative 64-bit integer", name, value);
      }
      write.is_append = true;
      write.append_offset = *offset;
    }
  }
  write.forbids_recreation = !request.allows_action(kActionWrite);
  write.signed_s = static_cast<uint32_t>(request.authentication.signed_s);
  if (const auto invocation_id = request.find_header("amz-sdk-invocation-id"))
    write.invocation_hash = compute_crc(CrcAlgorithm::kCrc64Nvme, *invocation_id);
  write.transfer_ms = static_cast<uint32_t>(get_buffering_time(request) / 1ms);
  return {};
}

// Sets the hold of an append whose bytes `version` already has.
Task<Result<void>> hold_retried_trip(S3Request& request, uint64_t version) {
  pb::WriteConditions conditions;
  conditions.set_if_version(version);
  const Result<void> result = co_await request.objects.set_legal_hold(request.name, true, std::move(conditions));
  if (result) co_return {};
  // The append may have closed the trip, so a status that promises no effect would be wrong.
  co_return make_error(ErrorCode::kUnknownOutcome, "cannot set the legal hold of the repeated append: {}",
                       result.error().message);
}

}  // namespace

Task<Result<void>> put_object(S3Request& request) {
  WriteRequest write;
  ZS_CO_TRY(parse_object_write(request, write));
  if (may_be_copy_of_own_key(request)) {
    pb::WriteConditions conditions;
    conditions.set_may_be_copy(true);
    write.conditions += conditions.SerializeAsString();
  }
  RequestBody body(request);
  ZS_CO_TRY(co_await body.open_body({.needs_md5 = true, .streams_unsized_body = true}));
  ZS_CO_ASSIGN(const auto& response, co_await request.objects.write_object(request.name, write, body));
  request.context.transfers.count_written_bytes(request.name.bucket, body.get_size());
  const pb::ObjectInfo object = response.object.to_message(write.attributes);
  HttpHeaders headers = request.make_headers();
  headers.add_header("ETag", quote_etag(format_client_etag(request.name.bucket, request.name.key, object)));
  headers.add_header(kVersionEtagHeader,
                     quote_etag(format_version_etag(request.name.bucket, request.name.key, object)));
  if (object.is_final()) headers.add_trusted_header(kFinalHeader, "true");
  add_object_checksum_headers(object, headers);
  add_expiration_header(request, object, headers);
  co_return co_await request.send_response(200, std::move(headers));
}

Task<Result<void>> append_object(S3Request& request) {
  WriteRequest write;
  ZS_CO_TRY(parse_append_headers(request, write));
  ZS_CO_TRY(parse_object_write(request, write));
  RequestBody body(request);
  ZS_CO_TRY(co_await body.open_body({}));
  // Mountpoint for S3 matches this message.
  if (body.get_size() == 0 && !write.is_final)
    co_return make_error(S3Error::kInvalidArgument, "Request body cannot be empty in an append");
  const uint64_t end_offset = write.append_offset + body.get_size();
  const Result<WriteResponse> result = co_await request.objects.write_object(request.name, write, body);
  // The owner has ignored the conditions of what might have been a retry.
  if ((has_error(result, ErrorCode::kOffsetConflict) || has_error(result, ErrorCode::kOffsetOverlap)) &&
      names_other_generation(request, /*is_append=*/true)) {
    co_return make_error(S3Error::kPreconditionFailed, "the generation condition does not hold");
  }
  ZS_CO_TRY(result);
  const WriteResponse& response = *result;
  if (!response.is_possible_retry) request.context.transfers.count_written_bytes(request.name.bucket, body.get_size());
  if (response.lacks_requested_hold) ZS_CO_TRY(co_await hold_retried_trip(request, response.object.version));
  HttpHeaders headers = request.make_headers();
  headers.add_trusted_header("x-amz-object-size", std::to_string(end_offset));
  headers.add_trusted_header("ETag", "\"", format_client_etag(request.name.bucket, request.name.key, response.object),
                             "\"");
  if (response.object.is_final) headers.add_trusted_header(kFinalHeader, "true");
  add_checksum_header(body.get_digests().checksum, headers);
  co_return co_await request.send_response(200, std::move(headers));
}

Task<Result<void>> upload_part(S3Request& request) {
  ZS_CO_ASSIGN(WriteRequest write, parse_part_target(request));
  ZS_CO_TRY(require_content_length(request));
  RequestBody::Options options{.needs_md5 = true, .streams_unsized_body = true};
  ZS_CO_ASSIGN(const Checksum checksum, parse_checksum_header(request));
  // A client may send only the whole object's checksum, which is verified from those of the parts.
  if (checksum.value.empty() && !request.find_header("x-amz-trailer")) {
    ZS_CO_ASSIGN(const auto upload, co_await request.objects.get_multipart(request.name, write.multipart_id));
    options.default_algorithm = upload.checksum().algorithm();
  }
  RequestBody body(request);
  ZS_CO_TRY(co_await body.open_body(options));
  ZS_CO_TRY(co_await request.objects.write_object(request.name, write, body));
  request.context.transfers.count_written_bytes(request.name.bucket, body.get_size());
  HttpHeaders headers = request.make_headers();
  headers.add_header("ETag", quote_etag(encode_hex(body.get_digests().md5.view())));
  add_checksum_header(body.get_digests().checksum, headers);
  co_return co_await request.send_response(200, std::move(headers));
}

}  // namespace zonestore::s3_handlers
