#include "s3/sts/session_policy.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "s3/limits.h"
#include "s3/s3_request.h"

namespace zonestore {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kArnPrefix = "arn:aws:s3:::";
constexpr std::array<std::pair<std::string_view, uint32_t>, 6> kActions = {{{"zonestore:AppendObject", kActionAppend},
                                                                            {"s3:GetObject", kActionRead},
                                                                            {"s3:ListBucket", kActionList},
                                                                            {"s3:PutObject", kActionWrite},
                                                                            {"s3:DeleteObject", kActionDelete},
                                                                            {"s3:PutObjectLegalHold", kActionHold}}};

template <typename... Args>
std::unexpected<Error> make_policy_error(fmt::format_string<Args...> format, Args&&... args) {
  return make_error(S3Error::kMalformedPolicyDocument, format, std::forward<Args>(args)...);
}

// Refuses a repeated name, of which the library would keep only the last value.
Result<Json> parse_json(std::string_view text) {
  std::vector<std::set<std::string>> names_by_depth;
  std::optional<std::string> repeated_name;
  const auto record_name = [&](int, Json::parse_event_t event, const Json& value) {
    if (event == Json::parse_event_t::object_start) names_by_depth.emplace_back();
    if (event == Json::parse_event_t::object_end) names_by_depth.pop_back();
    if (event == Json::parse_event_t::key && !names_by_depth.back().insert(value.get<std::string>()).second)
      repeated_name = value.get<std::string>();
    return true;
  };
  // The library takes NUL for the end of the text.
  if (text.contains('\0')) return make_policy_error("the policy has a NUL character; encode it as UTF-8");
  try {
    Json document = Json::parse(text, record_name);
    if (repeated_name) return make_policy_error("an object of the policy repeats '{}'", *repeated_name);
    return document;
  } catch (const Json::exception& exception) {
    return make_policy_error("the policy is not JSON: {}", exception.what());
  }
}

Result<void> check_members(const Json& object, std::string_view description,
                           std::initializer_list<std::string_view> allowed_names) {
  if (!object.is_object()) return make_policy_error("{} must be a JSON object", description);
  for (const auto& [name, value] : object.items()) {
    if (std::ranges::find(allowed_names, name) == allowed_names.end())
      return make_policy_error("'{}' is not supported in {}, only {}", name, description,
                               fmt::join(allowed_names, ", "));
  }
  return {};
}

// IAM accepts a single value in place of a list.
Result<std::vector<const Json*>> list_values(const Json& object, const char* name) {
  const auto member = object.find(name);
  if (member == object.end() || member->empty()) return make_policy_error("{} is missing or empty", name);
  if (!member->is_array()) return std::vector{&*member};
  std::vector<const Json*> values;
  for (const Json& value : *member) values.push_back(&value);
  return values;
}

Result<std::vector<std::string_view>> list_strings(const Json& object, const char* name) {
  ZS_ASSIGN(const std::vector<const Json*> values, list_values(object, name));
  std::vector<std::string_view> strings;
  for (const Json* value : values) {
    if (!value->is_string()) return make_policy_error("{} must be a string or a list of strings", name);
    strings.emplace_back(value->get_ref<const std::string&>());
  }
  return strings;
}

Result<uint32_t> parse_statement_actions(const Json& statement) {
  ZS_ASSIGN(const std::vector<std::string_view> names, list_strings(statement, "Action"));
  uint32_t actions = 0;
  for (const std::string_view name : names) {
    const auto* action =
        std::ranges::find_if(kActions, [&](const auto& entry) { return equals_ignoring_case(entry.first, name); });
    if (action == kActions.end())
      return make_policy_error("Action '{}' is not one of {}", name, fmt::join(kActions | std::views::keys, ", "));
    actions |= action->second;
  }
  return actions;
}

// Returns PREFIX of the pattern PREFIX*.
Result<std::string_view> parse_key_pattern(std::string_view pattern) {
  const std::string_view prefix = pattern.substr(0, pattern.size() - 1);
  if ((pattern != "*" && !pattern.ends_with("/*")) || prefix.contains('*') || prefix.contains('?') ||
      prefix.contains("${") || prefix.size() > kMaxKeyLength) {
    return make_policy_error(
        "the key pattern '{}' must be * or end in /*, with at most {} other bytes and no other wildcard or variable",
        pattern, kMaxKeyLength);
  }
  return prefix;
}

// Returns the prefix to which the statement limits listings, if it has a condition.
Result<std::optional<std::string_view>> parse_listing_condition(const Json& statement) {
  const auto condition = statement.find("Condition");
  if (condition == statement.end()) return std::nullopt;
  ZS_TRY(check_members(*condition, "Condition", {"StringLike"}));
  if (condition->empty()) return std::nullopt;
  ZS_TRY(check_members(condition->front(), "StringLike", {"s3:prefix"}));
  ZS_ASSIGN(const std::vector<std::string_view> patterns, list_strings(condition->front(), "s3:prefix"));
  const std::string_view pattern = std::ranges::max(patterns, {}, &std::string_view::size);
  ZS_ASSIGN(const std::string_view prefix, parse_key_pattern(pattern));
  for (const std::string_view other : patterns) {
    if (other != pattern && other != prefix)
      return make_policy_error("s3:prefix has both '{}' and '{}', but credentials have one prefix", other, pattern);
  }
  return prefix;
}

Result<void> add_grant(CredentialScope& scope, std::string_view bucket, std::string_view prefix, uint32_t actions) {
  if (scope.actions != 0 && (scope.bucket != bucket || scope.prefix != prefix)) {
    return make_policy_error(
        "the policy allows actions on both {}/{}* and {}/{}*, but credentials have one bucket and prefix. To list only "
        "that prefix, give s3:ListBucket its own statement with a StringLike condition on s3:prefix",
        scope.bucket, scope.prefix, bucket, prefix);
  }
  scope = {.bucket = std::string(bucket), .prefix = std::string(prefix), .actions = scope.actions | actions};
  return {};
}

// Returns the statement's actions. As in IAM, s3:ListBucket applies only to a Resource that is a bucket.
Result<uint32_t> add_statement(CredentialScope& scope, const Json& statement) {
  ZS_TRY(check_members(statement, "a statement", {"Sid", "Effect", "Action", "Resource", "Condition"}));
  if (const auto effect = statement.find("Effect"); effect == statement.end() || *effect != "Allow")
    return make_policy_error("the Effect of every statement must be Allow");
  ZS_ASSIGN(const uint32_t actions, parse_statement_actions(statement));
  ZS_ASSIGN(const std::optional<std::string_view> listing_prefix, parse_listing_condition(statement));
  if (listing_prefix && actions != kActionList)
    return make_policy_error("only a statement whose single Action is s3:ListBucket can have a Condition");
  ZS_ASSIGN(const std::vector<std::string_view> resources, list_strings(statement, "Resource"));
  bool names_objects = false;
  for (const std::string_view resource : resources) {
    std::string_view pattern = resource.starts_with(kArnPrefix) ? resource.substr(kArnPrefix.size()) : "";
    const bool is_bucket = !pattern.contains('/');
    const std::string_view bucket = take_token(pattern, '/');
    if (!is_valid_bucket_name(bucket))
      return make_policy_error("Resource '{}' must be {}BUCKET/PREFIX*", resource, kArnPrefix);
    if (!is_bucket) {
      ZS_ASSIGN(const std::string_view prefix, parse_key_pattern(pattern));
      if (actions != kActionList) ZS_TRY(add_grant(scope, bucket, prefix, actions & ~kActionList));
      names_objects = true;
    } else if ((actions & kActionList) != 0) {
      ZS_TRY(add_grant(scope, bucket, listing_prefix.value_or(""), kActionList));
    }
  }
  if (names_objects || actions == kActionList) return actions;
  return make_policy_error("actions other than s3:ListBucket need a Resource {}BUCKET/PREFIX*", kArnPrefix);
}

}  // namespace

Result<CredentialScope> parse_session_policy(std::string_view text) {
  ZS_ASSIGN(const Json policy, parse_json(text));
  ZS_TRY(check_members(policy, "the policy", {"Version", "Id", "Statement"}));
  if (const auto version = policy.find("Version");
      version != policy.end() && *version != "2012-10-17" && *version != "2008-10-17") {
    return make_policy_error("Version must be 2012-10-17 or 2008-10-17");
  }
  ZS_ASSIGN(const std::vector<const Json*> statements, list_values(policy, "Statement"));
  CredentialScope scope;
  uint32_t named_actions = 0;
  for (const Json* statement : statements) {
    ZS_ASSIGN(const uint32_t actions, add_statement(scope, *statement));
    named_actions |= actions;
  }
  if (named_actions == scope.actions) return scope;
  return make_policy_error(
      "s3:ListBucket needs the Resource {}BUCKET. To list only a prefix, give it its own statement with a StringLike "
      "condition on s3:prefix",
      kArnPrefix);
}

}  // namespace zonestore
