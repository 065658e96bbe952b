#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/task_scope.h"
#include "s3/auth/key_registry.h"
#include "s3/s3_request.h"

namespace zonestore {

// Verifies SigV4 signatures, in the Authorization header, a presigned URL or a form, against a copy of the KeyRegistry
// that it refreshes in the background. While the coordinator is unreachable the last copy stays in use.
class Authenticator {
 public:
  Authenticator(Runtime& runtime, Coordinator& coordinator, const S3Config& config);

  // Until the first copy is loaded revocations are unknown, so every request is refused.
  bool has_loaded_keys() const { return keys_.has_value(); }
  Task<> wait_for_keys(Duration timeout);

  // These set `request.authentication`.
  Result<void> authenticate_request(S3Request& request);
  // Verifies the signature of the form's policy. The handler checks the other fields against the policy.
  Result<void> authenticate_form(S3Request& request) const;

 private:
  struct CacheEntry {
    std::string key;  // The credential and the session token.
    std::shared_ptr<const Identity> identity;
  };

  Task<> refresh_keys(Duration interval);
  Task<Result<void>> load_changed_keys();
  Result<std::shared_ptr<const Identity>> derive_identity(const Authentication& authentication,
                                                          std::string_view session_token) const;

  Runtime& runtime_;
  KeyRegistry registry_;
  std::optional<KeySet> keys_;
  int64_t revision_ = 0;
  Condition keys_loaded_;
  std::vector<CacheEntry> cache_;  // Direct-mapped. It holds only identities that have made a valid signature.
  std::string cache_key_;
  TaskScope tasks_;
};

}  // namespace zonestore
