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

}  // namespace

HmacKey derive_signing_key(std::string_view secret_access_key, std::string_view scope) {
  HmacKey key(std::string("AWS4").append(secret_access_key));
  while (!scope.empty()) key = HmacKey(key.sign_message(take_token(scope, '/')).view());
  return key;
}

CanonicalRequest::CanonicalRequest(std::string_view method, std::string_view path, const QueryParameters& parameters) {
  text_.reserve(kTypicalCanonicalRequestSize);
  (text_ += method) += '\n';
  append_percent_encoded(text_, path, /*keep_slashes=*/true);
  text_ += '\n';
  append_canonical_query(text_, parameters);
}

void CanonicalRequest::add_header(std::string_view name, std::string_view value) {
  if (name == previous_name_) {
    text_ += ',';
  } else {
    ((text_ += '\n') += name) += ':';
  }
  previous_name_ = name;
  value = trim_whitespace(value);
  if (!value.contains("  ") && !value.contains('\t')) {
    text_ += value;
    return;
  }
  for (const char byte : value) {
    const bool is_space = byte == ' ' || byte == '\t';
    if (!is_space || text_.back() != ' ') text_ += is_space ? ' ' : byte;
  }
}

Sha256Digest CanonicalRequest::finish_digest(std::string_view signed_headers, std::string_view payload_hash) {
  (((text_ += "\n\n") += signed_headers) += '\n') += payload_hash;
  return Sha256().add_bytes(text_).finish_digest();
}

Sha256Digest SigningContext::sign_digest(const Sha256Digest& digest, std::string_view algorithm_suffix,
                                         std::string_view extra_lines) const {
  std::string text;
  text.reserve(kTypicalStringToSignSize);
  text += kSignatureAlgorithm;
  for (const std::string_view line : {algorithm_suffix, amz_time, scope}) (text += line) += '\n';
  text += extra_lines;
  append_hex(text, digest.view());
  return signing_key.sign_message(text);
}

bool matches_signature(const Sha256Digest& expected, std::string_view hexadecimal_signature) {
  const std::string expected_text = encode_hex(expected.view());
  return hexadecimal_signature.size() == expected_text.size() &&
         CRYPTO_memcmp(hexadecimal_signature.data(), expected_text.data(), hexadecimal_signature.size()) == 0;
}

}  // namespace zonestore
