#include "s3/auth/key_registry.h"

#include "cluster/coordinator_keys.h"
#include "s3/text.h"

namespace zonestore {
namespace {

constexpr const char* kRegistryPrefix = "/zonestore/access/";
constexpr std::string_view kAddedPrefix = "/zonestore/access/added/";
constexpr std::string_view kRevokedPrefix = "/zonestore/access/revoked/";
// Followed by ACCESS_KEY_ID/CIPHERTEXT.
constexpr std::string_view kSecretPrefix = "/zonestore/access/secrets/";
constexpr size_t kMaxWriteCount = 100;
// A revocation outlives its credentials by this much, in case a gateway's clock is behind.
constexpr int64_t kRevocationMarginSeconds = 86400;

std::string make_key(std::string_view prefix, std::string_view access_key_id) {
  return fmt::format("{}{}", prefix, access_key_id);
}

std::string make_secret_record(std::string_view cluster_secret, const AccessKey& key) {
  return fmt::format("{}{}/{}", kSecretPrefix, key.access_key_id, encrypt_key_secret(cluster_secret, key));
}

bool is_expired_revocation(std::string_view record, int64_t unix_time_s) {
  if (!record.starts_with(kRevokedPrefix)) return false;
  const std::optional<int64_t> expiration_unix_s = parse_credential_expiration(record.substr(kRevokedPrefix.size()));
  return expiration_unix_s && *expiration_unix_s + kRevocationMarginSeconds < unix_time_s;
}

std::set<std::string> list_durable_records(const std::vector<CoordinatorEntry>& entries) {
  std::set<std::string> records;
  for (const CoordinatorEntry& entry : entries) {
    if (entry.key.starts_with(kRevokedPrefix) || entry.key.starts_with(kSecretPrefix)) records.insert(entry.key);
  }
  return records;
}

// Includes the keys that a rebuild has disabled.
std::set<std::string> list_added_ids(const std::vector<CoordinatorEntry>& entries,
                                     const std::set<std::string>& records) {
  std::set<std::string> ids;
  for (const CoordinatorEntry& entry : entries) {
    if (entry.key.starts_with(kAddedPrefix)) ids.insert(entry.key.substr(kAddedPrefix.size()));
  }
  for (std::string_view record : records) {
    if (!record.starts_with(kSecretPrefix)) continue;
    record.remove_prefix(kSecretPrefix.size());
    ids.emplace(take_token(record, '/'));
  }
  std::erase_if(ids, [&](const std::string& id) { return records.contains(make_key(kRevokedPrefix, id)); });
  return ids;
}

}  // namespace

std::string describe_undecryptable_key(std::string_view access_key_id) {
  return fmt::format(
      "access_key_id={} was added under another cluster secret: set previous_cluster_secret to that secret, or remove "
      "the key",
      access_key_id);
}

KeyRegistry::KeyRegistry(Coordinator& coordinator, std::string cluster_secret, std::vector<AccessKey> configured_keys,
                         std::string previous_cluster_secret)
    : coordinator_(coordinator),
      cluster_secrets_{std::move(cluster_secret)},
      configured_keys_(std::move(configured_keys)) {
  if (!previous_cluster_secret.empty()) cluster_secrets_.push_back(std::move(previous_cluster_secret));
}

std::optional<std::string> KeyRegistry::find_added_secret(const std::set<std::string>& records,
                                                          std::string_view id) const {
  const std::string prefix = make_key(kSecretPrefix, id) + '/';
  auto record = records.lower_bound(prefix);
  const auto has_record = [&] { return record != records.end() && record->starts_with(prefix); };
  // Version 0.1.0 stored no ciphertext. Such a key predates any change of the cluster secret.
  if (!has_record()) return derive_stored_key_secret(cluster_secrets_.back(), id);
  for (; has_record(); ++record) {
    for (const std::string& cluster_secret : cluster_secrets_) {
      if (auto secret = decrypt_key_secret(cluster_secret, id, record->substr(prefix.size()))) return secret;
    }
  }
  return std::nullopt;
}

Task<Result<int64_t>> KeyRegistry::poll_revision() {
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator_.poll_key(kAccessRevisionKey));
  co_return entry.revision;
}

