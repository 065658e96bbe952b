#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace zonestore {

// In characters, for every configured secret.
inline constexpr size_t kMinSecretLength = 16;

// The latest time that the id of scoped credentials can encode.
inline constexpr int64_t kMaxExpirationUnixSeconds = (int64_t{1} << 40) - 1;

// A long-lived key with access to every bucket.
struct AccessKey {
  std::string access_key_id;
  std::string secret_access_key;
};

// What an S3 client is configured with.
struct Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // Empty for an AccessKey.
};

// The bits of CredentialScope::actions.
inline constexpr uint32_t kActionRead = 1U << 0;    // GET and HEAD of objects, their tags and attributes.
inline constexpr uint32_t kActionList = 1U << 1;    // LIST within the prefix.
inline constexpr uint32_t kActionAppend = 1U << 2;  // APPEND without tags, and HEAD.
inline constexpr uint32_t kActionWrite = 1U << 3;   // PUT, APPEND, copy, multipart uploads and tagging.
inline constexpr uint32_t kActionDelete = 1U << 4;
inline constexpr uint32_t kActionHold = 1U << 5;  // Setting, lifting and reading legal holds.

// Parses a comma-separated list of read, list, append, write, delete and hold.
Result<uint32_t> parse_actions(std::string_view names);

// What a scoped credential may do.
struct CredentialScope {
  std::string bucket;
  std::string prefix;  // Ends in `/`, or is empty for the whole bucket.
  uint32_t actions = 0;
  int64_t expiration_unix_s = 0;
  uint64_t revocation_generation = 0;  // See LostRevocations.
  std::string session_name;            // Empty unless AssumeRole has issued the credentials.
  uint64_t session_revision = 0;       // See SessionRevocation.
};

// Checks the syntax of AssumeRole's RoleSessionName. Errors: kInvalidArgument.
Result<void> validate_session_name(std::string_view name);

// Returns a key with a random id and secret.
AccessKey generate_access_key();
// Checks a key from a configuration file.
Result<void> validate_access_key(const AccessKey& key);

// Derives credentials that are limited to `scope`. Nothing is stored: the session token holds the scope, and the secret
// is an HMAC of the id and the token under the parent's secret. They stop working when the parent is removed.
Result<Credentials> issue_credentials(const AccessKey& parent, const CredentialScope& scope);

// The contents of a session token. They are authentic only once a signature made with the derived secret is verified.
struct SessionToken {
  std::string parent_key_id;
  CredentialScope scope;
};

// Returns the expiration time that is encoded in the id of scoped credentials, or nothing for any other id.
std::optional<int64_t> parse_credential_expiration(std::string_view access_key_id);
// Also verifies the check digits, which are the only way to detect a mistyped id, as no id is stored.
bool is_issued_credential_id(std::string_view access_key_id);
std::optional<SessionToken> parse_session_token(std::string_view access_key_id, std::string_view token);
std::string derive_scoped_secret(std::string_view parent_secret, std::string_view access_key_id,
                                 std::string_view token);
// Returns the secret of a key that was added under `cluster_secret`.
std::string derive_stored_key_secret(std::string_view cluster_secret, std::string_view access_key_id);
// Deterministic authenticated encryption of such a secret. The ciphertext is base64.
std::string encrypt_key_secret(std::string_view cluster_secret, const AccessKey& key);
// Returns nothing unless `ciphertext` was made with `cluster_secret` for `access_key_id`.
std::optional<std::string> decrypt_key_secret(std::string_view cluster_secret, std::string_view access_key_id,
                                              std::string_view ciphertext);

}  // namespace zonestore
