#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator.h"
#include "s3/auth/credentials.h"

namespace zonestore {

struct KeySet {
  std::map<std::string, std::string, std::less<>> secrets;  // Of the valid access keys, by id.
  std::set<std::string, std::less<>> revoked_ids;           // Scoped credentials and removed keys.
  std::set<std::string> undecryptable_ids;                  // Added keys that need another cluster secret.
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

  // Returns a number that changes with every modification. It may be stale.
  Task<Result<int64_t>> poll_revision();
  Task<Result<KeySet>> read_keys();

  Task<Result<AccessKey>> add_key();
  // Makes a configured or added key valid after a rebuild, with every derived credential that is not revoked.
  // Errors: kInvalidArgument for a malformed id or a removed key.
  Task<Result<void>> enable_key(std::string access_key_id);
  // Invalidates a configured or added key, and all credentials derived from it.
  // Errors: kNotFound; kInvalidArgument for the only valid key.
  Task<Result<void>> remove_key(std::string access_key_id);
  // Invalidates one set of scoped credentials, and deletes revocations that expired before `unix_time_s`.
  // Errors: kInvalidArgument if issue_credentials() cannot have returned `access_key_id`.
  Task<Result<void>> revoke_credentials(std::string access_key_id, int64_t unix_time_s);

  // Stores those `records` that have not expired by `unix_time_s`, and encrypts every key's secret under each cluster
  // secret. Returns all durable records that the coordinator then has.
  Task<Result<std::set<std::string>>> merge_durable_records(std::set<std::string> records, int64_t unix_time_s);

 private:
  Task<Result<void>> commit_change(CoordinatorTransaction transaction);
  // Returns nothing if `records` hold the secret only under other cluster secrets.
  std::optional<std::string> find_added_secret(const std::set<std::string>& records, std::string_view id) const;

  Coordinator& coordinator_;
  std::vector<std::string> cluster_secrets_;  // The current one, then any previous one.
  std::vector<AccessKey> configured_keys_;
};

}  // namespace zonestore
