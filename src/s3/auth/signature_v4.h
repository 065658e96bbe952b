#pragma once

#include <string>
#include <string_view>

#include "s3/auth/sha256.h"
#include "s3/text.h"

// The steps of AWS Signature Version 4 that signing and verification share.
namespace zonestore {

inline constexpr std::string_view kSignatureAlgorithm = "AWS4-HMAC-SHA256";
inline constexpr std::string_view kUnsignedPayload = "UNSIGNED-PAYLOAD";
inline constexpr std::string_view kEmptyPayloadHash =
    "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

// `scope` is DATE/REGION/SERVICE/aws4_request.
HmacKey derive_signing_key(std::string_view secret_access_key, std::string_view scope);

// Builds and hashes the canonical request of SigV4. Each header name must stay valid until the next call.
class CanonicalRequest {
 public:
  // `path` is percent-decoded. The parameter X-Amz-Signature is skipped.
  CanonicalRequest(std::string_view method, std::string_view path, const QueryParameters& parameters);

  // Call it in the order of the signed headers. A name equal to the previous one adds a value to that header.
  void add_header(std::string_view name, std::string_view value);
  Sha256Digest finish_digest(std::string_view signed_headers, std::string_view payload_hash);

 private:
  std::string text_;
  std::string_view previous_name_;
};

// The inputs that the signatures of a request, its chunks and its trailer share.
struct SigningContext {
  // Signs the string ALGORITHM+`algorithm_suffix`, time, scope, then `extra_lines` and the hexadecimal `digest`.
  Sha256Digest sign_digest(const Sha256Digest& digest, std::string_view algorithm_suffix = {},
                           std::string_view extra_lines = {}) const;

  const HmacKey* signing_key = nullptr;
  std::string_view amz_time;
  std::string_view scope;
};

// Compares in constant time.
bool matches_signature(const Sha256Digest& expected, std::string_view hexadecimal_signature);

}  // namespace zonestore
