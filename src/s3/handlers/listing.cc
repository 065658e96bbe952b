#include <fmt/format.h>

#include <algorithm>

#include "s3/body/checksum.h"
#include "s3/handlers/handlers.h"
#include "s3/handlers/keep_alive.h"
#include "s3/limits.h"
#include "s3/object_etag.h"
#include "s3/timestamp.h"

namespace zonestore::s3_handlers {
namespace {

constexpr size_t kTypicalEntrySize = 320;
// A continuation token is the base64 encoding of this prefix and the last entry.
constexpr std::string_view kTokenPrefix = "v1:";

// The parameters, the page and the XML elements that all four listings share.
class Listing {
 public:
  explicit Listing(S3Request& request, std::string_view root_name) : xml(root_name), request_(request) {}

  std::string_view get_parameter(std::string_view name) const { return request_.find_parameter(name).value_or(""); }

  Result<ListQuery> parse_list_query(std::string_view max_count_name, std::string_view start_after) {
    ZS_ASSIGN(requested_count, request_.parse_count_parameter(max_count_name, kMaxPageEntryCount));
    const auto encoding = request_.find_parameter("encoding-type");
    if (encoding && *encoding != "url") {
      return make_error(S3Error::kInvalidArgument, "encoding-type={} is not url", *encoding);
    }
    is_url_encoded_ = encoding.has_value();
    // Bytes beyond the longest key cannot change the result.
    const auto truncate = [](std::string_view text) { return std::string(text.substr(0, kMaxKeyLength + 1)); };
    return ListQuery{.bucket = request_.name.bucket,
                     .prefix = truncate(get_parameter("prefix")),
                     .delimiter = truncate(get_parameter("delimiter")),
                     .start_after = truncate(start_after),
                     .max_count = std::clamp(requested_count, 1U, kMaxPageEntryCount),
                     .report_progress = [this] { return report_progress(); }};
  }

  Task<Result<void>> load_objects(std::string_view start_after) {
    ZS_CO_ASSIGN(ListQuery query, parse_list_query("max-keys", start_after));
    ZS_CO_TRY(set_page(co_await request_.objects.list_objects(std::move(query))));
    xml.add_text("Name", request_.name.bucket);
    xml.add_number("MaxKeys", requested_count);
    co_return {};
  }

  Result<void> set_page(Result<ListPage> result) {
    ZS_ASSIGN(page, std::move(result));
    if (requested_count == 0) page = {};
    xml.get_output().reserve((page.entries.size() + 2) * kTypicalEntrySize);
    if (!get_parameter("delimiter").empty()) add_key("Delimiter", get_parameter("delimiter"));
    if (is_url_encoded_) xml.add_text("EncodingType", "url");
    xml.add_boolean("IsTruncated", page.is_truncated);
    return {};
  }

  // Returns the entry after which the next page starts, if any.
  std::optional<pb::ListEntry> find_next_marker() const {
    return page.is_truncated && !page.entries.empty() ? std::optional(page.entries.get_last_entry()) : std::nullopt;
  }

  void add_key(std::string_view element_name, std::string_view key) {
    xml.open_element(element_name);
    append_key(key);
    xml.close_element(element_name);
  }

  // Calls `visitor` with each object or upload, and keeps the common prefixes for send_result().
  void visit_entries(const auto& visitor) {
    for (const pb::ListEntry& entry : page.entries) {
      if (entry.value_case() == pb::ListEntry::VALUE_NOT_SET) {
        common_prefixes_.push_back(entry.key());
      } else {
        visitor(entry);
      }
    }
  }

  // `extra_markup` is added to each object's element.
  void add_objects(std::string_view element_name, std::string_view extra_markup, bool has_owner) {
    const std::string start_markup = fmt::format("<{}><Key>", element_name);
    const std::string end_markup =
        fmt::format("<StorageClass>STANDARD</StorageClass>{}</{}>", extra_markup, element_name);
    visit_entries([&](const pb::ListEntry& entry) {
      xml.append_markup(start_markup);
      append_key(entry.key());
      append_object_fields(entry.key(), entry.object());
      if (has_owner) xml.add_account("Owner");
      xml.append_markup(end_markup);
    });
  }

