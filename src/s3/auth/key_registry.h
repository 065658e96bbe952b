#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator.h"
#include "s3/auth/credentials.h"
#include "s3/auth/key_cache.h"
#include "s3/auth/key_change_log.h"
#include "s3/auth/revocation_set.h"

namespace zonestore {

// The durable records have these names both in etcd and on the drives.
inline constexpr const char* kRevokedPrefix = "/zonestore/access/revoked/";  // Followed by a revocation's id.
inline constexpr const char* kSecretPrefix = "/zonestore/access/secrets/";   // Followed by ACCESS_KEY_ID/CIPHERTEXT.

struct KeySet {
  KeySecrets secrets;
  std::set<std::string> undecryptable_ids;  // Added keys that need another cluster secret.
  std::set<std::string> disabled_ids;       // Known keys that a rebuild has disabled. It may include removed ones.
  int64_t rebuild_revision = 0;             // Of kRebuildKey.
};

// The position in the KeyChangeLog up to which etcd and the drives hold the same revocations.
struct RecordedPosition {
  std::optional<uint64_t> position;
  int64_t revision = 0;
};

struct EnableKeyOptions {
  // Gives an id that is neither configured nor stored the secret that add_key() derives from the cluster secret.
  bool derives_secret = false;
  // The operator confirms that the key was not removed, which the cluster cannot tell after kLostKeyRemovalsId.
  bool is_confirmed_unremoved = false;
};

// Names the cause and the remedy for a member of KeySet::undecryptable_ids.
std::string describe_undecryptable_key(std::string_view access_key_id);

// The access keys and revocations of a cluster: the keys of the configuration file plus the changes that commands have
// stored in the coordinator. Gateways apply a change within about a second.
//
// An added key's secret is stored encrypted under each cluster secret, so it outlives a change of that secret.
// Revocations and encrypted secrets are the durable records, which key_recorder.h copies to the drives. After a rebuild
// of etcd, only keys that are added or enabled again are valid: restore the durable records before enabling one.
class KeyRegistry {
 public:
  // `previous_cluster_secret` is empty unless the cluster secret is being changed.
  KeyRegistry(Coordinator& coordinator, std::string cluster_secret, std::vector<AccessKey> configured_keys,
              std::string previous_cluster_secret = "");

  // Returns KeyChangeLog::revision. It may be stale.
  Task<Result<int64_t>> poll_revision();
  Task<Result<KeyChangeLog>> read_change_log();
  Task<Result<pb::KeyLog>> read_versioned_log() { return read_key_log(coordinator_); }
  Task<Result<int64_t>> read_rebuild_revision();
  // Returns pb::ClusterRecord::rebuild_id, which unlike a revision differs between any two rebuilds.
  Task<Result<uint64_t>> read_rebuild_id();
  // Returns the valid keys.
  Task<Result<KeySet>> read_keys();
  // Like read_keys(), but the result may include removed keys.
  Task<Result<KeySet>> read_enabled_keys();
  // Both yield, in order, at least the ids of the revocations that exist throughout the call. See revocation_set.h.
  Task<Result<void>> visit_revocations(std::function<void(std::vector<std::string>)> visit_page);
  Task<Result<std::vector<std::string>>> list_revocations();
  Task<Result<std::vector<LostRevocations>>> list_lost_revocations();
  // Returns the CredentialScope::revocation_generation for new credentials.
  Task<Result<uint64_t>> read_revocation_generation();

  Task<Result<AccessKey>> add_key();
  // Makes a configured or added key valid after a rebuild, with every derived credential that is not revoked.
  // Errors: kInvalidArgument for a malformed id, or a key that was or may have been removed; kNotFound for an unknown
  // one.
  Task<Result<void>> enable_key(std::string access_key_id, EnableKeyOptions options = {});
  // Invalidates a configured or added key, also a disabled one, and all credentials derived from it.
  // Errors: kNotFound; kInvalidArgument for the only valid key.
  Task<Result<void>> remove_key(std::string access_key_id);
  // Invalidates one set of scoped credentials.
  // Errors: kInvalidArgument if issue_credentials() cannot have returned `access_key_id`.
  Task<Result<void>> revoke_credentials(std::string access_key_id);
  // Invalidates all credentials that were issued under `session_name`, and returns the SessionRevocation::revision.
  Task<Result<uint64_t>> revoke_session(std::string session_name);
  // Returns the highest SessionRevocation::revision of `session_name`, or 0.
  Task<Result<uint64_t>> read_session_revision(std::string session_name);
  // Returns whether the key is among `configured_keys` or has a stored secret.
  Task<Result<bool>> is_known_key(std::string access_key_id);
  Task<Result<bool>> is_revoked(std::string id);
  // Encrypts every key's secret under each cluster secret.
  Task<Result<void>> encrypt_secrets();
  // Makes the next synchronization compare all revocations.
  Task<Result<void>> clear_recorded_position();

  // The rest is for the KeyRecorder.

  // Stores `records`, and encrypts every key's secret under each cluster secret. Returns all records with kSecretPrefix
  // that the coordinator then has.
  Task<Result<std::set<std::string>>> merge_secret_records(std::set<std::string> records);
  Task<Result<void>> restore_revocations(std::vector<std::string> sorted_ids);
  // It changes nothing if the revocation `id` exists.
  Task<Result<void>> store_revocation(std::string id);
  Task<Result<void>> delete_replaced_revocations(std::vector<std::string> ids);
  Task<Result<RecordedPosition>> read_recorded_position();
  // Also advances the catalog version, by which nodes detect an etcd that is older than the drives.
  // Errors: kConflict if `previous` has changed or the cluster is halted.
  Task<Result<void>> store_recorded_position(RecordedPosition previous, uint64_t position);
  // Errors: kConflict if the cluster is halted.
  Task<Result<void>> advance_catalog_version();

 private:
  using Writes = std::vector<CoordinatorTransaction::Write>;

  // Also revokes `revoked_id`, unless it is empty. No other change commits between `precondition` and this one.
  Task<Result<void>> commit_change(Writes writes, std::string revoked_id = "",
                                   std::function<Task<Result<void>>()> precondition = {});
  Task<Result<void>> commit_in_batches(Writes writes);
  Task<Result<std::set<std::string>>> read_secret_records();
  Task<Result<bool>> has_secret_record(std::string access_key_id);
  bool is_configured(std::string_view access_key_id) const;
  // Returns nothing if `records` hold the secret only under other cluster secrets.
  std::optional<std::string> find_added_secret(const std::set<std::string>& records, std::string_view id) const;

  Coordinator& coordinator_;
  std::vector<std::string> cluster_secrets_;  // The current one, then any previous one.
  std::vector<AccessKey> configured_keys_;
};

}  // namespace zonestore
