#include <algorithm>
#include <numeric>
#include <set>

#include "policy/etag.h"
#include "s3/body/checksum.h"
#include "s3/handlers/conditions.h"
#include "s3/handlers/handlers.h"
#include "s3/handlers/object_metadata.h"
#include "s3/limits.h"
#include "s3/object_etag.h"
#include "s3/timestamp.h"
#include "s3/user_agent.h"

namespace zonestore::s3_handlers {
namespace {

// A read starts again if its version is replaced before the response has started.
constexpr int kMaxReadAttempts = 4;

struct Selection {
  std::optional<ByteRange> range;
  uint64_t version = 0;  // If not 0, `range` is a part of this version while it has `part_count` parts.
  uint32_t part_count = 0;
  uint32_t part_index = 0;
  std::optional<uint64_t>
      earlier_size;  // The response describes the object at this size of its If-Match, where `range` ends.
};

// An append turns a multipart object into a single part.
uint32_t get_part_count(const pb::ObjectInfo& object) { return object.is_appended() ? 0 : object.part_count(); }

// Returns an empty checksum if the object has none for the part.
pb::Checksum get_part_checksum(const pb::ObjectInfo& object, const pb::ObjectAttributes& attributes, size_t index) {
  pb::Checksum checksum;
  if (get_part_count(object) == 0 || std::cmp_greater_equal(index, attributes.part_checksums_size())) return checksum;
  checksum.set_algorithm(object.checksum().algorithm());
  checksum.set_value(attributes.part_checksums(static_cast<int>(index)));
  return checksum;
}

Task<Result<Selection>> select_part(S3Request& request) {
  ZS_CO_ASSIGN(const uint32_t part_number, parse_part_number(request));
  if (request.find_header("range")) {
    co_return make_error(S3Error::kInvalidRequest, "a request cannot have both Range and partNumber");
  }
  ZS_CO_ASSIGN(const pb::ObjectInfo object, co_await request.objects.head_object(request.name));
  std::vector<uint64_t> sizes = {object.size()};
  if (get_part_count(object) > 0) {
    ZS_CO_ASSIGN(sizes, co_await request.objects.list_object_parts(request.name, object.version()));
  }
  if (part_number > sizes.size()) {
    co_return make_error(S3Error::kInvalidPart, "partNumber={} exceeds the part count {}", part_number, sizes.size());
  }
  Selection selection{.version = object.version(), .part_count = get_part_count(object), .part_index = part_number - 1};
  if (object.size() == 0) co_return selection;
  const uint64_t end = std::accumulate(sizes.begin(), sizes.begin() + part_number, uint64_t{0});
  // The only part of a trip includes the appends that precede the read.
  selection.range = selection.part_count == 0
                        ? ByteRange()
                        : ByteRange{.start_offset = end - sizes[part_number - 1], .end_offset = end};
  co_return selection;
}

HttpHeaders make_object_headers(const S3Request& request, const pb::ObjectInfo& object,
                                bool is_at_earlier_size = false) {
  HttpHeaders headers = request.make_headers();
  headers.add_header("Last-Modified", format_http_time(ObjectFields(object).get_last_modified_s()));
  if (object.is_final() && !is_at_earlier_size) headers.add_header(kFinalHeader, "true");
  return headers;
}

struct ResponseHead {
  int status = 200;
  HttpHeaders headers;
  uint64_t content_length = 0;
};

Result<ResponseHead> make_response_head(S3Request& request, const pb::ObjectInfo& object, const Selection& selection) {
  if (selection.version != 0 &&
      (selection.version != object.version() || selection.part_count != get_part_count(object))) {
    return make_error(ErrorCode::kObjectChanged, "the object's parts changed during the request");
  }
  ReadConditions conditions = parse_read_conditions(request);
  if (request.http.method == "GET" && selection.range) {
    const uint64_t start_offset =
        resolve_range(*selection.range, object.size()).value_or(*selection.range).start_offset;
    if (accepts_earlier_etag(request, start_offset)) conditions.range_start_offset = start_offset;
  }
  ZS_ASSIGN(const bool is_modified,
            evaluate_read_conditions(conditions, request.name, object, request.objects.get_cluster_version()));
  ZS_ASSIGN(HttpHeaders headers,
            make_content_headers(request, object, selection.earlier_size ? conditions.if_match : std::nullopt));
  ResponseHead head{.headers = std::move(headers), .content_length = object.size()};
  head.headers.add_header("Accept-Ranges", "bytes");
  if (!is_modified) return ResponseHead{.status = 304, .headers = std::move(head.headers)};

  if (selection.range && selection.version != 0 && selection.range->start_offset == selection.range->end_offset) {
    head.status = 206;  // The last part may be empty, which Content-Range cannot express.
    head.content_length = 0;
  } else if (selection.range) {
    const std::optional<ByteRange> range = resolve_range(*selection.range, object.size());
    if (!range) return make_range_error(request, object);
    head.status = 206;
    head.content_length = range->end_offset - range->start_offset;
    request.log_range(range->start_offset, range->end_offset);
    head.headers.add_header("Content-Range", fmt::format("bytes {}-{}/{}", range->start_offset, range->end_offset - 1,
                                                         selection.earlier_size.value_or(object.size())));
  }
  if (selection.version != 0 && get_part_count(object) > 0) {
    head.headers.add_header("x-amz-mp-parts-count", get_part_count(object));
  }
  if (!equals_ignoring_case(request.find_header("x-amz-checksum-mode").value_or(""), "ENABLED")) return head;
  // SDKs compare the checksum with the bytes that they receive, even those of a partial response.
  pb::Checksum part_checksum;
  if (selection.version != 0) {
    ZS_ASSIGN(const pb::ObjectAttributes& attributes, decode_object_attributes(object));
    part_checksum = get_part_checksum(object, attributes, selection.part_index);
  }
  if (!part_checksum.value().empty()) {
    add_checksum_header(part_checksum, head.headers);
    head.headers.add_header("x-amz-checksum-type", get_checksum_type(object.checksum()));
  } else if (head.content_length == object.size()) {
    add_object_checksum_headers(object, head.headers);
  }
  return head;
}

Task<Result<void>> stream_object(S3Request& request, ObjectReader& reader, ResponseHead head) {
  ZS_CO_TRY(request.ticket.reserve_body(head.content_length));
  reader.retain_version();
  uint64_t offset = 0;
  do {
    const bool is_paced = !request.ticket.try_admit_read_ahead(offset, head.content_length);
    reader.set_paced(is_paced);
    if (is_paced) co_await request.ticket.wait_for_read_turn(offset);
    ZS_CO_ASSIGN(BufferChain bytes, co_await reader.read_next());
    if (bytes.empty() ? offset < head.content_length : bytes.size() > head.content_length - offset)
      co_return make_error(ErrorCode::kInternal, "the reader did not return content_length={} bytes",
                           head.content_length);
    // The first read precedes the response head, so that its failure gets a status code.
    if (offset == 0) request.start_response(head.status, std::exchange(head.headers, {}), head.content_length);
    offset += bytes.size();
    request.context.transfers.count_read_bytes(request.name.bucket, bytes.size());
    ZS_CO_TRY(co_await request.write_body(std::move(bytes)));
  } while (offset < head.content_length);
  co_return {};
}

// Returns the earlier size of the object at which the open-ended `range` ends for this client, if any.
std::optional<uint64_t> find_download_size(const S3Request& request, const pb::ObjectInfo& object,
                                           const ByteRange& range) {
  if (range.end_offset != ByteRange().end_offset || range.suffix_length != 0 || !expects_size_of_etag(request))
    return std::nullopt;
  const std::string_view client_etag = unquote_etag(request.find_header("if-match").value_or(""));
  for (const std::string& etag : list_owner_etags(request.name.bucket, request.name.key, client_etag)) {
    const auto size = find_size_of_etag(object, etag);
    if (size && range.start_offset < *size && *size < object.size()) return size;
  }
  return std::nullopt;
}

Task<Result<void>> send_object(S3Request& request, Selection selection) {
  std::unique_ptr<ObjectReader> reader;
  pb::ObjectInfo object_without_reader;
  const auto validator = selection.range ? request.find_header("if-range") : std::nullopt;
  if (request.http.method == "GET") {
    ZS_CO_ASSIGN(reader, co_await request.objects.open_object(request.name, selection.range.value_or(ByteRange())));
    if (validator &&
        !matches_if_range(*validator, request.name, reader->get_object(), request.objects.get_cluster_version())) {
      selection = {};
      ZS_CO_ASSIGN(reader, co_await request.objects.open_object(request.name, {}));
    }
    if (const std::optional<ByteRange> range = selection.range) {
      if (const auto size = find_download_size(request, reader->get_object(), *range)) {
        const uint64_t version = reader->get_object().version();
        const ByteRange closed_range{.start_offset = range->start_offset, .end_offset = *size};
        selection = {.range = closed_range, .earlier_size = size};
        ZS_CO_ASSIGN(reader, co_await request.objects.open_object(request.name, closed_range));
        if (reader->get_object().version() != version)
          co_return make_error(ErrorCode::kObjectChanged, "the object was replaced during the request");
      }
    }
  } else {
    ZS_CO_ASSIGN(object_without_reader, co_await request.objects.head_object(request.name));
    if (validator &&
        !matches_if_range(*validator, request.name, object_without_reader, request.objects.get_cluster_version()))
      selection = {};
  }
  const pb::ObjectInfo& object = reader ? reader->get_object() : object_without_reader;
  // The CRT transfer client downloads an empty object by HEAD alone.
  if ((reader || object.size() == 0) && is_part_of_move(request))
    ZS_CO_TRY(co_await prepare_move(request, request.name, object));
  ZS_CO_ASSIGN(ResponseHead head, make_response_head(request, object, selection));
  add_expiration_header(request, object, head.headers);
  if (reader && head.content_length > 0) co_return co_await stream_object(request, *reader, std::move(head));
  request.start_response(head.status, std::move(head.headers), head.content_length);
  co_return {};
}

Task<Result<void>> add_object_parts(S3Request& request, const pb::ObjectInfo& object, XmlWriter& xml) {
  const auto max_count = parse_integer<uint32_t>(request.find_header("x-amz-max-parts").value_or("1000"));
  const auto marker = parse_integer<uint32_t>(request.find_header("x-amz-part-number-marker").value_or("0"));
  if (!max_count || !marker) {
    co_return make_error(S3Error::kInvalidArgument, "x-amz-max-parts and x-amz-part-number-marker must be integers");
  }
  ZS_CO_ASSIGN(const auto sizes, co_await request.objects.list_object_parts(request.name, object.version()));
  ZS_CO_ASSIGN(const pb::ObjectAttributes attributes, decode_object_attributes(object));
  const size_t end = std::min(sizes.size(), size_t{*marker} + std::min(*max_count, kMaxPageEntryCount));
  xml.open_element("ObjectParts");
  xml.add_number("PartsCount", sizes.size());
  xml.add_number("PartNumberMarker", *marker);
  xml.add_number("NextPartNumberMarker", end);
  xml.add_number("MaxParts", *max_count);
  xml.add_boolean("IsTruncated", end < sizes.size());
  for (size_t index = *marker; index < end; ++index) {
    xml.open_element("Part");
    xml.add_number("PartNumber", index + 1);
    xml.add_number("Size", sizes[index]);
    add_checksum_element(get_part_checksum(object, attributes, index), xml);
    xml.close_element("Part");
  }
  xml.close_element("ObjectParts");
  co_return {};
}

}  // namespace

ReadConditions parse_read_conditions(const S3Request& request) {
  return {.if_match = request.find_header("if-match"),
          .if_none_match = request.find_header("if-none-match"),
          .if_modified_since = request.find_header("if-modified-since"),
          .if_unmodified_since = request.find_header("if-unmodified-since")};
}

Result<HttpHeaders> make_content_headers(S3Request& request, const pb::ObjectInfo& object,
                                         std::optional<std::string_view> earlier_etag) {
  ZS_ASSIGN(const pb::ObjectAttributes& attributes, decode_valid_attributes(object));
  HttpHeaders headers = make_object_headers(request, object, earlier_etag.has_value());
  const std::string etag = earlier_etag ? std::string(unquote_etag(*earlier_etag))
                                        : format_client_etag(request.name.bucket, request.name.key, object);
  headers.add_header("ETag", quote_etag(etag));
  if (!object.is_appended()) {
    headers.add_header(kVersionEtagHeader,
                       quote_etag(format_version_etag(request.name.bucket, request.name.key, object)));
  }
  add_attribute_headers(request, attributes, headers);
  return headers;
}

std::unexpected<Error> make_range_error(S3Request& request, const pb::ObjectInfo& object) {
  if (object.is_final()) request.common_headers.add_header(kFinalHeader, "true");
  request.common_headers.add_header("Content-Range", fmt::format("bytes */{}", object.size()));
  // The AWS CRT starts every download with a range, and recognizes an empty object by ActualObjectSize.
  request.error_elements = {{"RangeRequested", std::string(request.find_header("range").value_or(""))},
                            {"ActualObjectSize", std::to_string(object.size())}};
  return make_error(S3Error::kInvalidRange, "the range is outside the object's {} bytes", object.size());
}

Task<Result<void>> get_object(S3Request& request) {
  ZS_CO_ASSIGN(const bool follows, is_follow_request(request));
  if (follows) co_return co_await follow_object(request);
  for (int attempt = 1;; ++attempt) {
    Result<Selection> selection = Selection{.range = request.find_header("range").and_then(parse_range)};
    if (request.find_parameter("partNumber")) selection = co_await select_part(request);
    Result<void> sent = selection ? co_await send_object(request, *selection) : std::unexpected(selection.error());
    const bool may_retry = has_error(sent, ErrorCode::kObjectChanged) && request.get_response_status() == 0;
    if (!may_retry || attempt == kMaxReadAttempts) co_return sent;
  }
}

Task<Result<void>> get_object_attributes(S3Request& request) {
  std::set<std::string_view> names;
  for (auto [header_name, list] : request.get_headers()) {
    while (header_name == "x-amz-object-attributes" && !list.empty()) {
      names.insert(trim_whitespace(take_token(list, ',')));
    }
  }
  const std::set<std::string_view> valid_names = {"Checksum", "ETag", "ObjectParts", "ObjectSize", "StorageClass"};
  if (names.empty() || !std::ranges::includes(valid_names, names)) {
    co_return make_error(names.empty() ? S3Error::kInvalidRequest : S3Error::kInvalidArgument,
                         "x-amz-object-attributes must list Checksum, ETag, ObjectParts, ObjectSize or StorageClass");
  }
  ZS_CO_ASSIGN(const pb::ObjectInfo object, co_await request.objects.head_object(request.name));
  ZS_CO_ASSIGN(const bool is_modified, evaluate_read_conditions(parse_read_conditions(request), request.name, object,
                                                                request.objects.get_cluster_version()));
  if (!is_modified) co_return co_await request.send_response(304, make_object_headers(request, object));
  XmlWriter xml("GetObjectAttributesResponse");
  if (names.contains("ETag")) xml.add_text("ETag", format_client_etag(request.name.bucket, request.name.key, object));
  if (names.contains("Checksum") && !object.checksum().value().empty()) {
    xml.open_element("Checksum");
    add_object_checksum_elements(object, xml);
    xml.close_element("Checksum");
  }
  if (names.contains("ObjectParts") && get_part_count(object) > 0) {
    ZS_CO_TRY(co_await add_object_parts(request, object, xml));
  }
  if (names.contains("StorageClass")) xml.add_text("StorageClass", "STANDARD");
  if (names.contains("ObjectSize")) xml.add_number("ObjectSize", object.size());
  co_return co_await request.send_response(200, make_object_headers(request, object), xml.finish_document());
}

}  // namespace zonestore::s3_handlers
