#include "cli/key_commands.h"

#include <absl/strings/ascii.h>

#include <cstdlib>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "cli/bucket_command.h"
#include "cli/duration.h"
#include "cli/gateway_call.h"
#include "cluster/admin_client.h"
#include "cluster/cluster_record.h"
#include "protocol/key_log_version_method.h"
#include "protocol/webhook_methods.h"
#include "runtime/task_scope.h"
#include "s3/auth/key_loader.h"
#include "s3/auth/key_recorder.h"
#include "s3/auth/revocation_set.h"
#include "s3/events/webhook_cipher.h"
#include "s3/s3_request.h"
#include "s3/timestamp.h"

namespace zonestore {
namespace {

// The status has every range, so the steps of a command share it.
struct KeyCommand {
  NodeEnvironment environment;
  pb::ClusterStatus status;
  KeyRegistry registry;
};

// Returns the responses of the running gateways, and warns with `consequence` about each that fails.
Task<std::vector<pb::CheckKeysResponse>> check_gateway_keys(NodeEnvironment environment,
                                                            const pb::ClusterStatus& status,
                                                            pb::CheckKeysRequest request,
                                                            std::string_view consequence) {
  std::vector<pb::CheckKeysResponse> responses;
  TaskScope scope;
  for (const pb::ClusterStatus::Node& node : status.nodes()) {
    if (node.role() != "gateway" || node.state() == "down") continue;
    scope.spawn([&]() -> Task<> {
      const auto reply =
          co_await call_rpc(environment.transport, node.address(), kCheckKeys, request, kKeyCheckTimeout);
      if (reply) {
        responses.push_back(reply->message);
      } else {
        log_warning("gateway={} {}: {}", node.name(), consequence, reply.error().message);
      }
    });
  }
  co_await scope.join_tasks();
  co_return responses;
}

Task<Result<KeyCommand>> start_command(NodeEnvironment environment, const Settings& settings,
                                       bool includes_gateway_keys = false) {
  // etcd does not know the cluster secret, so a controller verifies it. A wrong one would derive wrong key secrets.
  AdminClient admin(environment);
  ZS_CO_ASSIGN(pb::ClusterStatus status, co_await admin.get_status());
  std::vector<AccessKey> configured_keys;
  if (includes_gateway_keys) {
    const auto responses = co_await check_gateway_keys(environment, status, {}, "has not reported its configured key");
    for (const pb::CheckKeysResponse& response : responses)
      configured_keys.push_back({response.configured_key_id(), ""});
  }
  if (!settings.access_key_id.empty()) configured_keys.push_back({settings.access_key_id, settings.secret_access_key});
  co_return KeyCommand{environment, std::move(status),
                       KeyRegistry(environment.coordinator, settings.cluster_secret, std::move(configured_keys),
                                   settings.previous_cluster_secret)};
}

Task<> wait_for_gateways_to_load_keys(const KeyCommand& command) {
  pb::CheckKeysRequest request;
  request.set_loads_keys(true);
  co_await check_gateway_keys(command.environment, command.status, request, "does not accept the key yet");
}

// `consequence` starts the error message.
Task<Result<void>> synchronize_with_drives(const KeyCommand& command, std::string consequence,
                                           pb::SynchronizeKeysRequest request = {}) {
  const auto reply = co_await call_any_gateway(command.environment, kSynchronizeKeys, request,
                                               /*needs_writes=*/!request.needs_only_restore(), command.status);
  if (!reply) co_return make_error(ErrorCode::kUnavailable, "{}: {}", consequence, reply.error().message);
  if (reply->is_summarized()) {
    log_warning(
        "the cluster is full, so its drives have only a summary of the latest changes. Until objects are deleted or "
        "targets added, a rebuild also invalidates the credentials that expire no later than a revoked one, and "
        "forgets the keys that were added");
  }
  co_return {};
}

Task<Result<void>> record_change_on_drives(const KeyCommand& command) {
  return synchronize_with_drives(command,
                                 "the change is in effect, but would be lost with etcd until a gateway has copied it "
                                 "to the drives, which it keeps trying");
}

// Succeeds if the gateway at `address` has applied the log of key changes that etcd has. Otherwise it returns only
// after `expiry_time`.
Task<Result<void>> confirm_revocations(NodeEnvironment environment, std::string address, TimePoint expiry_time) {
  constexpr Duration kVersionTimeout = 500ms;
  pb::CheckKeysRequest request;
  request.set_loads_revocations(true);
  const auto reply = co_await call_rpc(environment.transport, address, kCheckKeys, request, kKeyCheckTimeout);
  if (reply) co_return {};
  co_await environment.runtime.sleep_until(expiry_time);
  // A gateway without etcd has asked its peers by now.
  if (co_await check_cluster_feature(environment.coordinator, Feature::kPeerRevocations)) {
    ZS_CO_ASSIGN(const pb::KeyLog log, co_await read_key_log(environment.coordinator));
    const auto applied = co_await call_rpc(environment.transport, address, kReadKeyLogVersion, {}, kVersionTimeout);
    if (applied && get_log_version(applied->message) >= get_log_version(log)) co_return {};
  }
  co_return std::unexpected(reply.error());
}

// Warns about each gateway that may lack a revocation that etcd has. One that is `down` may be paused or partitioned,
// so this outlasts its last check, and it checks again before it serves.
Task<> wait_for_gateways_to_load_revocations(KeyCommand& command) {
  const TimePoint expiry_time = command.environment.runtime.get_time() + KeyCache::kMaxCheckAge;
  // A gateway may have started since the last status.
  AdminClient admin(command.environment);
  if (Result<pb::ClusterStatus> status = co_await admin.get_status()) {
    command.status = *std::move(status);
  } else {
    log_warning("a gateway that has just started has not confirmed the revocation: {}", status.error().message);
  }
  TaskScope scope;
  for (const pb::ClusterStatus::Node& node : command.status.nodes()) {
    if (node.role() != "gateway") continue;
    scope.spawn([&]() -> Task<> {
      const Result<void> result = co_await confirm_revocations(command.environment, node.address(), expiry_time);
      if (!result) log_warning("gateway={} has not confirmed the revocation: {}", node.name(), result.error().message);
    });
  }
  co_await scope.join_tasks();
}

// Makes the gateways apply the revocation `id`, which etcd has, and records it on the drives.
Task<Result<void>> complete_revocation(KeyCommand& command, std::string id) {
  co_await wait_for_gateways_to_load_revocations(command);
  ZS_CO_TRY(co_await record_change_on_drives(command));
  // A gateway also reports success for an etcd that was restored or rebuilt meanwhile.
  ZS_CO_ASSIGN(const bool is_stored, co_await command.registry.is_revoked(id));
  // The revocations of expired credentials are pruned.
  if (is_stored ||
      parse_credential_expiration(id).value_or(INT64_MAX) < command.environment.runtime.get_unix_time_ms() / 1000)
    co_return {};
  co_return make_error(ErrorCode::kUnavailable, "etcd has lost the revocation of access_key_id={}; repeat this command",
                       id);
}

void warn_on_error(const Result<void>& result) {
  if (!result) log_warning("{}", result.error().message);
}

Task<> compare_with_drives(const KeyCommand& command) {
  warn_on_error(co_await synchronize_with_drives(command, "cannot compare etcd with the drives"));
}

// Succeeds once the cluster secret of `settings` alone decrypts the secret of every webhook.
Task<Result<void>> encrypt_webhook_secrets(const KeyCommand& command, const Settings& settings) {
  const Result<void> enabled =
      co_await check_cluster_feature(command.environment.coordinator, Feature::kEncryptedWebhookSecrets);
  if (!enabled) co_return has_error(enabled, ErrorCode::kNotImplemented) ? Result<void>() : enabled;
  pb::ListWebhooksRequest request;
  request.set_encrypts_secrets(true);
  const auto list =
      co_await call_any_gateway(command.environment, kListWebhooks, request, /*needs_writes=*/true, command.status);
  if (!list) co_return make_error(list.error().code, "cannot encrypt the webhooks' secrets: {}", list.error().message);
  const WebhookCipher cipher = make_webhook_cipher(settings.cluster_secret, "");
  for (const pb::Webhook& webhook : list->webhooks()) {
    const auto is_readable = [&](const std::string& text) {
      return cipher.decrypt_secret(webhook.name(), text).has_value();
    };
    if (std::ranges::any_of(webhook.encrypted_secrets(), is_readable)) continue;
    if (webhook.secret().empty())
      co_return make_error(ErrorCode::kInvalidArgument, "{}", describe_undecryptable_webhook(webhook.name()));
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the secret of webhook={} is not stored under the cluster secret: {}", webhook.name(),
                         webhook.encrypted_secrets().empty() ? "remove some webhooks, which are too large to encrypt"
                                                             : "restart every gateway with that secret");
  }
  co_return {};
}

std::string describe_revocation(const std::string& id) {
  if (const std::optional<SessionRevocation> session = parse_session_revocation_id(id))
    return "session name=" + session->name;
  const std::optional<int64_t> expiration_unix_s = parse_revocation_expiration(id);
  if (!expiration_unix_s) return id == kLostKeyRemovalsId ? "unknown-keys" : "key";
  std::string description = parse_lost_revocations_id(id) ? "earlier-credentials expires=" : "credential expires=";
  append_iso_time(description, *expiration_unix_s * 1000);
  return description;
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
  ZS_CO_ASSIGN(KeyCommand command, co_await start_command(environment, settings));
  ZS_CO_ASSIGN(const AccessKey key, co_await command.registry.add_key());
  warn_on_error(co_await record_change_on_drives(command));
  co_await wait_for_gateways_to_load_keys(command);
  print_access_key(key, as_json);
  co_return {};
}

Task<Result<void>> list_access_keys(NodeEnvironment environment, const Settings& settings) {
  ZS_CO_ASSIGN(KeyCommand command, co_await start_command(environment, settings, /*includes_gateway_keys=*/true));
  // A gateway that has not been restarted lacks the new cluster secret.
  warn_on_error(co_await command.registry.encrypt_secrets());
  co_await compare_with_drives(command);
  warn_on_error(co_await encrypt_webhook_secrets(command, settings));
  ZS_CO_ASSIGN(const KeySet keys, co_await command.registry.read_keys());
  for (const auto& [access_key_id, secret] : keys.secrets) fmt::print("{}\n", access_key_id);
  if (keys.undecryptable_ids.empty()) co_return {};
  co_return make_error(ErrorCode::kInvalidArgument, "{}", describe_undecryptable_key(*keys.undecryptable_ids.begin()));
}

Task<Result<void>> list_revocations(NodeEnvironment environment, const Settings& settings) {
  ZS_CO_ASSIGN(KeyCommand command, co_await start_command(environment, settings));
  warn_on_error(co_await command.registry.clear_recorded_position());
  co_await compare_with_drives(command);
  ZS_CO_ASSIGN(const std::vector<std::string> ids, co_await command.registry.list_revocations());
  for (const std::string& id : ids) {
    if (parse_cutoff_id(id) == 0) fmt::print("{} {}\n", id, describe_revocation(id));
  }
  co_return {};
}

Task<Result<void>> enable_access_key(NodeEnvironment environment, const Settings& settings, std::string access_key_id,
                                     EnableKeyOptions options) {
  ZS_CO_ASSIGN(KeyCommand command, co_await start_command(environment, settings, /*includes_gateway_keys=*/true));
  pb::SynchronizeKeysRequest request;
  request.set_needs_only_restore(true);
  ZS_CO_TRY(co_await synchronize_with_drives(
      command, "the key stays disabled, because the revocations on the drives cannot be restored", request));
  ZS_CO_TRY(co_await command.registry.enable_key(access_key_id, options));
  ZS_CO_ASSIGN(const std::vector<LostRevocations> lost_revocations, co_await command.registry.list_lost_revocations());
  for (const LostRevocations& lost : lost_revocations) {
    if (lost.expiration_unix_s < environment.runtime.get_unix_time_ms() / 1000) continue;
    log_warning(
        "etcd was lost with revocations that the full cluster could not record, so the credentials from before that "
        "rebuild that expire by {} are invalid: issue them again",
        format_amz_time(lost.expiration_unix_s));
  }
  warn_on_error(co_await record_change_on_drives(command));
  co_await wait_for_gateways_to_load_keys(command);
  co_return {};
}

Task<Result<void>> remove_access_key(NodeEnvironment environment, const Settings& settings, std::string access_key_id) {
  ZS_CO_ASSIGN(KeyCommand command, co_await start_command(environment, settings, /*includes_gateway_keys=*/true));
  // After a rebuild, only the drives may know the key.
  ZS_CO_ASSIGN(const bool is_known, co_await command.registry.is_known_key(access_key_id));
  if (!is_known) co_await compare_with_drives(command);
  // An earlier command may have removed the key from etcd only.
  ZS_CO_ASSIGN(const bool is_removed, co_await command.registry.is_revoked(access_key_id));
  if (!is_removed) ZS_CO_TRY(co_await command.registry.remove_key(access_key_id));
  co_return co_await complete_revocation(command, access_key_id);
}

Task<Result<void>> issue_credential(NodeEnvironment environment, const Settings& settings, CredentialRequest request,
                                    bool as_json) {
  if (!is_valid_bucket_name(request.bucket)) {
    co_return make_error(ErrorCode::kInvalidArgument, "--bucket {}: expected a bucket name, such as trips",
                         request.bucket);
  }
  constexpr std::chrono::days kMaxLifetime(3650);
  const std::chrono::seconds lifetime = parse_duration(request.lifetime).value_or(0s);
  if (lifetime == 0s || lifetime > kMaxLifetime) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "--expires-in {}: expected a duration such as 90s, 30m, 12h or 7d, from 1s to {}d",
                         quote_text(request.lifetime), kMaxLifetime.count());
  }
  ZS_CO_TRY(check_new_prefix(request.bucket, request.prefix));
  ZS_CO_ASSIGN(const uint32_t actions, parse_actions(request.actions));
  ZS_CO_ASSIGN(KeyCommand command, co_await start_command(environment, settings));
  ZS_CO_ASSIGN(const KeySet keys, co_await command.registry.read_keys());
  const std::string& parent_id = request.parent_key_id.empty() ? settings.access_key_id : request.parent_key_id;
  const auto parent = keys.secrets.find(parent_id);
  if (parent == keys.secrets.end())
    co_return make_error(ErrorCode::kNotFound,
                         "access key \"{}\" is not valid: pass --parent-key with one from `zonestore key list`",
                         parent_id);
  const int64_t expiration = (environment.runtime.get_unix_time_ms() / 1000) + lifetime.count();
  CredentialScope scope{
      .bucket = request.bucket, .prefix = request.prefix, .actions = actions, .expiration_unix_s = expiration};
  ZS_CO_ASSIGN(scope.revocation_generation, co_await command.registry.read_revocation_generation());
  ZS_CO_ASSIGN(const Credentials credentials, issue_credentials({parent->first, parent->second}, scope));
  if (request.prefix.empty())
    log_warning("--prefix is empty, so the credential covers all of bucket={}", request.bucket);
  print_credentials(as_json, {{"access_key_id", credentials.access_key_id},
                              {"secret_access_key", credentials.secret_access_key},
                              {"session_token", credentials.session_token},
                              {"expiration_unix_s", expiration}});
  co_return {};
}

