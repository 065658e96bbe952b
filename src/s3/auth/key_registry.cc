#include "s3/auth/key_registry.h"

#include "cluster/coordinator_keys.h"

namespace zonestore {
namespace {

constexpr const char* kRegistryPrefix = "/zonestore/access/";
constexpr std::string_view kAddedPrefix = "/zonestore/access/added/";
constexpr std::string_view kRevokedPrefix = "/zonestore/access/revoked/";
constexpr size_t kMaxWriteCount = 100;
// A revocation outlives its credentials by this much, in case a gateway's clock is behind.
constexpr int64_t kRevocationMarginSeconds = 86400;

std::string make_key(std::string_view prefix, std::string_view access_key_id) {
  return fmt::format("{}{}", prefix, access_key_id);
}

}  // namespace

KeyRegistry::KeyRegistry(Coordinator& coordinator, std::string cluster_secret, std::vector<AccessKey> configured_keys)
    : coordinator_(coordinator),
      cluster_secret_(std::move(cluster_secret)),
      configured_keys_(std::move(configured_keys)) {}

Task<Result<int64_t>> KeyRegistry::poll_revision() {
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator_.poll_key(kAccessRevisionKey));
  co_return entry.revision;
}

Task<Result<KeySet>> KeyRegistry::read_keys() {
  ZS_CO_ASSIGN(const auto entries, co_await coordinator_.read_prefix(kRegistryPrefix));
  ZS_CO_ASSIGN(const CoordinatorEntry rebuild, co_await coordinator_.read_key(kRebuildKey));
  KeySet keys;
  for (const CoordinatorEntry& entry : entries) {
    if (entry.key.starts_with(kRevokedPrefix)) keys.revoked_ids.insert(entry.key.substr(kRevokedPrefix.size()));
    if (entry.key.starts_with(kAddedPrefix) && entry.revision > rebuild.revision && !cluster_secret_.empty()) {
      const std::string id = entry.key.substr(kAddedPrefix.size());
      keys.secrets[id] = derive_stored_key_secret(cluster_secret_, id);
    }
  }
  for (const AccessKey& key : configured_keys_) {
    if (rebuild.revision != 0 && !keys.secrets.contains(key.access_key_id)) continue;
    if (!keys.revoked_ids.contains(key.access_key_id)) keys.secrets[key.access_key_id] = key.secret_access_key;
  }
  co_return keys;
}

Task<Result<AccessKey>> KeyRegistry::add_key() {
  if (cluster_secret_.empty()) co_return make_error(ErrorCode::kInvalidArgument, "the cluster secret is empty");
  AccessKey key = generate_access_key();
  key.secret_access_key = derive_stored_key_secret(cluster_secret_, key.access_key_id);
  ZS_CO_TRY(co_await commit_change({.writes = {{.key = make_key(kAddedPrefix, key.access_key_id), .value = "1"}}}));
  co_return key;
}

Task<Result<void>> KeyRegistry::enable_key(std::string access_key_id) {
  ZS_CO_TRY(validate_access_key({access_key_id, derive_stored_key_secret(cluster_secret_, access_key_id)}));
  const Result<void> result =
      co_await commit_change({.comparisons = {{.key = make_key(kRevokedPrefix, access_key_id)}},
                              .writes = {{.key = make_key(kAddedPrefix, access_key_id), .value = "1"}}});
  if (!has_error(result, ErrorCode::kConflict)) co_return result;
  co_return make_error(ErrorCode::kInvalidArgument, "access_key_id={} was removed, which is final", access_key_id);
}

Task<Result<void>> KeyRegistry::remove_key(std::string access_key_id) {
  ZS_CO_ASSIGN(const CoordinatorEntry current, co_await coordinator_.read_key(kAccessRevisionKey));
  ZS_CO_ASSIGN(const KeySet keys, co_await read_keys());
  if (!keys.secrets.contains(access_key_id)) {
    co_return make_error(ErrorCode::kNotFound, "access_key_id={} is not a valid access key", access_key_id);
  }
  if (keys.secrets.size() == 1) {
    co_return make_error(ErrorCode::kInvalidArgument, "access_key_id={} is the only access key; add another first",
                         access_key_id);
  }
  // The revocation also covers a copy of the key in any gateway's configuration file.
  co_return co_await commit_change({.comparisons = {{.key = kAccessRevisionKey, .revision = current.revision}},
                                    .writes = {{.key = make_key(kAddedPrefix, access_key_id)},
                                               {.key = make_key(kRevokedPrefix, access_key_id), .value = "1"}}});
}

Task<Result<void>> KeyRegistry::revoke_credentials(std::string access_key_id, int64_t unix_time_s) {
  if (!is_issued_credential_id(access_key_id)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "access_key_id={} is mistyped, or not the id of scoped credentials", access_key_id);
  }
  ZS_CO_ASSIGN(const KeySet keys, co_await read_keys());
  CoordinatorTransaction transaction{.writes = {{.key = make_key(kRevokedPrefix, access_key_id), .value = "1"}}};
  for (const std::string& id : keys.revoked_ids) {
    const std::optional<int64_t> expiration_unix_s = parse_credential_expiration(id);
    if (expiration_unix_s && *expiration_unix_s + kRevocationMarginSeconds < unix_time_s && id != access_key_id &&
        transaction.writes.size() < kMaxWriteCount) {
      transaction.writes.push_back({.key = make_key(kRevokedPrefix, id)});
    }
  }
  co_return co_await commit_change(std::move(transaction));
}

Task<Result<void>> KeyRegistry::commit_change(CoordinatorTransaction transaction) {
  transaction.writes.push_back({.key = kAccessRevisionKey, .value = "1"});
  ZS_CO_TRY(co_await coordinator_.commit_transaction(std::move(transaction)));
  co_return {};
}

}  // namespace zonestore