Task<Result<KeySet>> KeyRegistry::read_keys() {
  ZS_CO_ASSIGN(const auto entries, co_await coordinator_.read_prefix(kRegistryPrefix));
  ZS_CO_ASSIGN(const CoordinatorEntry rebuild, co_await coordinator_.read_key(kRebuildKey));
  const std::set<std::string> records = list_durable_records(entries);
  KeySet keys;
  for (const CoordinatorEntry& entry : entries) {
    if (entry.key.starts_with(kRevokedPrefix)) keys.revoked_ids.insert(entry.key.substr(kRevokedPrefix.size()));
    if (entry.key.starts_with(kAddedPrefix) && entry.revision > rebuild.revision) {
      const std::string id = entry.key.substr(kAddedPrefix.size());
      if (const std::optional<std::string> secret = find_added_secret(records, id)) {
        keys.secrets[id] = *secret;
      } else {
        keys.undecryptable_ids.insert(id);
      }
    }
  }
  for (const AccessKey& key : configured_keys_) {
    const bool is_enabled =
        keys.undecryptable_ids.erase(key.access_key_id) > 0 || keys.secrets.contains(key.access_key_id);
    if (rebuild.revision == 0 || is_enabled) keys.secrets[key.access_key_id] = key.secret_access_key;
  }
  // A restored snapshot may still list a key whose removal has returned from the drives.
  for (const std::string& id : keys.revoked_ids) keys.secrets.erase(id);
  co_return keys;
}

Task<Result<AccessKey>> KeyRegistry::add_key() {
  AccessKey key = generate_access_key();
  key.secret_access_key = derive_stored_key_secret(cluster_secrets_.front(), key.access_key_id);
  CoordinatorTransaction transaction{.writes = {{make_key(kAddedPrefix, key.access_key_id), "1"}}};
  for (const std::string& secret : cluster_secrets_)
    transaction.writes.push_back({make_secret_record(secret, key), "1"});
  ZS_CO_TRY(co_await commit_change(std::move(transaction)));
  co_return key;
}

Task<Result<void>> KeyRegistry::enable_key(std::string access_key_id) {
  ZS_CO_TRY(validate_access_key({access_key_id, derive_stored_key_secret(cluster_secrets_.front(), access_key_id)}));
  const Result<void> result =
      co_await commit_change({.comparisons = {{.key = make_key(kRevokedPrefix, access_key_id)}},
                              .writes = {{.key = make_key(kAddedPrefix, access_key_id), .value = "1"}}});
  if (!has_error(result, ErrorCode::kConflict)) co_return result;
  co_return make_error(ErrorCode::kInvalidArgument, "access_key_id={} was removed, which is final", access_key_id);
}

Task<Result<void>> KeyRegistry::remove_key(std::string access_key_id) {
  ZS_CO_ASSIGN(const CoordinatorEntry current, co_await coordinator_.read_key(kAccessRevisionKey));
  ZS_CO_ASSIGN(const KeySet keys, co_await read_keys());
  if (!keys.secrets.contains(access_key_id) && !keys.undecryptable_ids.contains(access_key_id)) {
    co_return make_error(ErrorCode::kNotFound, "access_key_id={} is not a valid access key", access_key_id);
  }
  if (keys.secrets.size() == keys.secrets.count(access_key_id)) {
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
    if (is_expired_revocation(make_key(kRevokedPrefix, id), unix_time_s) && id != access_key_id &&
        transaction.writes.size() < kMaxWriteCount) {
      transaction.writes.push_back({.key = make_key(kRevokedPrefix, id)});
    }
  }
  co_return co_await commit_change(std::move(transaction));
}

Task<Result<std::set<std::string>>> KeyRegistry::merge_durable_records(std::set<std::string> records,
                                                                       int64_t unix_time_s) {
  ZS_CO_ASSIGN(const auto entries, co_await coordinator_.read_prefix(kRegistryPrefix));
  const std::set<std::string> stored_records = list_durable_records(entries);
  std::erase_if(records, [&](const std::string& record) { return is_expired_revocation(record, unix_time_s); });
  records.insert(stored_records.begin(), stored_records.end());
  for (const std::string& id : list_added_ids(entries, records)) {
    const std::optional<std::string> secret = find_added_secret(records, id);
    if (!secret) continue;
    for (const std::string& cluster_secret : cluster_secrets_) {
      records.insert(make_secret_record(cluster_secret, {id, *secret}));
    }
  }
  CoordinatorTransaction transaction;
  for (const std::string& record : records) {
    if (!stored_records.contains(record)) transaction.writes.push_back({record, "1"});
    if (transaction.writes.size() == kMaxWriteCount) ZS_CO_TRY(co_await commit_change(std::exchange(transaction, {})));
  }
  if (!transaction.writes.empty()) ZS_CO_TRY(co_await commit_change(std::move(transaction)));
  co_return records;
}

Task<Result<void>> KeyRegistry::commit_change(CoordinatorTransaction transaction) {
  transaction.writes.push_back({.key = kAccessRevisionKey, .value = "1"});
  ZS_CO_TRY(co_await coordinator_.commit_transaction(std::move(transaction)));
  co_return {};
}

}  // namespace zonestore
