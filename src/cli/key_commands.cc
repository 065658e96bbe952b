#include "cli/key_commands.h"

#include <absl/strings/ascii.h>

#include <cstdlib>
#include <nlohmann/json.hpp>

#include "cluster/admin_client.h"
#include "s3/auth/key_registry.h"
#include "s3/s3_request.h"

namespace zonestore {
namespace {

Task<Result<KeyRegistry>> open_registry(NodeEnvironment environment, const Settings& settings) {
  // etcd does not know the cluster secret, so a controller verifies it. A wrong one would derive wrong key secrets.
  AdminClient admin(environment);
  ZS_CO_TRY(co_await admin.get_status());
  std::vector<AccessKey> configured_keys;
  if (!settings.access_key_id.empty()) configured_keys.push_back({settings.access_key_id, settings.secret_access_key});
  co_return KeyRegistry(environment.coordinator, settings.cluster_secret, std::move(configured_keys));
}

void print_credentials(bool as_json, const nlohmann::json& fields) {
  if (as_json) {
    fmt::print("{}\n", fields.dump(2));
    return;
  }
  for (const auto& [name, value] : fields.items()) {
    if (value.is_string()) fmt::print("export AWS_{}={}\n", absl::AsciiStrToUpper(name), value.get<std::string>());
  }
  // The token of the calling shell's earlier credentials would invalidate an access key.
  if (!fields.contains("session_token") && std::getenv("AWS_SESSION_TOKEN") != nullptr) {
    fmt::print("unset AWS_SESSION_TOKEN\n");
  }
}

}  // namespace

void print_access_key(const AccessKey& key, bool as_json) {
  print_credentials(as_json, {{"access_key_id", key.access_key_id}, {"secret_access_key", key.secret_access_key}});
}

Task<Result<void>> add_access_key(NodeEnvironment environment, const Settings& settings, bool as_json) {
  ZS_CO_ASSIGN(KeyRegistry registry, co_await open_registry(environment, settings));
  ZS_CO_ASSIGN(const AccessKey key, co_await registry.add_key());
  print_access_key(key, as_json);
  co_return {};
}

Task<Result<void>> list_access_keys(NodeEnvironment environment, const Settings& settings) {
  ZS_CO_ASSIGN(KeyRegistry registry, co_await open_registry(environment, settings));
  ZS_CO_ASSIGN(const KeySet keys, co_await registry.read_keys());
  for (const auto& [access_key_id, secret] : keys.secrets) fmt::print("{}\n", access_key_id);
  co_return {};
}

Task<Result<void>> enable_access_key(NodeEnvironment environment, const Settings& settings, std::string access_key_id) {
  ZS_CO_ASSIGN(KeyRegistry registry, co_await open_registry(environment, settings));
  co_return co_await registry.enable_key(std::move(access_key_id));
}

Task<Result<void>> remove_access_key(NodeEnvironment environment, const Settings& settings, std::string access_key_id) {
  ZS_CO_ASSIGN(KeyRegistry registry, co_await open_registry(environment, settings));
  co_return co_await registry.remove_key(std::move(access_key_id));
}

Task<Result<void>> issue_credential(NodeEnvironment environment, const Settings& settings, CredentialRequest request,
                                    bool as_json) {
  if (!is_valid_bucket_name(request.bucket)) {
    co_return make_error(ErrorCode::kInvalidArgument, "--bucket {}: expected a bucket name, such as trips",
                         request.bucket);
  }
  ZS_CO_ASSIGN(const uint32_t actions, parse_actions(request.actions));
  ZS_CO_ASSIGN(KeyRegistry registry, co_await open_registry(environment, settings));
  ZS_CO_ASSIGN(const KeySet keys, co_await registry.read_keys());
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
  ZS_CO_ASSIGN(KeyRegistry registry, co_await open_registry(environment, settings));
  co_return co_await registry.revoke_credentials(std::move(access_key_id),
                                                 environment.runtime.get_unix_time_ms() / 1000);
}

}  // namespace zonestore
