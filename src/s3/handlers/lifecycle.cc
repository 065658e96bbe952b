#include <set>

#include "lifecycle/lifecycle_rules.h"
#include "s3/body/request_body.h"
#include "s3/handlers/bucket_documents.h"
#include "s3/handlers/handlers.h"
#include "s3/handlers/object_metadata.h"
#include "s3/timestamp.h"

// A misread rule deletes data, so unknown and repeated elements are errors.
namespace zonestore::s3_handlers {
namespace {

constexpr std::string_view kDocumentName = "lifecycle";
constexpr std::string_view kRootName = "LifecycleConfiguration";
constexpr size_t kMaxRuleIdLength = 255;
constexpr int64_t kSecondsPerDay = 86400;

Result<void> check_configuration_structure(pugi::xml_node root) {
  return check_structure(
      root, {{kRootName, {"Rule*"}},
             {"Rule",
              {"ID", "Status", "Prefix", "Filter", "Expiration", "Transition*", "AbortIncompleteMultipartUpload",
               "NoncurrentVersionExpiration", "NoncurrentVersionTransition*"}},
             {"Filter", {"And", "Prefix", "Tag", "ObjectSizeGreaterThan", "ObjectSizeLessThan"}},
             {"And", {"Prefix", "Tag*", "ObjectSizeGreaterThan", "ObjectSizeLessThan"}},
             {"Tag", {"Key", "Value"}},
             {"Expiration", {"Days", "Date", "ExpiredObjectDeleteMarker"}},
             {"Transition", {"Days", "Date", "StorageClass"}},
             {"AbortIncompleteMultipartUpload", {"DaysAfterInitiation"}},
             {"NoncurrentVersionExpiration", {"NoncurrentDays", "NewerNoncurrentVersions"}},
             {"NoncurrentVersionTransition", {"NoncurrentDays", "NewerNoncurrentVersions", "StorageClass"}}});
}

// Returns nothing if `element` is absent.
template <typename T>
Result<std::optional<T>> parse_number_element(pugi::xml_node element, T min_value) {
  if (element.empty()) return std::nullopt;
  const auto number = parse_integer<T>(trim_whitespace(element.child_value()));
  if (!number) return make_error(S3Error::kMalformedXML, "{} is not an integer", element.name());
  if (*number >= min_value) return number;
  return make_error(S3Error::kInvalidArgument, "{}={} is less than {}", element.name(), *number, min_value);
}

Result<int64_t> parse_midnight(std::string_view text) {
  const auto time_s = parse_iso_time(text);
  if (time_s && *time_s % kSecondsPerDay == 0) return *time_s;
  return make_error(S3Error::kInvalidArgument, "Date={} is not midnight UTC in ISO 8601 format", text);
}

Result<void> parse_filter(pugi::xml_node filter, pb::LifecycleRule& rule) {
  if (filter.first_child() != filter.last_child()) {
    return make_error(S3Error::kMalformedXML, "a Filter with several conditions needs And");
  }
  if (!filter.child("And").empty()) filter = filter.child("And");
  rule.set_prefix(filter.child_value("Prefix"));
  for (const pugi::xml_node tag : filter.children("Tag")) ZS_TRY(parse_tag_element(tag, *rule.mutable_tags()));
  ZS_TRY(validate_tags(*rule.mutable_tags(), kMaxObjectTagCount));
  ZS_ASSIGN(const auto lower_bound, parse_number_element<int64_t>(filter.child("ObjectSizeGreaterThan"), 0));
  ZS_ASSIGN(const auto upper_bound,
            parse_number_element<int64_t>(filter.child("ObjectSizeLessThan"), lower_bound.value_or(1)));
  if (lower_bound) rule.set_size_greater_than(*lower_bound);
  if (upper_bound) rule.set_size_less_than(*upper_bound);
  return {};
}

Result<void> parse_expiration(pugi::xml_node expiration, pb::LifecycleRule& rule) {
  if (expiration.first_child().empty() || expiration.first_child() != expiration.last_child()) {
    return make_error(S3Error::kMalformedXML, "Expiration needs one of Days, Date and ExpiredObjectDeleteMarker");
  }
  ZS_ASSIGN(const auto day_count, parse_number_element(expiration.child("Days"), 1));
  if (day_count) rule.set_expiration_days(*day_count);
  if (const auto date = find_child_text(expiration, "Date")) {
    ZS_ASSIGN(const int64_t time_s, parse_midnight(*date));
    rule.set_expiration_date_ms(time_s * 1000);
  }
  return {};
}

// Actions on noncurrent versions and delete markers are accepted: as in any unversioned bucket, they never apply.
Result<void> parse_rule_actions(pugi::xml_node element, pb::LifecycleRule& rule) {
  if (const auto date = find_child_text(element.child("Transition"), "Date")) ZS_TRY(parse_midnight(*date));
  if (!element.child("Transition").empty() || !element.child("NoncurrentVersionTransition").empty()) {
    return make_error(S3Error::kNotImplemented, "transitions are not implemented: STANDARD is the only storage class");
  }
  const pugi::xml_node expiration = element.child("Expiration");
  const pugi::xml_node abort = element.child("AbortIncompleteMultipartUpload");
  if (expiration.empty() && abort.empty() && element.child("NoncurrentVersionExpiration").empty()) {
    return make_error(S3Error::kInvalidRequest, "a Rule needs at least one action");
  }
  if (!expiration.empty()) ZS_TRY(parse_expiration(expiration, rule));
  if (abort.empty()) return {};
  ZS_ASSIGN(const auto day_count, parse_number_element(abort.child("DaysAfterInitiation"), 1));
  if (!day_count || !rule.tags().empty() || rule.has_size_greater_than() || rule.has_size_less_than()) {
    return make_error(S3Error::kInvalidRequest,
                      "AbortIncompleteMultipartUpload needs DaysAfterInitiation, and no tag or size filter");
  }
  rule.set_abort_upload_days(*day_count);
  return {};
}

Result<pb::LifecycleRule> parse_rule(pugi::xml_node element) {
  const std::string_view status = element.child_value("Status");
  const bool has_prefix = !element.child("Prefix").empty();
  if ((status != "Enabled" && status != "Disabled") || has_prefix != element.child("Filter").empty()) {
    return make_error(S3Error::kMalformedXML, "a Rule needs Status Enabled or Disabled, and either Filter or Prefix");
  }
  pb::LifecycleRule rule;
  rule.set_id(element.child_value("ID"));
  if (rule.id().size() > kMaxRuleIdLength) {
    return make_error(S3Error::kInvalidArgument, "a rule ID has at most {} bytes", kMaxRuleIdLength);
  }
  rule.set_is_enabled(status == "Enabled");
  rule.set_prefix(element.child_value("Prefix"));
  if (!has_prefix) ZS_TRY(parse_filter(element.child("Filter"), rule));
  ZS_TRY(parse_rule_actions(element, rule));
  return rule;
}

std::optional<int64_t> get_expiration_time_s(const pb::LifecycleRule& rule, const pb::ObjectInfo& object) {
  if (rule.has_expiration_date_ms()) return rule.expiration_date_ms() / 1000;
  if (!rule.has_expiration_days()) return std::nullopt;
  return (object.modified_ms() / 1000) + 1 + (rule.expiration_days() * kSecondsPerDay);
}

}  // namespace

Task<Result<void>> put_bucket_lifecycle(S3Request& request) {
  ZS_CO_ASSIGN(const std::string text, co_await read_document(request));
  pugi::xml_document document;
  ZS_CO_ASSIGN(const pugi::xml_node root, parse_xml(document, text, kRootName));
  ZS_CO_TRY(check_configuration_structure(root));
  ZS_CO_TRY(check_characters(root));
  google::protobuf::RepeatedPtrField<pb::LifecycleRule> rules;
  std::set<std::string> ids;
  for (pugi::xml_node element : root.children("Rule")) {
    if (std::string_view(element.child_value("ID")).empty()) {
      element.remove_child("ID");
      element.prepend_child("ID").text() = fmt::format("{:016x}", request.context.runtime.generate_random()).c_str();
    }
    ZS_CO_ASSIGN(pb::LifecycleRule rule, parse_rule(element));
    if (!ids.insert(rule.id()).second) co_return make_error(S3Error::kInvalidArgument, "ID={} is repeated", rule.id());
    rules.Add(std::move(rule));
  }
  if (rules.empty()) co_return make_error(S3Error::kMalformedXML, "LifecycleConfiguration needs a Rule");
  const auto set_rules = [&](pb::BucketSettings& settings) { *settings.mutable_lifecycle_rules() = rules; };
  ZS_CO_TRY(co_await store_bucket_document(request, kDocumentName, serialize_xml(root), set_rules));
  co_return co_await request.send_status(200);
}

Task<Result<void>> get_bucket_lifecycle(S3Request& request) {
  return send_bucket_document(request, kDocumentName, kRootName, S3Error::kNoSuchLifecycleConfiguration);
}

Task<Result<void>> delete_bucket_lifecycle(S3Request& request) {
  ZS_CO_TRY(co_await store_bucket_document(request, kDocumentName, "", &pb::BucketSettings::clear_lifecycle_rules));
  co_return co_await request.send_status(204);
}

void add_expiration_header(S3Request& request, const pb::ObjectInfo& object, HttpHeaders& headers) {
  const auto bucket = request.objects.find_cached_bucket(request.name.bucket);
  if (!bucket) return;
  LifecycleRuleMatcher matcher(request.name.key, object);
  const pb::LifecycleRule* earliest_rule = nullptr;
  int64_t earliest_time_s = 253402300800;  // The year 10000, which an HTTP date cannot express.
  for (const pb::LifecycleRule& rule : bucket->settings().lifecycle_rules()) {
    const auto time_s = get_expiration_time_s(rule, object);
    if (!time_s || *time_s >= earliest_time_s || !matcher.matches_rule(rule)) continue;
    earliest_rule = &rule;
    earliest_time_s = *time_s;
  }
  if (earliest_rule == nullptr) return;
  std::string value = fmt::format(R"(expiry-date="{}", rule-id=")", format_http_time(earliest_time_s));
  append_percent_encoded(value, earliest_rule->id(), /*keep_slashes=*/true);
  headers.add_header("x-amz-expiration", value + '"');
}

}  // namespace zonestore::s3_handlers
