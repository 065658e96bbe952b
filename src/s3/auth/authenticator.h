#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "s3/auth/key_cache.h"
#include "s3/s3_request.h"

namespace zonestore {

// Verifies SigV4 signatures, in the Authorization header, a presigned URL or a form, against a KeyCache.
class Authenticator {
 public:
  Authenticator(Runtime& runtime, const KeyCache& keys);

  // These set `request.authentication`.
  Result<void> authenticate_request(S3Request& request);
  // The signature covers the body, so this first reads it into `request.sts_body`.
  Task<Result<void>> authenticate_sts_request(S3Request& request);
  // Verifies the signature of the form's policy. The handler checks the other fields against the policy.
  Result<void> authenticate_form(S3Request& request) const;

 private:
  struct CacheEntry {
    std::string key;  // The credential and the session token.
    std::shared_ptr<const Identity> identity;
  };

  // Without `payload_hash`, the request's header states it.
  Result<void> verify_signature(S3Request& request, std::string_view service,
                                std::optional<std::string_view> payload_hash);
  Result<std::shared_ptr<const Identity>> derive_identity(const Authentication& authentication,
                                                          std::string_view session_token) const;

  Runtime& runtime_;
  const KeyCache& keys_;
  std::vector<CacheEntry> cache_;  // Direct-mapped. It holds only identities that have made a valid signature.
  std::string cache_key_;
};

// Fails if the credentials of `authentication` have been revoked, or they or its presigned URL or form have expired.
Result<void> check_authentication(const Authentication& authentication, const KeyCache& keys, int64_t now_s);

}  // namespace zonestore
