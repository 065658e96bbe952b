#include "s3/form/form_policy.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "s3/body/checksum.h"
#include "s3/s3_error.h"
#include "s3/text.h"
#include "s3/timestamp.h"

namespace zonestore {
namespace {

using Json = nlohmann::json;

struct FieldCondition {
  std::string name;
  std::string value;
  bool is_prefix = false;
};

struct Policy {
  int64_t expiration_unix_s = 0;
  std::vector<FieldCondition> conditions;
  FileSizeLimits size_limits;
};

// Returns the operator and the operands, or nothing if one is not a string or a non-negative integer.
std::vector<std::string> list_condition_terms(const Json& condition) {
  std::vector<std::string> terms;
  if (condition.is_object() && !condition.empty()) terms = {"eq", "$" + condition.begin().key()};
  for (const Json& term : condition) {
    if (!term.is_string() && !term.is_number_unsigned()) return {};
    terms.push_back(term.is_string() ? term.get<std::string>() : term.dump());
  }
  return terms;
}

bool add_condition(const std::vector<std::string>& terms, Policy& policy) {
  if (terms.size() != 3) return false;
  if (equals_ignoring_case(terms[0], "content-length-range")) {
    const auto min_size = parse_integer<uint64_t>(terms[1]);
    const auto max_size = parse_integer<uint64_t>(terms[2]);
    if (!min_size || !max_size) return false;
    policy.size_limits = {.min_size = std::max(policy.size_limits.min_size, *min_size),
                          .max_size = std::min(policy.size_limits.max_size, *max_size)};
    return true;
  }
  const bool is_prefix = equals_ignoring_case(terms[0], "starts-with");
  if ((!is_prefix && !equals_ignoring_case(terms[0], "eq")) || !terms[1].starts_with('$')) return false;
  policy.conditions.emplace_back(absl::AsciiStrToLower(terms[1].substr(1)), terms[2], is_prefix);
  return true;
}

Result<Policy> parse_policy(std::string_view encoded_text) {
  Json document = Json::parse(decode_base64(encoded_text).value_or(""), nullptr, /*allow_exceptions=*/false);
  if (!document.is_object() || !document["expiration"].is_string() || !document["conditions"].is_array()) {
    return make_error(S3Error::kInvalidPolicyDocument,
                      "the policy must be a base64-encoded JSON object with expiration and conditions");
  }
  const auto expiration = document["expiration"].get<std::string>();
  const auto expiration_unix_s = parse_iso_time(expiration);
  if (!expiration_unix_s) {
    return make_error(S3Error::kInvalidPolicyDocument, "expiration={} is not an ISO 8601 time", expiration);
  }
  Policy policy{.expiration_unix_s = *expiration_unix_s};
  for (const auto& [index, condition] : document["conditions"].items()) {
    if (add_condition(list_condition_terms(condition), policy)) continue;
    return make_error(S3Error::kInvalidPolicyDocument,
                      R"(conditions[{}] is not {{"FIELD": VALUE}}, ["eq" or "starts-with", "$FIELD", VALUE] or )"
                      R"(["content-length-range", MIN, MAX])",
                      index);
  }
  return policy;
}

bool satisfies_condition(std::string_view value, const FieldCondition& condition) {
  if (!condition.is_prefix) return value == condition.value;
  // A browser uses the last of several content types, so each must have the prefix.
  while (condition.name == "content-type" && value.contains(',')) {
    if (!take_token(value, ',').starts_with(condition.value)) return false;
    value = trim_whitespace(value);
  }
  return value.starts_with(condition.value);
}

// A checksum needs none, because it can only make the upload fail.
bool needs_condition(std::string_view name) {
  return name != "policy" && name != "x-amz-signature" && !name.starts_with("x-ignore-") &&
         !name.starts_with(kChecksumHeaderPrefix);
}

}  // namespace

std::optional<int64_t> parse_policy_expiration(const Form& form) {
  const Result<Policy> policy = parse_policy(form.find_field("policy").value_or(""));
  return policy ? std::optional(policy->expiration_unix_s) : std::nullopt;
}

Result<FileSizeLimits> check_form_policy(const Form& form, int64_t unix_time_s) {
  ZS_ASSIGN(const Policy policy, parse_policy(form.find_field("policy").value_or("")));
  if (unix_time_s >= policy.expiration_unix_s) {
    return make_error(S3Error::kAccessDenied, "the policy expired at {}", format_amz_time(policy.expiration_unix_s));
  }
  std::set<std::string_view> checked_names;
  for (const FieldCondition& condition : policy.conditions) {
    checked_names.insert(condition.name);
    if (satisfies_condition(form.find_field(condition.name).value_or(""), condition)) continue;
    return make_error(S3Error::kAccessDenied, "the policy requires the field {} to {} '{}'", condition.name,
                      condition.is_prefix ? "start with" : "equal", condition.value);
  }
  for (const auto& [name, value] : form.fields) {
    if (needs_condition(name) && !checked_names.contains(name)) {
      return make_error(S3Error::kAccessDenied, "the policy has no condition for the field {}", name);
    }
  }
  return policy.size_limits;
}

}  // namespace zonestore
