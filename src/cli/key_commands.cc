#include "cli/key_commands.h"

#include <absl/strings/ascii.h>

#include <nlohmann/json.hpp>

#include "s3/auth/key_registry.h"

namespace zonestore {
namespace {

KeyRegistry open_registry(NodeEnvironment environment, const Settings& settings) {
  std::vector<AccessKey> configured_keys;
  if (!settings.access_key_id.empty()) configured_keys.push_back({settings.access_key_id, settings.secret_access_key});
  return {environment.coordinator, settings.cluster_secret, std::move(configured_keys)};
}

void print_credentials(bool as_json, const nlohmann::json& fields) {
  if (as_json) {
    fmt::print("{}\n", fields.dump(2));
    return;
  }
  for (const auto& [name, value] : fields.items()) {
    if (value.is_string()) fmt::print("export AWS_{}={}\n", absl::AsciiStrToUpper(name), value.get<std::string>());
  }
}

}  // namespace

Task<Result<void>> add_access_key(NodeEnvironment environment, const Settings& settings, bool as_json) {
  ZS_CO_ASSIGN(const AccessKey key, co_await open_registry(environment, settings).add_key());
  print_credentials(as_json, {{"access_key_id", key.access_key_id}, {"secret_access_key", key.secret_access_key}});
  co_return {};
}

Task<Result<void>> list_access_keys(NodeEnvironment environment, const Settings& settings) {
  ZS_CO_ASSIGN(const KeySet keys, co_await open_registry(environment, settings).read_keys());
  for (const auto& [access_key_id, secret] : keys.secrets) fmt::print("{}\n", access_key_id);
  co_return {};
}

Task<Result<void>> enable_access_key(NodeEnvironment environment, const Settings& settings, std::string access_key_id) {
  co_return co_await open_registry(environment, settings).enable_key(std::move(access_key_id));
}

Task<Result<void>> remove_access_key(NodeEnvironment environment, const Settings& settings, std::string access_key_id) {
  co_return co_await open_registry(environment, settings).remove_key(std::move(access_key_id));
}

Task<Result<void>> issue_credential(NodeEnvironment environment, const Settings& settings, CredentialRequest request,
                                    bool as_json) {
  ZS_CO_ASSIGN(const uint32_t actions, parse_actions(request.actions));
  ZS_CO_ASSIGN(const KeySet keys, co_await open_registry(environment, settings).read_keys());
  const std::string& parent_id = request.parent_key_id.empty() ? settings.access_key_id : request.parent_key_id;
  const auto parent = keys.secrets.find(parent_id);
  if (parent == keys.secrets.end())
    co_return make_error(ErrorCode::kNotFound,
                         "access key \"{}\" is not valid: pass --parent-key with one from `zonestore key list`",
                         parent_id);
  const int64_t expiration =
      (environment.runtime.get_unix_time_ms() / 1000) + static_cast<int64_t>(request.lifetime_seconds);
  ZS_CO_ASSIGN(const Credentials credentials, issue_credentials({parent->first, parent->second},
                                                                {request.bucket, request.prefix, actions, expiration}));
  print_credentials(as_json, {{"access_key_id", credentials.access_key_id},
                              {"secret_access_key", credentials.secret_access_key},
                              {"session_token", credentials.session_token},
                              {"expiration_unix_s", expiration}});
  co_return {};
}

Task<Result<void>> revoke_credential(NodeEnvironment environment, const Settings& settings, std::string access_key_id) {
  co_return co_await open_registry(environment, settings)
      .revoke_credentials(std::move(access_key_id), environment.runtime.get_unix_time_ms() / 1000);
}

}  // namespace zonestore
