#include <algorithm>
#include <set>

#include "protocol/events.h"
#include "s3/body/request_body.h"
#include "s3/events/webhook_client.h"
#include "s3/handlers/bucket_documents.h"
#include "s3/handlers/handlers.h"
#include "s3/text.h"

namespace zonestore::s3_handlers {
namespace {

constexpr std::string_view kDocumentName = "notification";
constexpr std::string_view kRootName = "NotificationConfiguration";
constexpr int kMaxRuleCount = 100;
constexpr size_t kMaxRuleIdSize = 255;
// Each manifest of the bucket's ranges contains the rules.
constexpr size_t kMaxRuleBytes = size_t{16} << 10;

Result<void> check_configuration_structure(pugi::xml_node root) {
  for (const char* name : {"TopicConfiguration", "CloudFunctionConfiguration", "EventBridgeConfiguration"}) {
    if (root.child(name).empty()) continue;
    return make_error(S3Error::kNotImplemented, "{} is not implemented; use a QueueConfiguration with the ARN {}NAME",
                      name, kWebhookArnPrefix);
  }
  return check_structure(root, {{kRootName, {"QueueConfiguration*"}},
                                {"QueueConfiguration", {"Id", "Queue", "Event*", "Filter"}},
                                {"Filter", {"S3Key"}},
                                {"S3Key", {"FilterRule*"}},
                                {"FilterRule", {"Name", "Value"}}});
}

// Returns the mask of the types that a name such as s3:ObjectCreated:* selects.
Result<uint32_t> parse_event_name(std::string_view name) {
  uint32_t type_mask = 0;
  for (size_t type = 0; type < kEventNames.size(); ++type) {
    const std::string_view category = kEventNames[type].substr(0, kEventNames[type].find(':'));
    if (name == fmt::format("s3:{}", kEventNames[type]) || name == fmt::format("s3:{}:*", category))
      type_mask |= 1U << type;
  }
  if (type_mask != 0) return type_mask;
  return make_error(S3Error::kInvalidArgument,
                    "Event={} is not supported; expected s3:ObjectCreated:*, s3:ObjectClosed:*, s3:ObjectRemoved:*, "
                    "s3:LifecycleExpiration:* or one of their events",
                    name);
}

// As in S3, it has the encoding of a record's key, and no wildcard.
Result<std::string> decode_filter_value(std::string_view text) {
  for (size_t index = text.find_first_of("%*"); index != std::string_view::npos;
       index = text.find_first_of("%*", index + 1)) {
    if (decode_percent(text.substr(index, 3)).size() == 1 && index + 3 <= text.size()) continue;
    return make_error(S3Error::kInvalidArgument,
                      "the Value={} of a FilterRule must be URL-encoded, and has no wildcards: write %25 for %, %2A "
                      "for *, and %2B for +",
                      text);
  }
  std::string value = decode_percent(text, /*plus_is_space=*/true);
  if (!value.empty()) ZS_TRY(validate_object_key(value));
  return value;
}

Result<void> parse_filter(pugi::xml_node filter, pb::NotificationRule& rule) {
  std::set<bool> seen_names;
  for (const pugi::xml_node element : filter.child("S3Key").children("FilterRule")) {
    const std::string_view name = element.child_value("Name");
    const bool is_prefix = equals_ignoring_case(name, "prefix");
    if ((!is_prefix && !equals_ignoring_case(name, "suffix")) || !seen_names.insert(is_prefix).second ||
        element.child("Value").empty()) {
      return make_error(S3Error::kInvalidArgument,
                        "a Filter has at most one FilterRule with Name=prefix and one with Name=suffix, each with a "
                        "Value, but found Name={}",
                        name);
    }
    ZS_ASSIGN(const std::string value, decode_filter_value(element.child_value("Value")));
    (is_prefix ? rule.mutable_prefix() : rule.mutable_suffix())->assign(value);
  }
  return {};
}

Result<pb::NotificationRule> parse_rule(pugi::xml_node element) {
  pb::NotificationRule rule;
  rule.set_id(element.child_value("Id"));
  if (rule.id().size() > kMaxRuleIdSize)
    return make_error(S3Error::kInvalidArgument, "the Id of a configuration has at most {} bytes", kMaxRuleIdSize);
  const std::string_view arn = element.child_value("Queue");
  if (!arn.starts_with(kWebhookArnPrefix) || !validate_webhook_name(arn.substr(kWebhookArnPrefix.size())))
    return make_error(S3Error::kInvalidArgument, "Queue={} is not {}WEBHOOK_NAME", arn, kWebhookArnPrefix);
  rule.set_webhook(std::string(arn.substr(kWebhookArnPrefix.size())));
  for (const pugi::xml_node event : element.children("Event")) {
    ZS_ASSIGN(const uint32_t type_mask, parse_event_name(event.child_value()));
    rule.set_type_mask(rule.type_mask() | type_mask);
  }
  if (rule.type_mask() == 0) return make_error(S3Error::kMalformedXML, "a QueueConfiguration needs an Event");
  ZS_TRY(parse_filter(element.child("Filter"), rule));
  return rule;
}

// As in S3, no event may match two rules.
Result<void> check_rules_are_disjoint(const pb::NotificationRule& left, const pb::NotificationRule& right) {
  if (left.id() == right.id()) return make_error(S3Error::kInvalidArgument, "Id={} is repeated", left.id());
  if ((left.type_mask() & right.type_mask()) == 0 ||
      (!left.prefix().starts_with(right.prefix()) && !right.prefix().starts_with(left.prefix())) ||
      (!left.suffix().ends_with(right.suffix()) && !right.suffix().ends_with(left.suffix())))
    return {};
  return make_error(S3Error::kInvalidArgument,
                    "the configurations with Id={} and Id={} overlap: they share an event, a prefix and a suffix",
                    left.id(), right.id());
}

// Also gives an Id to each rule of the document that has none.
Result<pb::EventSettings> parse_rules(Runtime& runtime, pugi::xml_node root) {
  ZS_TRY(check_configuration_structure(root));
  ZS_TRY(check_characters(root));
  pb::EventSettings parsed;
  for (pugi::xml_node element : root.children("QueueConfiguration")) {
    if (std::string_view(element.child_value("Id")).empty()) {
      element.remove_child("Id");
      element.prepend_child("Id").text() = fmt::format("{:016x}", runtime.generate_random()).c_str();
    }
    ZS_ASSIGN(pb::NotificationRule rule, parse_rule(element));
    for (const pb::NotificationRule& earlier : parsed.rules()) ZS_TRY(check_rules_are_disjoint(earlier, rule));
    *parsed.add_rules() = std::move(rule);
    if (parsed.rules_size() > kMaxRuleCount || parsed.ByteSizeLong() > kMaxRuleBytes) {
      return make_error(S3Error::kInvalidArgument, "a bucket has at most {} configurations, of {} bytes together",
                        kMaxRuleCount, kMaxRuleBytes);
    }
  }
  return parsed;
}

}  // namespace

Task<Result<void>> put_bucket_notification(S3Request& request) {
  ZS_CO_TRY(check_feature_enabled(request.objects.get_cluster_version(), Feature::kEvents));
  ZS_CO_ASSIGN(const std::string text, co_await read_document(request));
  pugi::xml_document document;
  ZS_CO_ASSIGN(const pugi::xml_node root, parse_xml(document, text, kRootName));
  ZS_CO_ASSIGN(const pb::EventSettings parsed, parse_rules(request.context.runtime, root));
  const auto set_rules = [&](pb::BucketSettings& settings) {
    if (!parsed.rules().empty() || settings.has_events()) *settings.mutable_events()->mutable_rules() = parsed.rules();
  };
  ZS_CO_TRY(co_await store_bucket_document(request, kDocumentName, parsed.rules().empty() ? "" : serialize_xml(root),
                                           set_rules));
  co_return co_await request.send_status(200);
}

Task<Result<void>> get_bucket_notification(S3Request& request) {
  ZS_CO_ASSIGN(const auto bucket, co_await request.objects.get_bucket(request.name.bucket));
  const std::optional<std::string_view> document = find_bucket_document(*bucket, kDocumentName);
  co_return co_await request.send_xml(document ? std::string(*document) : XmlWriter(kRootName).finish_document());
}

}  // namespace zonestore::s3_handlers
