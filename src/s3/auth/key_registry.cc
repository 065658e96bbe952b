#include "s3/auth/key_registry.h"

#include "cluster/cluster_record.h"
#include "cluster/coordinator_keys.h"
#include "s3/text.h"

namespace zonestore {
namespace {

constexpr std::string_view kAddedPrefix = "/zonestore/access/added/";
// The value of such a key if it only enables a key of the configuration files, and so has no derived secret.
constexpr const char* kConfiguredValue = "configured";
constexpr const char* kRecordedPositionKey = "/zonestore/access/recorded-position";  // In decimal.
constexpr size_t kMaxWriteCount = 100;

std::string make_key(std::string_view prefix, std::string_view access_key_id) {
  return fmt::format("{}{}", prefix, access_key_id);
}

std::string make_secret_record(std::string_view cluster_secret, const AccessKey& key) {
  return fmt::format("{}{}/{}", kSecretPrefix, key.access_key_id, encrypt_key_secret(cluster_secret, key));
}

// Includes removed keys, and those that a rebuild has disabled.
std::set<std::string> list_added_ids(const std::vector<CoordinatorEntry>& added_entries,
                                     const std::set<std::string>& secret_records) {
  std::set<std::string> ids;
  for (const CoordinatorEntry& entry : added_entries) {
    if (entry.value != kConfiguredValue) ids.insert(entry.key.substr(kAddedPrefix.size()));
  }
  for (std::string_view record : secret_records) {
    record.remove_prefix(std::string_view(kSecretPrefix).size());
    ids.emplace(take_token(record, '/'));
  }
  return ids;
}

std::vector<CoordinatorTransaction::Write> make_revocation_writes(const std::vector<std::string>& ids,
                                                                  const std::optional<std::string>& value) {
  std::vector<CoordinatorTransaction::Write> writes;
  writes.reserve(ids.size());
  for (const std::string& id : ids) writes.push_back({make_key(kRevokedPrefix, id), value});
  return writes;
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

Task<Result<KeyChangeLog>> KeyRegistry::read_change_log() {
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator_.read_key(kAccessRevisionKey));
  co_return KeyChangeLog(entry);
}

Task<Result<int64_t>> KeyRegistry::read_rebuild_revision() {
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator_.read_key(kRebuildKey));
  co_return entry.revision;
}

Task<Result<uint64_t>> KeyRegistry::read_rebuild_id() {
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator_.read_key(kClusterKey));
  ZS_CO_ASSIGN(const pb::ClusterRecord cluster, decode_cluster_record(entry.value));
  co_return cluster.rebuild_id();
}

Task<Result<bool>> KeyRegistry::is_revoked(std::string id) {
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator_.read_key(make_key(kRevokedPrefix, id)));
  co_return entry.revision != 0;
}

Task<Result<std::set<std::string>>> KeyRegistry::read_secret_records() {
  ZS_CO_ASSIGN(const auto entries, co_await coordinator_.read_prefix(kSecretPrefix));
  std::set<std::string> records;
  for (const CoordinatorEntry& entry : entries) records.insert(entry.key);
  co_return records;
}

Task<Result<KeySet>> KeyRegistry::read_enabled_keys() {
  KeySet keys;
  ZS_CO_ASSIGN(keys.rebuild_revision, co_await read_rebuild_revision());
  // In this order, a key that is added concurrently has its secret.
  ZS_CO_ASSIGN(const auto entries, co_await coordinator_.read_prefix(std::string(kAddedPrefix)));
  ZS_CO_ASSIGN(const std::set<std::string> records, co_await read_secret_records());
  std::set<std::string> enabled_ids;
  for (const CoordinatorEntry& entry : entries) {
    if (entry.revision <= keys.rebuild_revision) continue;
    const std::string id = entry.key.substr(kAddedPrefix.size());
    enabled_ids.insert(id);
    if (entry.value == kConfiguredValue) continue;
    if (const std::optional<std::string> secret = find_added_secret(records, id)) {
      keys.secrets[id] = *secret;
    } else {
      keys.undecryptable_ids.insert(id);
    }
  }
  for (const AccessKey& key : configured_keys_) {
    keys.undecryptable_ids.erase(key.access_key_id);
    if (keys.rebuild_revision == 0 || enabled_ids.contains(key.access_key_id))
      keys.secrets[key.access_key_id] = key.secret_access_key;
  }
  if (keys.rebuild_revision != 0) {
    keys.disabled_ids = list_added_ids(entries, records);
    for (const AccessKey& key : configured_keys_) keys.disabled_ids.insert(key.access_key_id);
    for (const std::string& id : enabled_ids) keys.disabled_ids.erase(id);
  }
  co_return keys;
}

