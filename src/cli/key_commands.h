#pragma once

#include <string>

#include "cli/settings.h"
#include "cluster/node_environment.h"
#include "s3/auth/key_registry.h"

namespace zonestore {

struct CredentialRequest {
  std::string bucket;
  std::string prefix;
  std::string actions;
  std::string lifetime = "1d";
  std::string parent_key_id;  // Empty for the configured key.
};

// Each prints its result to standard output, secrets as JSON.
Task<Result<void>> add_access_key(NodeEnvironment environment, const Settings& settings, bool as_json);
Task<Result<void>> list_access_keys(NodeEnvironment environment, const Settings& settings);
Task<Result<void>> list_revocations(NodeEnvironment environment, const Settings& settings);
Task<Result<void>> enable_access_key(NodeEnvironment environment, const Settings& settings, std::string access_key_id,
                                     EnableKeyOptions options);
Task<Result<void>> remove_access_key(NodeEnvironment environment, const Settings& settings, std::string access_key_id);
Task<Result<void>> issue_credential(NodeEnvironment environment, const Settings& settings, CredentialRequest request,
                                    bool as_json);
Task<Result<void>> revoke_credential(NodeEnvironment environment, const Settings& settings, std::string access_key_id);
Task<Result<void>> revoke_session(NodeEnvironment environment, const Settings& settings, std::string session_name);

// Without `as_json`, prints commands for a shell.
void print_access_key(const AccessKey& key, bool as_json);

}  // namespace zonestore
