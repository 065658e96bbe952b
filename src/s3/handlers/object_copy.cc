#include <xxhash.h>

#include "policy/copy_records.h"
#include "protocol/object_attributes.h"
#include "protocol/range_methods.h"
#include "range/write_rules.h"
#include "runtime/task_scope.h"
#include "s3/body/checksum.h"
#include "s3/handlers/conditions.h"
#include "s3/handlers/handlers.h"
#include "s3/handlers/keep_alive.h"
#include "s3/handlers/object_metadata.h"
#include "s3/limits.h"
#include "s3/object_etag.h"
#include "s3/timestamp.h"
#include "s3/user_agent.h"

namespace zonestore::s3_handlers {
namespace {

// A byte range of an object as the body of a write. It computes only the digests that the source does not have: every
// chunk's CRC is verified when it is copied, and MD5 would take most of a copy's time.
class CopyBody final : public BodySource {
 public:
  CopyBody(HashWorkers& workers, ObjectReader& reader, pb::ChecksumAlgorithm algorithm)
      : workers_(workers),
        reader_(reader),
        algorithm_(algorithm),
        hasher_(/*needs_md5=*/!has_source_md5(), has_source_checksum() ? pb::CHECKSUM_NONE : algorithm) {}

  uint64_t get_size() const override { return reader_.get_end_offset() - reader_.get_start_offset(); }
  ObjectReader* get_stored_source() const override { return &reader_; }

  ReadyOrTask<Result<BufferChain>> read_bytes(size_t length) override {
    ZS_CO_TRY(co_await reader_.read_at_least(length, pending_));
    BufferChain bytes = pending_.take_prefix(length);
    if (auto hashing = hasher_.add_bytes(bytes, workers_)) co_await *hashing;
    co_return bytes;
  }

  Task<Result<void>> skip_bytes() override {
    if (has_source_md5() && has_source_checksum()) co_return {};
    for (uint64_t offset = 0; offset < get_size(); offset += kMaxRequestPayloadSize)
      ZS_CO_TRY(co_await read_bytes(std::min(get_size() - offset, kMaxRequestPayloadSize)));
    co_return {};
  }

  ReadyOrTask<Result<BodyDigests>> finish_body() override {
    co_await hasher_.wait_until_idle();
    digests_ = hasher_.finish_digests();
    if (has_source_md5()) digests_.md5 = Md5Digest(reader_.get_object().md5());
    if (algorithm_ != pb::CHECKSUM_NONE && has_source_checksum()) digests_.checksum = reader_.get_object().checksum();
    co_return digests_;
  }

  const BodyDigests& get_digests() const { return digests_; }

 private:
  bool is_whole_source() const { return get_size() == reader_.get_object().size(); }

  bool has_source_md5() const {
    return is_whole_source() && !reader_.get_object().is_appended() && reader_.get_object().part_count() == 0;
  }

  bool has_source_checksum() const {
    const pb::Checksum& checksum = reader_.get_object().checksum();
    return algorithm_ == pb::CHECKSUM_NONE || (is_whole_source() && checksum.algorithm() == algorithm_ &&
                                               !checksum.is_composite() && !checksum.value().empty());
  }

