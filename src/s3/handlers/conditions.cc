#include "s3/handlers/conditions.h"

#include <algorithm>
#include <charconv>

#include "policy/copy_records.h"
#include "policy/etag.h"
#include "policy/zone_floors.h"
#include "protocol/generation.h"
#include "protocol/object_attributes.h"
#include "range/write_rules.h"
#include "s3/object_etag.h"
#include "s3/timestamp.h"
#include "s3/user_agent.h"

namespace zonestore {
namespace {

bool matches_any_etag(std::string_view list, const ObjectName& name, const pb::ObjectInfo& object,
                      std::optional<uint64_t> range_start_offset) {
  const std::string current_etag = format_etag(object);
  while (!list.empty()) {
    for (const std::string& etag : list_owner_etags(name.bucket, name.key, unquote_etag(take_token(list, ',')))) {
      if (etag == "*" || etag == current_etag) return true;
      if (range_start_offset && matches_current_or_earlier_etag(object, etag, *range_start_offset)) return true;
    }
  }
  return false;
}

// Version 0.2.0 did not record that a key changed twice in a second, and may have written any object that is older than
// the upgrade. This is only for conditions whose failure costs a transfer, as others would refuse every old object.
ObjectFields distrust_old_date(ObjectFields object, const ClusterVersion& cluster_version) {
  object.shares_modified_second |= object.modified_ms < cluster_version.finalization_time_ms;
  return object;
}

// Numbers too large for 63 bits are beyond the end of any object.
std::optional<uint64_t> parse_byte_position(std::string_view text) {
  if (text.empty() || text.find_first_not_of("0123456789") != std::string_view::npos) return std::nullopt;
  return parse_integer<int64_t>(text).value_or(INT64_MAX);
}

void add_etags(const ObjectName& name, std::optional<std::string_view> list,
               google::protobuf::RepeatedPtrField<std::string>& etags) {
  if (list == "") etags.Add("");  // An empty If-Match header must not make a write unconditional.
  while (list && !list->empty()) add_etag(name, take_token(*list, ','), etags);
}

// Whether the reserve of a full cluster could hold a CopyRecord for all of its objects, if they were like `object`.
// It also makes the index store attributes again that several objects have shared.
bool fits_in_reserve(const pb::ObjectInfo& object, bool is_part) {
  constexpr size_t kWholeCopyBytes = 16;
  constexpr size_t kPartCopyBytes = 40;
  return is_within_margin(object.attributes().size() + (is_part ? kPartCopyBytes : kWholeCopyBytes), object.size());
}

}  // namespace

std::string quote_etag(std::string_view etag) {
  std::string quoted(etag.size() + 2, '"');
  etag.copy(quoted.data() + 1, etag.size());
  return quoted;
}

std::string_view unquote_etag(std::string_view text) {
  text = trim_whitespace(text);
  if (text.starts_with("W/")) text.remove_prefix(2);  // A compressing proxy marks ETags as weak.
  const bool is_quoted = text.size() >= 2 && text.front() == '"' && text.back() == '"';
  return is_quoted ? text.substr(1, text.size() - 2) : text;
}

void add_etag(const ObjectName& name, std::string_view text, google::protobuf::RepeatedPtrField<std::string>& etags) {
  for (std::string& etag : list_owner_etags(name.bucket, name.key, unquote_etag(text))) {
    // A protobuf string must be UTF-8, and an empty ETag matches nothing.
    etags.Add(is_valid_utf8(etag) ? std::move(etag) : "");
  }
}

Result<bool> evaluate_read_conditions(const ReadConditions& conditions, const ObjectName& name,
                                      const pb::ObjectInfo& object, const ClusterVersion& cluster_version) {
  const ObjectFields fields = object;
  if (conditions.if_match) {
    if (!matches_any_etag(*conditions.if_match, name, object, conditions.range_start_offset)) {
      // s3fs matches the word "pre-conditions".
      return make_error(S3Error::kPreconditionFailed,
                        "one of the pre-conditions does not hold: If-Match does not name the ETag {}",
                        format_client_etag(name.bucket, name.key, object));
    }
  } else if (conditions.if_unmodified_since) {
    const auto time_s = parse_http_time(*conditions.if_unmodified_since);
    if (!time_s) {
      return make_error(S3Error::kInvalidArgument, "If-Unmodified-Since={} is not an HTTP date",
                        *conditions.if_unmodified_since);
    }
    if (fields.is_modified_since(*time_s)) {
      return make_error(S3Error::kPreconditionFailed, "the object was modified {}at {}",
                        fields.shares_modified_second ? "more than once " : "",
                        format_http_time(fields.modified_ms / 1000));
    }
  }
  if (conditions.if_none_match) return !matches_any_etag(*conditions.if_none_match, name, object, std::nullopt);
  const auto time_s = conditions.if_modified_since.and_then(parse_http_time);
  return !time_s || distrust_old_date(fields, cluster_version).is_modified_since(*time_s) || is_open_trip(object);
}

bool matches_if_range(std::string_view validator, const ObjectName& name, const pb::ObjectInfo& object,
                      const ClusterVersion& cluster_version) {
  if (const auto time_s = parse_http_time(validator)) {
    return distrust_old_date(object, cluster_version).is_identified_by_time(*time_s) && !is_open_trip(object);
  }
  return std::ranges::count(list_owner_etags(name.bucket, name.key, unquote_etag(validator)), format_etag(object)) > 0;
}

Task<Result<void>> record_copy(S3Request& request, ObjectName source, const pb::ObjectInfo& object,
                               pb::CopiedExtent extent) {
  // The complete copy of a closed object matters only to its successor, which inherits no record without the feature.
  if (object.is_final() && extent.end_offset() == object.size() &&
      !is_feature_enabled(request.objects.get_cluster_version(), Feature::kCopyRecords))
    co_return {};
  if (!CopyRecord(object.attributes()).add_extent(extent, object.version())) co_return {};
  const bool may_use_reserve = fits_in_reserve(object, extent.upload_hash() != 0);
  const Result<void> result =
      co_await request.objects.record_moved_size(std::move(source), std::move(extent), may_use_reserve);
  if (has_error(result, ErrorCode::kNoSuchKey)) co_return {};  // The deletion has preceded the copy's response.
  if (!has_error(result, ErrorCode::kPreconditionFailed)) co_return result;
  // The upgrade is not finalized, and the source was replaced or its owner runs 0.4.0. Only `aws s3 mv` is protected.
  if (!is_part_of_move(request)) co_return {};
  co_return make_error(ErrorCode::kObjectChanged, "the source changed while the move read it");
}

Task<Result<void>> prepare_move(S3Request& request, ObjectName source, const pb::ObjectInfo& object) {
  ZS_CO_TRY(check_movable(object, object.attributes()));
  if (!request.authorize_access(kActionDelete, source.bucket, source.key)) co_return {};
  source.caller = &request;
  const Result<void> result = co_await record_copy(request, std::move(source), object, make_whole_extent(object));
  // Moving closed objects must free a full cluster, which also refuses the appends of a successor.
  if (object.is_final() && has_error(result, ErrorCode::kNoSpace)) co_return {};
  co_return result;
}

void add_write_conditions(const S3Request& request, pb::WriteConditions& conditions) {
  add_etags(request.name, request.find_header("if-match"), *conditions.mutable_if_match());
  add_etags(request.name, request.find_header("if-none-match"), *conditions.mutable_if_none_match());
  const auto text = request.find_header(kIfGenerationHeader);
  if (!text) return;
  uint64_t generation = 0;  // No key has it, so a malformed value fails like an outdated one.
  const bool is_valid = std::from_chars(text->begin(), text->end(), generation, 16).ptr == text->end();
  conditions.set_if_generation(is_valid ? generation : 0);
}

bool may_be_copy_of_own_key(const S3Request& request) {
  return may_append_by_overwrite(request) &&
         is_feature_enabled(request.objects.get_cluster_version(), Feature::kCopyRecords);
}

bool names_other_generation(const S3Request& request, bool is_append) {
  pb::WriteConditions conditions;
  add_write_conditions(request, conditions);
  return conditions.has_if_generation() &&
         !matches_generation(conditions.if_generation(), request.generation, is_append);
}

std::string serialize_write_conditions(const S3Request& request) {
  if (!request.find_header("if-match") && !request.find_header("if-none-match") &&
      !request.find_header(kIfGenerationHeader))
    return {};
  pb::WriteConditions conditions;
  add_write_conditions(request, conditions);
  return conditions.SerializeAsString();
}

std::optional<ByteRange> parse_range(std::string_view header) {
  if (!equals_ignoring_case(take_token(header, '='), "bytes") || !header.contains('-')) return std::nullopt;
  const std::string_view first_text = take_token(header, '-');
  const auto first = parse_byte_position(first_text);
  const auto last = parse_byte_position(header);
  if (first && header.empty()) return ByteRange{.start_offset = *first};
  if (first && last && *first <= *last) return ByteRange{.start_offset = *first, .end_offset = *last + 1};
  if (!first_text.empty() || !last) return std::nullopt;
  return *last == 0 ? ByteRange{.end_offset = 0} : ByteRange{.suffix_length = *last};
}

std::optional<ByteRange> resolve_range(const ByteRange& range, uint64_t size) {
  const uint64_t start = range.suffix_length == 0 ? range.start_offset : size - std::min(size, range.suffix_length);
  const uint64_t end = std::min(size, range.end_offset);
  if (start >= end) return std::nullopt;
  return ByteRange{.start_offset = start, .end_offset = end};
}

}  // namespace zonestore
