#include "s3/auth/signature_v4.h"

#include <openssl/crypto.h>

#include <algorithm>

namespace zonestore {
namespace {

constexpr size_t kTypicalCanonicalRequestSize = 768;
constexpr size_t kTypicalStringToSignSize = 320;

void append_canonical_query(std::string& output, const QueryParameters& parameters) {
  QueryParameters encoded;
  encoded.reserve(parameters.size());
  for (const auto& [name, value] : parameters) {
    if (name == "X-Amz-Signature") continue;
    auto& [encoded_name, encoded_value] = encoded.emplace_back();
    append_percent_encoded(encoded_name, name, /*keep_slashes=*/false);
    append_percent_encoded(encoded_value, value, /*keep_slashes=*/false);
  }
  std::ranges::sort(encoded);
  for (const auto& [name, value] : encoded) output.append(name).append("=").append(value).append("&");
  if (!encoded.empty()) output.pop_back();
}

void collapse_whitespace(std::string& text) {
  std::ranges::replace(text, '\t', ' ');
  const auto removed = std::ranges::unique(text, [](char left, char right) { return left == ' ' && right == ' '; });
  text.erase(removed.begin(), removed.end());
}

}  // namespace

HmacKey derive_signing_key(std::string_view secret_access_key, std::string_view scope) {
  HmacKey key(std::string("AWS4").append(secret_access_key));
  while (!scope.empty()) key = HmacKey(key.sign_message(take_token(scope, '/')).view());
  return key;
}

CanonicalRequest::CanonicalRequest(std::string_view method, std::string_view path, const QueryParameters& parameters) {
  text_.reserve(kTypicalCanonicalRequestSize);
  append_text(text_, method, "\n");
  append_percent_encoded(text_, path, /*keep_slashes=*/true);
  text_ += '\n';
  if (!parameters.empty()) append_canonical_query(text_, parameters);
}

void CanonicalRequest::add_header(std::string_view name, std::string_view value) {
  if (name == std::exchange(previous_name_, name)) {
    (text_ += ',') += trim_whitespace(value);
  } else {
    append_text(text_, "\n", name, ":", trim_whitespace(value));
  }
}

Sha256Digest CanonicalRequest::finish_digest(std::string_view signed_headers, std::string_view payload_hash) {
  // The path and the query are percent-encoded, so this changes only headers.
  if (text_.contains(' ') || text_.contains('\t')) collapse_whitespace(text_);
  append_text(text_, "\n\n", signed_headers, "\n", payload_hash);
  return Sha256().add_bytes(text_).finish_digest();
}

Sha256Digest SigningContext::sign_digest(const Sha256Digest& digest, std::string_view algorithm_suffix,
                                         std::string_view extra_lines) const {
  std::string text;
  text.reserve(kTypicalStringToSignSize);
  const auto digits = encode_hex_array(digest.bytes);
  append_text(text, kSignatureAlgorithm, algorithm_suffix, "\n", amz_time, "\n", scope, "\n", extra_lines,
              std::string_view(digits.data(), digits.size()));
  return signing_key->sign_message(text);
}

bool matches_signature(const Sha256Digest& expected, std::string_view hexadecimal_signature) {
  const auto digits = encode_hex_array(expected.bytes);
  if (hexadecimal_signature.size() != digits.size()) return false;
  // CRYPTO_memcmp() compares single bytes, except at this size.
  constexpr size_t kBlockSize = 16;
  int difference = 0;
  for (size_t offset = 0; offset < digits.size(); offset += kBlockSize)
    difference |= CRYPTO_memcmp(&hexadecimal_signature[offset], &digits[offset], kBlockSize);
  return difference == 0;
}

}  // namespace zonestore
