#include "s3/auth/credentials.h"

#include <absl/strings/ascii.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/crc.h"
#include "base/log.h"
#include "s3/auth/session_token.pb.h"
#include "s3/auth/sha256.h"
#include "s3/limits.h"
#include "s3/text.h"

namespace zonestore {
namespace {

// The id of scoped credentials is this prefix, then in hexadecimal the expiration time, a random number and check
// digits.
constexpr std::string_view kScopedIdPrefix = "ZT";
constexpr size_t kExpirationDigitCount = 10;
constexpr size_t kScopedRandomSize = 8;
constexpr size_t kCheckDigitCount = 4;
static_assert(kMaxExpirationUnixSeconds >> (4 * kExpirationDigitCount) == 0);
constexpr size_t kSecretSize = 20;
constexpr size_t kMaxKeyIdLength = 128;
constexpr size_t kMinSessionNameLength = 2;
constexpr size_t kMaxSessionNameLength = 64;
constexpr std::string_view kSessionNamePunctuation = "_+=,.@-";

std::string generate_random_hex(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  ZS_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(byte_count)) == 1);
  return absl::AsciiStrToUpper(encode_hex(bytes));
}

std::string derive_secret(std::string_view key, std::string_view message) {
  return encode_hex(HmacKey(key).sign_message(message).view().substr(0, kSecretSize));
}

// AES key wrap with padding (RFC 5649), under a key for this access key alone. Returns nothing if authentication fails.
std::optional<std::string> apply_key_wrap(std::string_view cluster_secret, std::string_view access_key_id,
                                          std::string_view input, bool encrypts) {
  constexpr size_t kMaxExpansion = 16;
  const auto get_bytes = [](std::string_view text) { return reinterpret_cast<const uint8_t*>(text.data()); };
  const Sha256Digest key = HmacKey(cluster_secret).sign_message(fmt::format("zonestore key wrap\n{}", access_key_id));
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                EVP_CIPHER_CTX_free);
  ZS_CHECK(EVP_CipherInit_ex(context.get(), EVP_aes_256_wrap_pad(), nullptr, get_bytes(key.view()), nullptr,
                             encrypts ? 1 : 0) == 1);
  std::string output(input.size() + kMaxExpansion, '\0');
  int output_size = 0;
  const int status = EVP_CipherUpdate(context.get(), reinterpret_cast<uint8_t*>(output.data()), &output_size,
                                      get_bytes(input), static_cast<int>(input.size()));
  if (status != 1 || output_size <= 0) return std::nullopt;
  return output.substr(0, output_size);
}

std::string append_check_digits(std::string_view text) {
  return fmt::format("{}{:0{}X}", text, static_cast<uint16_t>(compute_crc32c(text)), kCheckDigitCount);
}

}  // namespace

Result<uint32_t> parse_actions(std::string_view names) {
  constexpr std::array<std::string_view, 6> kNamesByBit = {"read", "list", "append", "write", "delete", "hold"};
  uint32_t actions = 0;
  while (!names.empty()) {
    const std::string_view name = trim_whitespace(take_token(names, ','));
    const auto* found = std::ranges::find(kNamesByBit, name);
    if (found == kNamesByBit.end()) {
      return make_error(ErrorCode::kInvalidArgument, "action '{}' is not read, list, append, write, delete or hold",
                        name);
    }
    actions |= 1U << (found - kNamesByBit.begin());
  }
  return actions;
}

Result<void> validate_session_name(std::string_view name) {
  const auto is_allowed = [](char byte) { return absl::ascii_isalnum(byte) || kSessionNamePunctuation.contains(byte); };
  if (name.size() >= kMinSessionNameLength && name.size() <= kMaxSessionNameLength &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "session name '{}' must have {} to {} letters, digits or any of {}",
                    name, kMinSessionNameLength, kMaxSessionNameLength, kSessionNamePunctuation);
}

AccessKey generate_access_key() {
  return {.access_key_id = "ZK" + generate_random_hex(9), .secret_access_key = generate_random_hex(kSecretSize)};
}

Result<void> validate_access_key(const AccessKey& key) {
  const std::string& id = key.access_key_id;
  const auto is_allowed = [](char byte) { return absl::ascii_isalnum(byte) || byte == '-' || byte == '_'; };
  if (id.empty() || id.size() > kMaxKeyIdLength || !std::ranges::all_of(id, is_allowed)) {
    return make_error(ErrorCode::kInvalidArgument, "access_key_id '{}' must have 1 to {} letters, digits, '-' or '_'",
                      id, kMaxKeyIdLength);
  }
  if (parse_credential_expiration(id)) {
    return make_error(ErrorCode::kInvalidArgument, "access_key_id '{}' is the id of scoped credentials", id);
  }
  if (key.secret_access_key.size() < kMinSecretLength) {
    return make_error(ErrorCode::kInvalidArgument, "the secret of access_key_id '{}' has fewer than {} characters", id,
                      kMinSecretLength);
  }
  return {};
}