Task<Result<void>> revoke_credential(NodeEnvironment environment, const Settings& settings, std::string access_key_id) {
  ZS_CO_ASSIGN(KeyCommand command, co_await start_command(environment, settings));
  ZS_CO_TRY(co_await command.registry.revoke_credentials(access_key_id));
  co_return co_await complete_revocation(command, access_key_id);
}

Task<Result<void>> revoke_session(NodeEnvironment environment, const Settings& settings, std::string session_name) {
  ZS_CO_ASSIGN(KeyCommand command, co_await start_command(environment, settings));
  ZS_CO_TRY(co_await check_cluster_feature(environment.coordinator, Feature::kSessions));
  // A rebuilt etcd lacks the name's earlier revocations until the drives have restored them. A revision that is taken
  // before that may be too low.
  pb::SynchronizeKeysRequest restore_request;
  restore_request.set_needs_only_restore(true);
  ZS_CO_ASSIGN(const int64_t rebuild_revision, co_await command.registry.read_rebuild_revision());
  ZS_CO_ASSIGN(const RecordedPosition recorded, co_await command.registry.read_recorded_position());
  if (recorded.revision < rebuild_revision) {
    ZS_CO_TRY(co_await synchronize_with_drives(
        command, "nothing is revoked, because the revocations on the drives cannot be restored", restore_request));
  }
  ZS_CO_ASSIGN(const uint64_t revision, co_await command.registry.revoke_session(session_name));
  co_return co_await complete_revocation(command,
                                         make_session_revocation_id({.name = session_name, .revision = revision}));
}

}  // namespace zonestore
