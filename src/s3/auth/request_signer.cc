#include "s3/auth/request_signer.h"

#include <algorithm>

#include "s3/timestamp.h"

namespace zonestore {

RequestSigner::RequestSigner(Credentials credentials, std::string region)
    : credentials_(std::move(credentials)), region_(std::move(region)) {}

void RequestSigner::sign_request(std::string_view method, std::string_view target, std::string_view payload_hash,
                                 int64_t unix_time_s, Headers& headers) {
  const std::string amz_time = format_amz_time(unix_time_s);
  const std::string_view date = std::string_view(amz_time).substr(0, amz_time.find('T'));
  if (!scope_.starts_with(date)) {
    scope_ = fmt::format("{}/{}/s3/aws4_request", date, region_);
    signing_key_ = derive_signing_key(credentials_.secret_access_key, scope_);
  }
  headers.emplace_back("x-amz-content-sha256", payload_hash);
  headers.emplace_back("x-amz-date", amz_time);
  if (!credentials_.session_token.empty()) headers.emplace_back("x-amz-security-token", credentials_.session_token);
  std::ranges::sort(headers);

  const std::string path = decode_percent(take_token(target, '?'));
  CanonicalRequest request(method, path, parse_query(target));
  std::string signed_headers;
  for (const auto& [name, value] : headers) {
    request.add_header(name, value);
    (signed_headers += name) += ';';
  }
  signed_headers.pop_back();
  const SigningContext context{.signing_key = &signing_key_, .amz_time = amz_time, .scope = scope_};
  const Sha256Digest signature = context.sign_digest(request.finish_digest(signed_headers, payload_hash));
  headers.emplace_back("authorization",
                       fmt::format("{} Credential={}/{}, SignedHeaders={}, Signature={}", kSignatureAlgorithm,
                                   credentials_.access_key_id, scope_, signed_headers, encode_hex(signature.view())));
}

}  // namespace zonestore