Task<Result<KeySet>> KeyRegistry::read_keys() {
  ZS_CO_ASSIGN(KeySet keys, co_await read_enabled_keys());
  for (auto key = keys.secrets.begin(); key != keys.secrets.end();) {
    ZS_CO_ASSIGN(const bool is_removed, co_await is_revoked(key->first));
    key = is_removed ? keys.secrets.erase(key) : std::next(key);
  }
  co_return keys;
}

Task<Result<void>> KeyRegistry::visit_revocations(std::function<void(std::vector<std::string>)> visit_page) {
  return coordinator_.visit_key_suffixes(kRevokedPrefix, std::move(visit_page));
}

Task<Result<std::vector<std::string>>> KeyRegistry::list_revocations() {
  std::vector<std::string> ids;
  ZS_CO_TRY(co_await visit_revocations(
      [&](std::vector<std::string> page) { std::ranges::move(page, std::back_inserter(ids)); }));
  co_return ids;
}

Task<Result<std::vector<LostRevocations>>> KeyRegistry::list_lost_revocations() {
  ZS_CO_ASSIGN(const auto entries, co_await coordinator_.read_prefix(make_key(kRevokedPrefix, kLostRevocationsPrefix)));
  std::vector<LostRevocations> revocations;
  for (const CoordinatorEntry& entry : entries) {
    const auto lost = parse_lost_revocations_id(entry.key.substr(std::string_view(kRevokedPrefix).size()));
    if (lost) revocations.push_back(*lost);
  }
  co_return revocations;
}

Task<Result<uint64_t>> KeyRegistry::read_revocation_generation() {
  ZS_CO_ASSIGN(const std::vector<LostRevocations> revocations, co_await list_lost_revocations());
  uint64_t generation = 0;
  for (const LostRevocations& lost : revocations) generation = std::max(generation, lost.generation);
  co_return generation;
}

Task<Result<AccessKey>> KeyRegistry::add_key() {
  AccessKey key = generate_access_key();
  key.secret_access_key = derive_stored_key_secret(cluster_secrets_.front(), key.access_key_id);
  Writes writes = {{make_key(kAddedPrefix, key.access_key_id), "1"}};
  for (const std::string& secret : cluster_secrets_) writes.push_back({make_secret_record(secret, key), "1"});
  ZS_CO_TRY(co_await commit_change(std::move(writes)));
  co_return key;
}

Task<Result<void>> KeyRegistry::enable_key(std::string access_key_id, EnableKeyOptions options) {
  ZS_CO_TRY(validate_access_key({access_key_id, derive_stored_key_secret(cluster_secrets_.front(), access_key_id)}));
  ZS_CO_ASSIGN(const bool is_added, co_await has_secret_record(access_key_id));
  const auto check_enableable = [&]() -> Task<Result<void>> {
    ZS_CO_ASSIGN(const bool is_removed, co_await is_revoked(access_key_id));
    if (is_removed)
      co_return make_error(ErrorCode::kInvalidArgument, "access_key_id={} was removed, which is final", access_key_id);
    ZS_CO_ASSIGN(const bool may_be_removed, co_await is_revoked(kLostKeyRemovalsId));
    if (may_be_removed && !options.is_confirmed_unremoved) {
      co_return make_error(
          ErrorCode::kInvalidArgument,
          "access_key_id={} may have been removed: a rebuild has lost the removals of keys that a full "
          "cluster could not record. Repeat `key remove` for those, and pass --not-removed for any other",
          access_key_id);
    }
    // A mistyped id, or the key of a stopped gateway's file, would otherwise get a second secret that nobody expects.
    if (is_added || is_configured(access_key_id) || options.derives_secret) co_return {};
    co_return make_error(ErrorCode::kNotFound,
                         "access_key_id={} is neither configured nor recorded on the drives: check its spelling. For "
                         "the key of a configuration file, pass that file as --config. For a key that `key add` "
                         "created under version 0.1.0 or with a warning, pass --derive-secret",
                         access_key_id);
  };
  const char* value = is_configured(access_key_id) && !is_added ? kConfiguredValue : "1";
  co_return co_await commit_change({{make_key(kAddedPrefix, access_key_id), value}}, "", check_enableable);
}