  Task<Result<void>> send_result() {
    for (const std::string& prefix : common_prefixes_) {
      xml.open_element("CommonPrefixes");
      add_key("Prefix", prefix);
      xml.close_element("CommonPrefixes");
    }
    if (xml.has_replaced_text()) {
      co_return make_error(S3Error::kInvalidArgument,
                           "a parameter cannot be represented in XML; list with encoding-type=url");
    }
    co_return co_await request_.send_listing(xml.finish_document());
  }

  XmlWriter xml;
  ListPage page;
  uint32_t requested_count = 0;

 private:
  // A page may follow any number of deleted trips, and s3cmd and s3fs take an empty truncated page for the last one.
  Task<Result<void>> report_progress() {
    const TimePoint now = request_.context.runtime.get_time();
    // So slow a step has waited for an owner. The next may fail, and clients retry a 503 more often than a close.
    if (now - std::exchange(step_time_, now) >= kKeepAliveInterval && request_.get_response_status() == 0)
      keep_alive_time_ = now;
    if (now < keep_alive_time_ + kKeepAliveInterval) co_return {};
    keep_alive_time_ = now;
    co_return co_await send_keep_alive(request_, xml);
  }

  void append_key(std::string_view key) {
    if (is_url_encoded_) {
      append_percent_encoded(xml.get_output(), key, /*keep_slashes=*/true);
    } else {
      // As in S3. pyarrow accepts any character, and rclone asks for URL encoding only after a syntax error.
      xml.append_text(key, /*keeps_characters=*/true);
    }
  }

  // This runs 1,000 times per page, so adjacent tags are appended together.
  void append_object_fields(std::string_view key, const pb::ObjectInfo& object) {
    std::string& output = xml.get_output();
    xml.append_markup("</Key><LastModified>");
    append_iso_time(output, object.modified_ms() - (int64_t{object.date_lag_s()} * 1000));
    xml.append_markup("</LastModified><ETag>&quot;");
    xml.append_markup(format_client_etag(request_.name.bucket, key, object));
    xml.append_markup("&quot;</ETag><Size>");
    const fmt::format_int size(object.size());
    output.append(size.data(), size.size());
    xml.append_markup("</Size>");
    if (object.checksum().algorithm() == pb::CHECKSUM_NONE) return;
    xml.append_markup("<ChecksumAlgorithm>");
    xml.append_markup(get_checksum_definition(object.checksum().algorithm()).name);
    xml.append_markup("</ChecksumAlgorithm><ChecksumType>");
    xml.append_markup(get_checksum_type(object.checksum()));
    xml.append_markup("</ChecksumType>");
  }

