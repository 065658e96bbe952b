#include "s3/auth/authenticator.h"

#include <xxhash.h>
#include <algorithm>
#include <cstdlib>

#include "s3/body/request_body.h"
#include "s3/form/form_policy.h"
#include "s3/limits.h"
#include "s3/timestamp.h"

namespace zonestore {
namespace {

// A miss costs five HMACs, so the cache need not hold a whole fleet.
constexpr size_t kCacheEntryCount = 4096;
constexpr size_t kMaxCredentialLength = 256;

struct SignatureFields {
  std::string_view credential;
  std::string_view signed_headers;
  std::string_view signature;
  std::optional<int64_t> lifetime_s;  // Of a presigned URL.
};

std::unexpected<Error> make_signature_v2_error() {
  return make_error(S3Error::kInvalidRequest,
                    "The authorization mechanism you have provided is not supported. Please use AWS4-HMAC-SHA256. "
                    "With boto3, set signature_version=\"s3v4\".");
}

Result<SignatureFields> parse_authorization_header(std::string_view header) {
  const std::string_view algorithm = take_token(header, ' ');
  if (algorithm == "AWS") return make_signature_v2_error();
  if (algorithm != kSignatureAlgorithm) return make_error(S3Error::kInvalidArgument, "unsupported Authorization type");
  SignatureFields fields;
  while (!header.empty()) {
    std::string_view value = trim_whitespace(take_token(header, ','));
    const std::string_view name = take_token(value, '=');
    if (name == "Credential") fields.credential = value;
    if (name == "SignedHeaders") fields.signed_headers = value;
    if (name == "Signature") fields.signature = value;
  }
  return fields;
}

Result<SignatureFields> parse_presigned_query(const S3Request& request) {
  const auto get_parameter = [&](std::string_view name) { return request.find_parameter(name).value_or(""); };
  const auto lifetime_s = parse_integer<int64_t>(get_parameter("X-Amz-Expires"));
  if (get_parameter("X-Amz-Algorithm") != kSignatureAlgorithm || !lifetime_s ||
      *lifetime_s > kMaxPresignedLifetimeSeconds) {
    return make_error(S3Error::kAuthorizationQueryParametersError,
                      "X-Amz-Algorithm must be {} and X-Amz-Expires at most {} seconds", kSignatureAlgorithm,
                      kMaxPresignedLifetimeSeconds);
  }
  return SignatureFields{.credential = get_parameter("X-Amz-Credential"),
                         .signed_headers = get_parameter("X-Amz-SignedHeaders"),
                         .signature = get_parameter("X-Amz-Signature"),
                         .lifetime_s = lifetime_s};
}

Result<SignatureFields> parse_signature_fields(const S3Request& request) {
  const std::string_view header = request.find_header("authorization").value_or("");
  if (request.find_parameter("X-Amz-Algorithm")) {
    if (header.empty()) return parse_presigned_query(request);
    return make_error(S3Error::kInvalidArgument, "a presigned request cannot have an Authorization header");
  }
  if (!header.empty()) return parse_authorization_header(header);
  if (request.find_parameter("AWSAccessKeyId")) return make_signature_v2_error();
  return make_error(S3Error::kAccessDenied, "the request is not signed");
}

// Sets the signing time of `request.authentication`.
Result<void> check_signing_time(S3Request& request, const SignatureFields& fields, int64_t now_s) {
  const auto text = fields.lifetime_s ? request.find_parameter("X-Amz-Date") : request.find_header("x-amz-date");
  const auto time_s = text ? parse_amz_time(*text) : parse_http_time(request.find_header("date").value_or(""));
  if (!time_s) return make_error(S3Error::kAccessDenied, "the request needs a valid x-amz-date or Date header");
  const int64_t age_s = now_s - *time_s;
  if (fields.lifetime_s) {
    if (age_s > *fields.lifetime_s || *fields.lifetime_s <= 0) {
      return make_error(S3Error::kAccessDenied, "Request has expired");
    }
    if (age_s < -kMaxClockSkewSeconds) return make_error(S3Error::kAccessDenied, "Request is not valid yet");
  } else if (std::abs(age_s) > kMaxClockSkewSeconds) {
    // SDKs correct their clock by ServerTime or by the Date header, which a browser hides from scripts.
    append_iso_time(request.error_elements.emplace_back("ServerTime", "").second, now_s * 1000);
    return make_error(S3Error::kRequestTimeTooSkewed, "request time {} is more than {} seconds from server time {}",
                      format_amz_time(*time_s), kMaxClockSkewSeconds, format_amz_time(now_s));
  }
  Authentication& authentication = request.authentication;
  authentication.signed_s = *time_s;
  if (fields.lifetime_s) authentication.expiration_unix_s = *time_s + *fields.lifetime_s + 1;
  if (!text) authentication.converted_date = format_amz_time(*time_s);
  authentication.amz_time = text.value_or(authentication.converted_date);
  return {};
}

// Returns whether `credential` is KEY/DATE/REGION/SERVICE/aws4_request, with the date of `authentication.amz_time`.
bool split_credential(std::string_view credential, std::string_view service, Authentication& authentication) {
  std::string_view remainder = credential;
  authentication.access_key_id = take_token(remainder, '/').substr(0, kMaxCredentialLength);
  authentication.credential_scope = remainder;
  const std::string_view date = take_token(remainder, '/');
  take_token(remainder, '/');  // Any region is accepted.
  return date.size() == 8 && authentication.amz_time.starts_with(date) && take_token(remainder, '/') == service &&
         remainder == "aws4_request" && credential.size() <= kMaxCredentialLength;
}

Result<void> parse_credential(const SignatureFields& fields, std::string_view service, Authentication& authentication) {
  if (split_credential(fields.credential, service, authentication) && !fields.signed_headers.empty() &&
      !fields.signature.empty()) {
    return {};
  }
  return make_error(
      fields.lifetime_s ? S3Error::kAuthorizationQueryParametersError : S3Error::kAuthorizationHeaderMalformed,
      "expected SignedHeaders, Signature and Credential=KEY/{}/REGION/{}/aws4_request",
      authentication.amz_time.substr(0, 8), service);
}

Result<std::string_view> get_payload_hash(const S3Request& request, const SignatureFields& fields) {
  constexpr std::string_view kName = "x-amz-content-sha256";
  const auto hash = request.find_header(kName);
  if (fields.lifetime_s) {
    const bool is_signed = fields.signed_headers.contains(kName) || !request.http.find_header(kName);
    return hash && is_signed ? *hash : kUnsignedPayload;
  }
  if (hash) return *hash;
  if (!request.http.is_chunked && request.http.content_length.value_or(0) == 0) return kEmptyPayloadHash;
  return make_error(S3Error::kInvalidRequest, "Missing required header for this request: {}", kName);
}

// Proxies remove these two hop-by-hop headers, which some clients sign.
std::string_view get_removed_header_value(std::string_view name) {
  if (name == "expect") return "100-continue";
  return name == "transfer-encoding" ? "chunked" : "";
}

Result<Sha256Digest> hash_canonical_request(const S3Request& request, const SignatureFields& fields) {
  // Each signed name is compared with each header, before the signature is verified.
  if (request.http.headers.size() > kMaxHeaderCount ||
      (fields.signed_headers.size() >= kMaxHeaderCount &&
       std::cmp_greater_equal(std::ranges::count(fields.signed_headers, ';'), kMaxHeaderCount))) {
    return make_error(S3Error::kRequestHeaderSectionTooLarge, "a request has at most {} headers", kMaxHeaderCount);
  }
  // Otherwise the holder of a presigned PUT could turn it into a copy or an append.
  const auto must_be_signed = [&](const HttpHeader& header) {
    return header.name == "host" || (header.name.starts_with("x-amz-") && header.name != "x-amz-content-sha256") ||
           (fields.lifetime_s && header.name.starts_with("x-zonestore-"));
  };
  auto unsigned_count = std::ranges::count_if(request.http.headers, must_be_signed);
  CanonicalRequest canonical(request.http.method, request.path, request.parameters);
  std::string_view previous_name;
  for (std::string_view names = fields.signed_headers; !names.empty();) {
    const std::string_view name = take_token(names, ';');
    if (name <= std::exchange(previous_name, name)) {
      return make_error(S3Error::kSignatureDoesNotMatch, "SignedHeaders must be sorted and distinct");
    }
    bool is_present = false;
    for (const HttpHeader& header : request.http.headers) {
      if (header.name != name) continue;
      canonical.add_header(name, header.value);
      unsigned_count -= must_be_signed(header) ? 1 : 0;
      is_present = true;
    }
    if (!is_present) canonical.add_header(name, get_removed_header_value(name));
  }
  if (unsigned_count > 0) {
    return make_error(S3Error::kAccessDenied, "There were headers present in the request which were not signed");
  }
  return canonical.finish_digest(fields.signed_headers, request.authentication.payload_hash);
}

std::unexpected<Error> make_signature_error(const S3Request& request, std::string_view signed_headers) {
  while (!signed_headers.empty()) {
    const std::string_view name = take_token(signed_headers, ';');
    if (request.http.find_header(name) || !get_removed_header_value(name).empty()) continue;
    return make_error(S3Error::kSignatureDoesNotMatch,
                      "the signed header '{}' is missing from the request: check that proxies keep it", name);
  }
  return make_error(S3Error::kSignatureDoesNotMatch,
                    "the signature does not match: check the secret key, and that proxies keep the Host header");
}

// The last step of each authentication.
Result<void> check_identity(const Identity& identity, std::string_view access_key_id, const KeyCache& keys,
                            int64_t now_s) {
  ZS_TRY(keys.check_loaded());
  const bool is_current = identity.key_version == keys.get_version();
  if (!is_current) ZS_TRY(keys.find_secret(access_key_id, identity.parent_key_id));
  if (!identity.scope) return {};
  if (is_current ? identity.is_session_revoked : keys.is_session_revoked(*identity.scope)) {
    return make_error(S3Error::kInvalidAccessKeyId, "the credentials of session_name={} have been revoked",
                      identity.scope->session_name);
  }
  const int64_t expiration_unix_s = identity.scope->expiration_unix_s;
  if (expiration_unix_s <= now_s) {
    return make_error(S3Error::kExpiredToken, "the credentials expired at {}", format_amz_time(expiration_unix_s));
  }
  return keys.check_cutoffs(*identity.scope);
}

// Requires: the signature is correct.
Result<void> check_new_identity(const Identity& identity, Authentication& authentication, const KeyCache& keys,
                                int64_t now_s) {
  Result<void> result = check_identity(identity, authentication.access_key_id, keys, now_s);
  if (!result && identity.scope) authentication.refused_session_name = identity.scope->session_name;
  return result;
}

}  // namespace

Result<void> check_authentication(const Authentication& authentication, const KeyCache& keys, int64_t now_s) {
  ZS_TRY(check_identity(*authentication.identity, authentication.access_key_id, keys, now_s));
  if (now_s < authentication.expiration_unix_s) return {};
  return make_error(S3Error::kAccessDenied, "the presigned URL or form expired at {}, before the request ended",
                    format_amz_time(authentication.expiration_unix_s));
}

Authenticator::Authenticator(Runtime& runtime, const KeyCache& keys)
    : runtime_(runtime), keys_(keys), cache_(kCacheEntryCount) {}

Result<std::shared_ptr<const Identity>> Authenticator::derive_identity(const Authentication& authentication,
                                                                       std::string_view session_token) const {
  const std::string_view id = authentication.access_key_id;
  const std::optional<SessionToken> token = parse_session_token(id, session_token);
  if (!session_token.empty() && !token) {
    return make_error(S3Error::kInvalidToken, "the session token is malformed, or access key id {} needs none", id);
  }
  const uint64_t key_version = keys_.get_version();
  std::string parent_key_id = token ? token->parent_key_id : std::string(id);
  Result<std::string> valid_secret = keys_.find_secret(id, parent_key_id);
  // The signature of revoked credentials is verified too, so that the access log can name their session.
  const Result<std::string> parent_secret =
      valid_secret ? valid_secret : keys_.find_secret(parent_key_id, parent_key_id);
  if (!parent_secret) return std::unexpected(std::move(valid_secret).error());
  const std::string secret = token ? derive_scoped_secret(*parent_secret, id, session_token) : *parent_secret;
  return std::make_shared<const Identity>(
      token.transform([](const SessionToken& value) { return value.scope; }),
      derive_signing_key(secret, authentication.credential_scope), std::move(parent_key_id),
      valid_secret ? std::optional(key_version) : std::nullopt, token && keys_.is_session_revoked(token->scope));
}

Result<void> Authenticator::authenticate_request(S3Request& request) {
  return verify_signature(request, "s3", /*payload_hash=*/std::nullopt);
}

// UNSIGNED-PAYLOAD is never accepted, as it would let the holder of a presigned URL choose the policy.
Task<Result<void>> Authenticator::authenticate_sts_request(S3Request& request) {
  ZS_CO_ASSIGN(request.sts_body, co_await read_unauthenticated_text(request, kMaxStsBodySize + 1));
  if (request.sts_body.size() > kMaxStsBodySize)
    co_return make_error(S3Error::kValidationError, "the body has more than {} bytes", kMaxStsBodySize);
  const std::string payload_hash = encode_hex(Sha256().add_bytes(request.sts_body).finish_digest().view());
  const Result<void> result = verify_signature(request, "sts", payload_hash);
  request.authentication.payload_hash = {};
  co_return result;
}

Result<void> Authenticator::verify_signature(S3Request& request, std::string_view service,
                                             std::optional<std::string_view> payload_hash) {
  const int64_t now_s = runtime_.get_unix_time_ms() / 1000;
  Authentication& authentication = request.authentication;
  ZS_ASSIGN(const SignatureFields fields, parse_signature_fields(request));
  ZS_TRY(check_signing_time(request, fields, now_s));
  ZS_TRY(parse_credential(fields, service, authentication));
  ZS_ASSIGN(authentication.payload_hash, payload_hash ? *payload_hash : get_payload_hash(request, fields));
  authentication.signature = fields.signature;

  const std::string_view session_token = request.find_header("x-amz-security-token").value_or("");
  cache_key_.clear();
  append_text(cache_key_, fields.credential, "/", session_token);
  CacheEntry& cached = cache_[XXH3_64bits(cache_key_.data(), cache_key_.size()) % kCacheEntryCount];
  const bool is_cached = cached.key == cache_key_ && cached.identity->key_version == keys_.get_version();
  ZS_ASSIGN(auto identity, is_cached ? cached.identity : derive_identity(authentication, session_token));

  ZS_ASSIGN(const Sha256Digest digest, hash_canonical_request(request, fields));
  const SigningContext context{.signing_key = &identity->signing_key,
                               .amz_time = authentication.amz_time,
                               .scope = authentication.credential_scope};
  if (!matches_signature(context.sign_digest(digest), fields.signature)) {
    return make_signature_error(request, fields.signed_headers);
  }
  ZS_TRY(check_new_identity(*identity, authentication, keys_, now_s));
  if (!is_cached) cached = {.key = cache_key_, .identity = identity};
  authentication.identity = std::move(identity);
  return {};
}

Result<void> Authenticator::authenticate_form(S3Request& request) const {
  const auto get_field = [&](std::string_view name) { return request.get_form().find_field(name).value_or(""); };
  if (!get_field("awsaccesskeyid").empty()) return make_signature_v2_error();
  const std::string_view policy = get_field("policy");
  if (policy.empty()) return make_error(S3Error::kAccessDenied, "the form has no signed policy");
  Authentication& authentication = request.authentication;
  authentication.amz_time = get_field("x-amz-date");
  authentication.signed_s = parse_amz_time(authentication.amz_time).value_or(0);
  authentication.signature = get_field("x-amz-signature");
  if (!split_credential(get_field("x-amz-credential"), "s3", authentication) || authentication.signature.empty() ||
      get_field("x-amz-algorithm") != kSignatureAlgorithm) {
    return make_error(S3Error::kInvalidArgument,
                      "expected the fields x-amz-algorithm={}, x-amz-credential=KEY/DATE/REGION/s3/aws4_request, "
                      "x-amz-date and x-amz-signature before the file",
                      kSignatureAlgorithm);
  }
  ZS_ASSIGN(auto identity, derive_identity(authentication, get_field("x-amz-security-token")));
  if (!matches_signature(identity->signing_key.sign_message(policy), authentication.signature)) {
    return make_error(S3Error::kSignatureDoesNotMatch,
                      "x-amz-signature does not match the policy: check the secret key");
  }
  ZS_TRY(check_new_identity(*identity, authentication, keys_, runtime_.get_unix_time_ms() / 1000));
  authentication.expiration_unix_s = parse_policy_expiration(request.get_form()).value_or(0);
  authentication.identity = std::move(identity);
  return {};
}

}  // namespace zonestore
