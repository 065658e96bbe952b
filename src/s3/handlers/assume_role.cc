#include <algorithm>
#include <array>
#include <map>

#include "s3/handlers/handlers.h"
#include "s3/limits.h"
#include "s3/sts/session_policy.h"

namespace zonestore::s3_handlers {
namespace {

constexpr int64_t kDefaultSessionSeconds = 3600;
constexpr auto kParameterNames =
    std::to_array<std::string_view>({"Action", "Version", "RoleArn", "RoleSessionName", "Policy", "DurationSeconds"});

using StsParameters = std::map<std::string, std::string, std::less<>>;

// Refuses the other parameters of AssumeRole, such as PolicyArns and TokenCode, which would have no effect.
Result<StsParameters> parse_parameters(const S3Request& request) {
  QueryParameters pairs = parse_query(request.sts_body);
  for (const auto& pair : request.parameters) {
    if (!pair.first.starts_with("X-Amz-")) pairs.push_back(pair);
  }
  StsParameters parameters;
  for (auto& [name, value] : pairs) {
    // SDKs send an empty list as a parameter without a value.
    if (!value.empty() && !parameters.emplace(name, std::move(value)).second)
      return make_error(S3Error::kValidationError, "the parameter {} is repeated", name);
  }
  if (parameters["Action"] != "AssumeRole") {
    return make_error(S3Error::kInvalidAction, "Action={} is not supported, only AssumeRole", parameters["Action"]);
  }
  for (const auto& [name, value] : parameters) {
    if (std::ranges::find(kParameterNames, name) == kParameterNames.end())
      return make_error(S3Error::kValidationError, "the parameter {} is not supported", name);
  }
  return parameters;
}

Result<CredentialScope> make_scope(const S3Request& request) {
  ZS_ASSIGN(StsParameters parameters, parse_parameters(request));
  const std::string& session_name = parameters["RoleSessionName"];
  if (const Result<void> valid = validate_session_name(session_name); !valid)
    return make_error(S3Error::kValidationError, "RoleSessionName: {}", valid.error().message);
  const std::string& duration = parameters["DurationSeconds"];
  const int64_t duration_s = duration.empty() ? kDefaultSessionSeconds : parse_integer<int64_t>(duration).value_or(0);
  if (duration_s <= 0 || duration_s > kMaxSessionSeconds) {
    return make_error(S3Error::kValidationError, "DurationSeconds={} is not an integer from 1 to {}", duration,
                      kMaxSessionSeconds);
  }
  if (parameters["Policy"].empty())
    return make_error(S3Error::kValidationError, "Policy is required, because a role has no permissions of its own");
  ZS_ASSIGN(CredentialScope scope, parse_session_policy(parameters["Policy"]));
  scope.expiration_unix_s = (request.context.runtime.get_unix_time_ms() / 1000) + duration_s;
  scope.session_name = session_name;
  request.context.keys.set_revocation_fields(scope);
  return scope;
}

std::string format_response(const S3Request& request, const Credentials& credentials, const CredentialScope& scope) {
  constexpr size_t kTypicalSize = 1024;
  XmlWriter xml("AssumeRoleResponse", XmlNamespace::kSts, kTypicalSize);
  xml.open_element("AssumeRoleResult");
  xml.open_element("Credentials");
  xml.add_text("AccessKeyId", credentials.access_key_id);
  xml.add_text("SecretAccessKey", credentials.secret_access_key);
  xml.add_text("SessionToken", credentials.session_token);
  xml.add_time("Expiration", scope.expiration_unix_s * 1000);
  xml.close_element("Credentials");
  xml.open_element("AssumedRoleUser");
  const std::string_view parent_key_id = request.authentication.access_key_id;
  xml.add_text("AssumedRoleId", fmt::format("{}:{}", parent_key_id, scope.session_name));
  xml.add_text("Arn", fmt::format("arn:aws:sts::{}:assumed-role/{}/{}", kAccountId, parent_key_id, scope.session_name));
  xml.close_element("AssumedRoleUser");
  xml.close_element("AssumeRoleResult");
  xml.open_element("ResponseMetadata");
  xml.add_text("RequestId", request.request_id);
  xml.close_element("ResponseMetadata");
  return xml.finish_document();
}

}  // namespace

Task<Result<void>> assume_role(S3Request& request) {
  // A gateway of 0.3.0 would ignore the revocation of a session.
  ZS_CO_TRY(check_feature_enabled(request.objects.get_cluster_version(), Feature::kSessions));
  ZS_CO_ASSIGN(const CredentialScope scope, make_scope(request));
  AccessKey parent{.access_key_id = std::string(request.authentication.access_key_id)};
  ZS_CO_ASSIGN(parent.secret_access_key, request.context.keys.find_secret(parent.access_key_id, parent.access_key_id));
  ZS_CO_ASSIGN(const Credentials credentials, issue_credentials(parent, scope));
  request.set_log_field("session_name", scope.session_name);
  request.set_log_field("issued_access_key_id", credentials.access_key_id);
  request.set_log_field("issued_prefix", fmt::format("{}/{}", scope.bucket, scope.prefix));
  co_return co_await request.send_xml(format_response(request, credentials, scope));
}

}  // namespace zonestore::s3_handlers