  S3Request& request_;
  TimePoint keep_alive_time_ = request_.context.runtime.get_time();
  TimePoint step_time_ = keep_alive_time_;  // When the last range request began.
  bool is_url_encoded_ = false;
  std::vector<std::string> common_prefixes_;
};

// Returns whether `text` is valid in XML and unchanged by URL decoding.
bool is_safe_without_encoding(std::string_view text) {
  return is_xml_text(text) && text.find_first_of("%+") == std::string_view::npos;
}

}  // namespace

Task<Result<void>> list_objects(S3Request& request) {
  Listing listing(request, "ListBucketResult");
  const std::string_view marker = listing.get_parameter("marker");
  ZS_CO_TRY(co_await listing.load_objects(marker));
  // Some SDKs decode this element and botocore does not.
  if (const std::string_view prefix = listing.get_parameter("prefix"); is_safe_without_encoding(prefix)) {
    listing.xml.add_text("Prefix", prefix);
  } else {
    listing.add_key("Prefix", prefix);
  }
  listing.add_key("Marker", marker);
  const std::optional next = listing.find_next_marker();
  if (next && !listing.get_parameter("delimiter").empty()) listing.add_key("NextMarker", next->key());
  listing.add_objects("Contents", "", /*has_owner=*/true);
  co_return co_await listing.send_result();
}

Task<Result<void>> list_objects_v2(S3Request& request) {
  Listing listing(request, "ListBucketResult");
  const auto token = request.find_parameter("continuation-token");
  const std::string_view start_after = listing.get_parameter("start-after");
  std::string position(start_after);
  if (token && !token->empty()) {
    position = decode_base64(*token).value_or("");
    if (!position.starts_with(kTokenPrefix)) {
      co_return make_error(S3Error::kInvalidArgument, "the continuation token is invalid");
    }
    position.erase(0, kTokenPrefix.size());
  }
  ZS_CO_TRY(co_await listing.load_objects(position));
  listing.add_key("Prefix", listing.get_parameter("prefix"));
  listing.xml.add_number("KeyCount", listing.page.entries.size());
  if (!start_after.empty()) listing.add_key("StartAfter", start_after);
  if (token) listing.xml.add_text("ContinuationToken", *token);
  if (const std::optional next = listing.find_next_marker()) {
    listing.xml.add_text("NextContinuationToken", encode_base64(std::string(kTokenPrefix) + next->key()));
  }
  listing.add_objects("Contents", "", equals_ignoring_case(listing.get_parameter("fetch-owner"), "true"));
  co_return co_await listing.send_result();
}

Task<Result<void>> list_object_versions(S3Request& request) {
  Listing listing(request, "ListVersionsResult");
  const std::string_view marker = listing.get_parameter("key-marker");
  const std::string_view version_marker = listing.get_parameter("version-id-marker");
  if (!version_marker.empty() && (marker.empty() || version_marker != "null")) {
    co_return make_error(S3Error::kInvalidArgument, "version-id-marker must be null and needs a key-marker");
  }
  ZS_CO_TRY(co_await listing.load_objects(marker));
  listing.add_key("Prefix", listing.get_parameter("prefix"));
  listing.add_key("KeyMarker", marker);
  listing.xml.add_text("VersionIdMarker", version_marker);
  if (const std::optional next = listing.find_next_marker()) {
    listing.add_key("NextKeyMarker", next->key());
    listing.xml.add_text("NextVersionIdMarker", "null");
  }
  listing.add_objects("Version", "<VersionId>null</VersionId><IsLatest>true</IsLatest>", /*has_owner=*/true);
  co_return co_await listing.send_result();
}

Task<Result<void>> list_multipart_uploads(S3Request& request) {
  Listing listing(request, "ListMultipartUploadsResult");
  XmlWriter& xml = listing.xml;
  const std::string_view marker = listing.get_parameter("key-marker");
  const std::string_view upload_marker = marker.empty() ? "" : listing.get_parameter("upload-id-marker");
  ZS_CO_ASSIGN(ListQuery query, listing.parse_list_query("max-uploads", marker));
  if (!upload_marker.empty()) {
    const auto id = parse_integer<uint64_t>(upload_marker, 16);
    if (!id) co_return make_error(S3Error::kInvalidArgument, "upload-id-marker={} is invalid", upload_marker);
    query.start_after_upload = *id;
  }
  ZS_CO_TRY(listing.set_page(co_await request.objects.list_multipart_uploads(std::move(query))));
  xml.add_text("Bucket", request.name.bucket);
  xml.add_number("MaxUploads", std::min(listing.requested_count, kMaxPageEntryCount));
  listing.add_key("Prefix", listing.get_parameter("prefix"));
  listing.add_key("KeyMarker", marker);
  xml.add_text("UploadIdMarker", upload_marker);
  if (const std::optional next = listing.find_next_marker()) {
    listing.add_key("NextKeyMarker", next->key());
    xml.add_text("NextUploadIdMarker", next->has_upload() ? format_upload_id(next->upload().id().version()) : "");
  }
  listing.visit_entries([&](const pb::ListEntry& entry) {
    xml.open_element("Upload");
    listing.add_key("Key", entry.key());
    add_upload_elements(entry.upload(), xml);
    xml.add_time("Initiated", entry.upload().created_ms());
    xml.close_element("Upload");
  });
  co_return co_await listing.send_result();
}

}  // namespace zonestore::s3_handlers