Task<Result<void>> KeyRegistry::remove_key(std::string access_key_id) {
  const auto check_removable = [&]() -> Task<Result<void>> {
    ZS_CO_ASSIGN(const KeySet keys, co_await read_keys());
    if (!keys.secrets.contains(access_key_id) && !keys.undecryptable_ids.contains(access_key_id)) {
      ZS_CO_ASSIGN(const bool is_disabled, co_await is_known_key(access_key_id));
      if (is_disabled) co_return {};
      co_return make_error(
          ErrorCode::kNotFound,
          "access_key_id={} is unknown; for the key of a gateway that is down, pass its file as --config",
          access_key_id);
    }
    if (keys.secrets.size() > keys.secrets.count(access_key_id)) co_return {};
    co_return make_error(ErrorCode::kInvalidArgument, "access_key_id={} is the only access key; add another first",
                         access_key_id);
  };
  // The revocation also covers a copy of the key in any gateway's configuration file.
  co_return co_await commit_change({{.key = make_key(kAddedPrefix, access_key_id)}}, access_key_id, check_removable);
}

Task<Result<void>> KeyRegistry::revoke_credentials(std::string access_key_id) {
  if (!is_issued_credential_id(access_key_id)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "access_key_id={} is mistyped, or not the id of scoped credentials", access_key_id);
  }
  co_return co_await commit_change({}, std::move(access_key_id));
}

// Concurrent calls may store the same revision. Credentials with that revision were issued after both calls started.
Task<Result<uint64_t>> KeyRegistry::revoke_session(std::string session_name) {
  ZS_CO_TRY(validate_session_name(session_name));
  ZS_CO_ASSIGN(const uint64_t previous_revision, co_await read_session_revision(session_name));
  const SessionRevocation revocation{.name = std::move(session_name), .revision = previous_revision + 1};
  ZS_CO_TRY(co_await commit_change({}, make_session_revocation_id(revocation)));
  co_return revocation.revision;
}

Task<Result<uint64_t>> KeyRegistry::read_session_revision(std::string session_name) {
  const std::string prefix = make_key(kRevokedPrefix, make_session_revocation_prefix(session_name));
  ZS_CO_ASSIGN(const auto entries, co_await coordinator_.read_prefix(prefix));
  uint64_t revision = 0;
  for (const CoordinatorEntry& entry : entries)
    revision = std::max(revision, parse_integer<uint64_t>(entry.key.substr(prefix.size())).value_or(0));
  co_return revision;
}

Task<Result<bool>> KeyRegistry::is_known_key(std::string access_key_id) {
  if (is_configured(access_key_id)) co_return true;
  co_return co_await has_secret_record(std::move(access_key_id));
}

bool KeyRegistry::is_configured(std::string_view access_key_id) const {
  return std::ranges::count(configured_keys_, access_key_id, &AccessKey::access_key_id) > 0;
}

Task<Result<bool>> KeyRegistry::has_secret_record(std::string access_key_id) {
  ZS_CO_ASSIGN(const auto entries, co_await coordinator_.read_prefix(make_key(kSecretPrefix, access_key_id) + '/'));
  co_return !entries.empty();
}

Task<Result<void>> KeyRegistry::encrypt_secrets() {
  ZS_CO_TRY(co_await merge_secret_records({}));
  co_return {};
}

Task<Result<void>> KeyRegistry::clear_recorded_position() { return commit_in_batches({{.key = kRecordedPositionKey}}); }

