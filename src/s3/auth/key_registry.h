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
  std::set<std::string, std::less<>> revoked_ids;           // Scoped credentials and configured keys.
};

// The access keys and revocations of a cluster: the keys of the configuration file plus the changes that commands have
// stored in the coordinator. No secret is stored: an added key's secret is derived from its id and the cluster secret.
// Gateways apply a change within about a second.
//
// A rebuild of etcd may lose removals and revocations, so afterwards only keys that are added or enabled again are
// valid.
class KeyRegistry {
 public:
  KeyRegistry(Coordinator& coordinator, std::string cluster_secret, std::vector<AccessKey> configured_keys);

  // Returns a number that changes with every modification. It may be stale.
  Task<Result<int64_t>> poll_revision();
  Task<Result<KeySet>> read_keys();

  Task<Result<AccessKey>> add_key();
  // Makes a configured or added key valid after a rebuild, with every derived credential that is not revoked again.
  // Errors: kInvalidArgument for a malformed id or a removed key.
  Task<Result<void>> enable_key(std::string access_key_id);
  // Invalidates a configured or added key, and all credentials derived from it.
  // Errors: kNotFound; kInvalidArgument for the only valid key.
  Task<Result<void>> remove_key(std::string access_key_id);
  // Invalidates one set of scoped credentials, and deletes revocations that expired before `unix_time_s`.
  // Errors: kInvalidArgument if issue_credentials() cannot have returned `access_key_id`.
  Task<Result<void>> revoke_credentials(std::string access_key_id, int64_t unix_time_s);

 private:
  Task<Result<void>> commit_change(CoordinatorTransaction transaction);

  Coordinator& coordinator_;
  std::string cluster_secret_;
  std::vector<AccessKey> configured_keys_;
};

}  // namespace zonestore