Result<Credentials> issue_credentials(const AccessKey& parent, const CredentialScope& scope) {
  if (scope.bucket.empty() || scope.actions == 0) {
    return make_error(ErrorCode::kInvalidArgument, "scoped credentials need a bucket and at least one action");
  }
  // Without the slash, the prefix vehicle-1 would include vehicle-12.
  if (!scope.prefix.empty() && (!scope.prefix.ends_with('/') || scope.prefix.size() > kMaxKeyLength)) {
    return make_error(ErrorCode::kInvalidArgument, "prefix '{}' must end in '/' and have at most {} bytes",
                      scope.prefix, kMaxKeyLength);
  }
  if (scope.expiration_unix_s <= 0 || scope.expiration_unix_s > kMaxExpirationUnixSeconds) {
    return make_error(ErrorCode::kInvalidArgument, "expiration_unix_s={} is out of range", scope.expiration_unix_s);
  }
  pb::SessionToken token;
  token.set_parent_key_id(parent.access_key_id);
  token.set_bucket(scope.bucket);
  token.set_prefix(scope.prefix);
  token.set_actions(scope.actions);
  token.set_revocation_generation(scope.revocation_generation);
  token.set_session_name(scope.session_name);
  token.set_session_revision(scope.session_revision);
  const std::string id = fmt::format("{}{:0{}X}{}", kScopedIdPrefix, scope.expiration_unix_s, kExpirationDigitCount,
                                     generate_random_hex(kScopedRandomSize));
  Credentials credentials{.access_key_id = append_check_digits(id),
                          .session_token = encode_base64(token.SerializeAsString())};
  credentials.secret_access_key =
      derive_scoped_secret(parent.secret_access_key, credentials.access_key_id, credentials.session_token);
  return credentials;
}

std::optional<int64_t> parse_credential_expiration(std::string_view access_key_id) {
  if (!access_key_id.starts_with(kScopedIdPrefix)) return std::nullopt;
  const std::string_view digits = access_key_id.substr(kScopedIdPrefix.size());
  if (digits.size() != kExpirationDigitCount + (2 * kScopedRandomSize) + kCheckDigitCount ||
      digits.find_first_not_of("0123456789ABCDEF") != std::string_view::npos) {
    return std::nullopt;
  }
  return parse_integer<int64_t>(digits.substr(0, kExpirationDigitCount), 16);
}

bool is_issued_credential_id(std::string_view access_key_id) {
  return parse_credential_expiration(access_key_id) &&
         access_key_id == append_check_digits(access_key_id.substr(0, access_key_id.size() - kCheckDigitCount));
}

std::optional<SessionToken> parse_session_token(std::string_view access_key_id, std::string_view token) {
  const std::optional<int64_t> expiration_unix_s = parse_credential_expiration(access_key_id);
  const std::optional<std::string> bytes = decode_base64(token);
  pb::SessionToken message;
  if (!expiration_unix_s || !bytes || !message.ParseFromString(*bytes)) return std::nullopt;
  return SessionToken{.parent_key_id = message.parent_key_id(),
                      .scope = {.bucket = message.bucket(),
                                .prefix = message.prefix(),
                                .actions = message.actions(),
                                .expiration_unix_s = *expiration_unix_s,
                                .revocation_generation = message.revocation_generation(),
                                .session_name = message.session_name(),
                                .session_revision = message.session_revision()}};
}

std::string derive_scoped_secret(std::string_view parent_secret, std::string_view access_key_id,
                                 std::string_view token) {
  return derive_secret(parent_secret, fmt::format("zonestore scoped credentials\n{}\n{}", access_key_id, token));
}

std::string derive_stored_key_secret(std::string_view cluster_secret, std::string_view access_key_id) {
  return derive_secret(cluster_secret, fmt::format("zonestore access key\n{}", access_key_id));
}

std::string encrypt_key_secret(std::string_view cluster_secret, const AccessKey& key) {
  const auto ciphertext = apply_key_wrap(cluster_secret, key.access_key_id, key.secret_access_key, /*encrypts=*/true);
  ZS_CHECK(ciphertext.has_value(), "access_key_id={}", key.access_key_id);
  return encode_base64(*ciphertext);
}

std::optional<std::string> decrypt_key_secret(std::string_view cluster_secret, std::string_view access_key_id,
                                              std::string_view ciphertext) {
  return apply_key_wrap(cluster_secret, access_key_id, decode_base64(ciphertext).value_or(""), /*encrypts=*/false);
}

}  // namespace zonestore