  HashWorkers& workers_;
  ObjectReader& reader_;
  const pb::ChecksumAlgorithm algorithm_;
  BodyHasher hasher_;
  BufferChain pending_;
  BodyDigests digests_;
};

Result<ObjectName> parse_copy_source(const S3Request& request) {
  std::string_view header = request.find_header(kCopySourceHeader).value_or("");
  const std::string decoded_path = decode_percent(take_token(header, '?'), /*plus_is_space=*/true);
  for (const auto& [name, value] : parse_query(header)) {
    if (name != "versionId") return make_error(S3Error::kInvalidArgument, "x-amz-copy-source must be URL-encoded");
    ZS_TRY(validate_version_id(value));
  }
  std::string_view path = decoded_path;
  if (path.starts_with('/')) path.remove_prefix(1);
  const std::string_view bucket = take_token(path, '/');
  if (bucket.empty() || path.empty()) {
    return make_error(S3Error::kInvalidArgument, "x-amz-copy-source must have the form BUCKET/KEY");
  }
  ZS_TRY(validate_object_key(path));
  ZS_TRY(request.authorize_access(kActionRead, bucket, path));
  if (!is_valid_bucket_name(bucket)) return make_error(S3Error::kNoSuchBucket, "bucket={} does not exist", bucket);
  return ObjectName{.bucket = std::string(bucket), .key = std::string(path)};
}

Task<Result<std::unique_ptr<ObjectReader>>> open_copy_source(S3Request& request, ObjectName source, ByteRange range) {
  ZS_CO_ASSIGN(auto reader, co_await request.objects.open_object(source, range));
  if (is_part_of_move(request)) ZS_CO_TRY(check_movable(reader->get_object(), reader->get_object().attributes()));
  const ReadConditions conditions{.if_match = request.find_header("x-amz-copy-source-if-match"),
                                  .if_none_match = request.find_header("x-amz-copy-source-if-none-match"),
                                  .if_modified_since = request.find_header("x-amz-copy-source-if-modified-since"),
                                  .if_unmodified_since = request.find_header("x-amz-copy-source-if-unmodified-since")};
  // A read may ignore a malformed date, whereas this condition protects the destination.
  if (conditions.if_modified_since && !parse_http_time(*conditions.if_modified_since)) {
    co_return make_error(S3Error::kInvalidArgument, "x-amz-copy-source-if-modified-since={} is not an HTTP date",
                         *conditions.if_modified_since);
  }
  ZS_CO_ASSIGN(const bool is_modified, evaluate_read_conditions(conditions, source, reader->get_object(),
                                                                request.objects.get_cluster_version()));
  if (!is_modified) co_return make_error(S3Error::kPreconditionFailed, "the copy source is not modified");
  const uint64_t size = reader->get_end_offset() - reader->get_start_offset();
  if (size > kMaxBodySize) {
    co_return make_error(S3Error::kInvalidRequest, "the copy source has {} bytes; the limit is {}", size, kMaxBodySize);
  }
  ZS_CO_TRY(request.ticket.reserve_body(size));
  if (size < reader->get_object().size()) request.log_range(reader->get_start_offset(), reader->get_end_offset());
  request.log_access("CopySource", source, 200);  // The copy may commit although its request fails or is aborted.
  co_return reader;
}

// Returns true for REPLACE.
Result<bool> parse_directive(const S3Request& request, std::string_view header_name) {
  const std::string_view directive = request.find_header(header_name).value_or("COPY");
  if (directive == "COPY" || directive == "REPLACE") return directive == "REPLACE";
  return make_error(S3Error::kInvalidArgument, "{}={} is not COPY or REPLACE", header_name, directive);
}

// A copy onto its own key must not undo a mutation that is acknowledged after `source` was read.
void mark_self_copy(const pb::ObjectInfo& source, WriteRequest& write) {
  write.is_self_copy = true;
  pb::WriteConditions conditions;
  *conditions.mutable_if_unchanged() = source;
  write.conditions += conditions.SerializeAsString();  // Concatenated messages parse as their union.
}

Result<WriteRequest> make_copy_operation(const S3Request& request, const ObjectName& source_name,
                                         const pb::ObjectInfo& source) {
  ZS_ASSIGN(const bool replaces_metadata, parse_directive(request, "x-amz-metadata-directive"));
  ZS_ASSIGN(const bool replaces_tags, parse_directive(request, "x-amz-tagging-directive"));
  ZS_ASSIGN(const pb::ObjectAttributes inherited, decode_valid_attributes(source));
  ZS_ASSIGN(const pb::ObjectAttributes replacement, parse_object_attributes(request));
  pb::ObjectAttributes attributes;  // The source's other attributes describe only the source.
  attributes.set_is_held(replacement.is_held());
  *attributes.mutable_headers() = (replaces_metadata ? replacement : inherited).headers();
  *attributes.mutable_tags() = (replaces_tags ? replacement : inherited).tags();
  ZS_TRY(authorize_legal_hold(request, attributes));

  WriteRequest write;
  write.attributes = attributes.SerializeAsString();
  write.conditions = serialize_write_conditions(request);
  if (source_name == request.name) {
    if (!replaces_metadata && !request.find_header("x-amz-storage-class") &&
        !request.find_header("x-amz-checksum-algorithm")) {
      return make_error(S3Error::kInvalidRequest,
                        "copying an object to itself needs x-amz-metadata-directive: REPLACE");
    }
    mark_self_copy(source, write);
  }
  return write;
}

Result<std::optional<ByteRange>> parse_copy_range(const S3Request& request) {
  const auto header = request.find_header("x-amz-copy-source-range");
  const auto range = header.and_then(parse_range);
  if (!header || (range && range->end_offset != 0 && range->end_offset != ByteRange().end_offset)) return range;
  return make_error(S3Error::kInvalidArgument, "x-amz-copy-source-range={} is not bytes=FIRST-LAST", *header);
}

pb::CopiedExtent make_copied_extent(S3Request& request, const WriteRequest& write, const ObjectReader& source) {
  const pb::ObjectInfo& object = source.get_object();
  pb::CopiedExtent extent = make_whole_extent(object);
  // The client has chosen the parts' ranges by a size that it read earlier, which only an append can have outdated.
  if (write.multipart_id == 0 || !has_appends(object, object.attributes())) return extent;
  const ClusterVersion& cluster_version = request.objects.get_cluster_version();
  if (!is_feature_enabled(cluster_version, Feature::kKeptObjects)) return extent;  // The DELETE would be refused.
  if (write.part_number == 1 && source.get_start_offset() > 0) {
    extent.set_end_offset(0);  // The copy omits the trip's start.
  } else if (is_feature_enabled(cluster_version, Feature::kCopyRecords)) {
    const std::string destination = request.name.bucket + '/' + request.name.key;
    extent.set_upload_hash(XXH3_64bits_withSeed(destination.data(), destination.size(), write.multipart_id) | 1);
    extent.set_end_offset(source.get_end_offset());
  } else if (!write.is_moved) {
    // The record cannot name the upload, so any part may be its last. check_moved_parts() protects `aws s3 mv`.
    extent.set_end_offset(source.get_end_offset());
  }
  return extent;
}

// `xml` is the response's document, to which the caller then adds the result.
Task<Result<WriteResponse>> write_copy(S3Request& request, const ObjectName& source_name, WriteRequest& write,
                                       CopyBody& body, XmlWriter& xml) {
  TaskScope scope;
  scope.spawn(send_keep_alives(request, xml));
  Result<WriteResponse> response = co_await request.objects.write_object(request.name, write, body);
  // A refusal leaves no record. That of a copy which may exist is not fenced, so `source_name` has no caller.
  if (write.is_self_copy || (!response && !response.error().is_outcome_unknown())) co_return response;
  const ObjectReader& source = *body.get_stored_source();
  const Result<void> recorded =
      co_await record_copy(request, source_name, source.get_object(), make_copied_extent(request, write, source));
  if (recorded || !response) co_return response;
  co_return make_error(ErrorCode::kUnknownOutcome, "the copy was written, but not recorded in its source: {}",
                       recorded.error().message);
}

ReadyOrTask<Result<void>> send_copy_result(S3Request& request, XmlWriter& xml) {
  // send_listing() alone would do, but it can answer 503 for overload, which must mean that nothing was written.
  if (request.get_response_status() == 0) return request.send_xml(xml.finish_document());
  return request.send_listing(xml.finish_document());
}

}  // namespace

Task<Result<void>> copy_object(S3Request& request) {
  ZS_CO_ASSIGN(const ObjectName source_name, parse_copy_source(request));
  ZS_CO_ASSIGN(const auto algorithm,
               parse_checksum_algorithm(request.find_header("x-amz-checksum-algorithm").value_or("")));
  ZS_CO_ASSIGN(const auto reader, co_await open_copy_source(request, source_name, {}));
  ZS_CO_ASSIGN(WriteRequest write, make_copy_operation(request, source_name, reader->get_object()));
  CopyBody body(request.context.hash_workers, *reader,
                algorithm == pb::CHECKSUM_NONE ? reader->get_object().checksum().algorithm() : algorithm);
  XmlWriter xml("CopyObjectResult");
  ZS_CO_ASSIGN(const auto& response, co_await write_copy(request, source_name, write, body, xml));
  const pb::ObjectInfo object = response.object.to_message(write.attributes);
  xml.add_time("LastModified", response.object.get_last_modified_s() * 1000);
  xml.add_text("ETag", quote_etag(format_client_etag(request.name.bucket, request.name.key, object)));
  add_object_checksum_elements(object, xml);
  add_expiration_header(request, object, request.common_headers);
  co_return co_await send_copy_result(request, xml);
}

Task<Result<void>> upload_part_copy(S3Request& request) {
  ZS_CO_ASSIGN(WriteRequest write, parse_part_target(request));
  ZS_CO_ASSIGN(const ObjectName source_name, parse_copy_source(request));
  ZS_CO_ASSIGN(const std::optional<ByteRange> range, parse_copy_range(request));
  ZS_CO_ASSIGN(const auto upload, co_await request.objects.get_multipart(request.name, write.multipart_id));
  ZS_CO_ASSIGN(const auto reader, co_await open_copy_source(request, source_name, range.value_or(ByteRange())));
  if (range && range->end_offset > reader->get_object().size()) {
    co_return make_error(S3Error::kInvalidRange, "x-amz-copy-source-range is outside the source's {} bytes",
                         reader->get_object().size());
  }
  if (source_name == request.name) mark_self_copy(reader->get_object(), write);
  write.includes_source_end = reader->get_end_offset() == reader->get_object().size();
  write.is_moved = is_part_of_move(request);
  CopyBody body(request.context.hash_workers, *reader, upload.checksum().algorithm());
  XmlWriter xml("CopyPartResult");
  ZS_CO_TRY(co_await write_copy(request, source_name, write, body, xml));
  xml.add_time("LastModified", request.context.runtime.get_unix_time_ms());
  xml.add_text("ETag", quote_etag(encode_hex(body.get_digests().md5.view())));
  add_checksum_element(body.get_digests().checksum, xml);
  co_return co_await send_copy_result(request, xml);
}

}  // namespace zonestore::s3_handlers