Task<Result<std::set<std::string>>> KeyRegistry::merge_secret_records(std::set<std::string> records) {
  ZS_CO_ASSIGN(const auto added_entries, co_await coordinator_.read_prefix(std::string(kAddedPrefix)));
  ZS_CO_ASSIGN(const std::set<std::string> stored_records, co_await read_secret_records());
  records.insert(stored_records.begin(), stored_records.end());
  for (const std::string& id : list_added_ids(added_entries, records)) {
    const std::optional<std::string> secret = find_added_secret(records, id);
    if (!secret) continue;
    for (const std::string& cluster_secret : cluster_secrets_) {
      std::string record = make_secret_record(cluster_secret, {id, *secret});
      if (records.contains(record)) continue;
      ZS_CO_ASSIGN(const bool is_removed, co_await is_revoked(id));
      if (!is_removed) records.insert(std::move(record));
    }
  }
  Writes writes;
  for (const std::string& record : records) {
    if (!stored_records.contains(record)) writes.push_back({record, "1"});
    if (writes.size() == kMaxWriteCount) ZS_CO_TRY(co_await commit_change(std::exchange(writes, {})));
  }
  if (!writes.empty()) ZS_CO_TRY(co_await commit_change(std::move(writes)));
  co_return records;
}

Task<Result<void>> KeyRegistry::restore_revocations(std::vector<std::string> sorted_ids) {
  if (sorted_ids.empty()) co_return {};
  // Gateways reload once, after the last id. If this call is interrupted, the next one still finds that id missing.
  const std::string last_key = make_key(kRevokedPrefix, sorted_ids.back());
  sorted_ids.pop_back();
  ZS_CO_TRY(co_await commit_in_batches(make_revocation_writes(sorted_ids, "1")));
  co_return co_await commit_in_batches({{last_key, "1"}, {kAccessRevisionKey, KeyChangeLog::kUnloggedChange}});
}

Task<Result<void>> KeyRegistry::store_revocation(std::string id) {
  ZS_CO_ASSIGN(const bool is_stored, co_await is_revoked(id));
  if (is_stored) co_return {};
  co_return co_await commit_change({}, std::move(id));
}

Task<Result<void>> KeyRegistry::delete_replaced_revocations(std::vector<std::string> ids) {
  return commit_in_batches(make_revocation_writes(ids, std::nullopt));
}

Task<Result<RecordedPosition>> KeyRegistry::read_recorded_position() {
  ZS_CO_ASSIGN(const CoordinatorEntry entry, co_await coordinator_.read_key(kRecordedPositionKey));
  co_return RecordedPosition{.position = parse_integer<uint64_t>(entry.value), .revision = entry.revision};
}

Task<Result<void>> KeyRegistry::store_recorded_position(RecordedPosition previous, uint64_t position) {
  ZS_CO_TRY(co_await coordinator_.commit_transaction(
      {.comparisons = {{kRecordedPositionKey, previous.revision}, {kHaltKey, 0}},
       .writes = {{kRecordedPositionKey, std::to_string(position)}, {kCatalogRevisionKey, "1"}}}));
  co_return {};
}

Task<Result<void>> KeyRegistry::advance_catalog_version() {
  ZS_CO_TRY(co_await coordinator_.commit_transaction(
      {.comparisons = {{kHaltKey, 0}}, .writes = {{kCatalogRevisionKey, "1"}}}));
  co_return {};
}

Task<Result<void>> KeyRegistry::commit_change(Writes writes, std::string revoked_id,
                                              std::function<Task<Result<void>>()> precondition) {
  if (!revoked_id.empty()) writes.push_back({make_key(kRevokedPrefix, revoked_id), "1"});
  while (true) {
    ZS_CO_ASSIGN(const KeyChangeLog log, co_await read_change_log());
    if (precondition) ZS_CO_TRY(co_await precondition());
    CoordinatorTransaction transaction{.comparisons = {{kAccessRevisionKey, log.revision}}, .writes = writes};
    transaction.writes.push_back({kAccessRevisionKey, log.encode_with_change(revoked_id)});
    const Result<int64_t> revision = co_await coordinator_.commit_transaction(std::move(transaction));
    if (has_error(revision, ErrorCode::kConflict)) continue;
    ZS_CO_TRY(revision);
    co_return {};
  }
}

Task<Result<void>> KeyRegistry::commit_in_batches(Writes writes) {
  CoordinatorTransaction transaction;
  for (size_t index = 0; index < writes.size(); ++index) {
    transaction.writes.push_back(std::move(writes[index]));
    if (transaction.writes.size() < kMaxWriteCount && index + 1 < writes.size()) continue;
    ZS_CO_TRY(co_await coordinator_.commit_transaction(std::exchange(transaction, {})));
  }
  co_return {};
}

}  // namespace zonestore
