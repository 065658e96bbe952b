#include "bench/client/request_builder.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <arpa/inet.h>

namespace zonestore::bench {
namespace {

constexpr size_t kMaxHeaderCount = 8;

std::string format_crc(uint32_t crc) {
  const uint32_t big_endian = htonl(crc);
  return absl::Base64Escape({reinterpret_cast<const char*>(&big_endian), sizeof(big_endian)});
}

std::string hash_payload(const BufferChain& payload) {
  Sha256 hash;
  for (const Buffer& buffer : payload) hash.add_bytes(buffer.view());
  return absl::BytesToHexString(std::string(hash.finish_digest().view()));
}

std::string format_range(const Request& request, uint64_t received_bytes) {
  return fmt::format("bytes={}-{}", request.offset + received_bytes,
                     request.length == 0 ? "" : std::to_string(request.offset + request.length - 1));
}

}  // namespace

HttpClientRequest RequestBuilder::build_request(const Request& request, std::string_view address,
                                                uint64_t received_bytes) {
  HttpClientRequest http{.target = fmt::format("/{}/{}", options_.bucket, request.key)};
  RequestSigner::Headers headers;
  headers.reserve(kMaxHeaderCount);
  switch (request.method) {
    case Method::kAppend:
      headers.emplace_back("x-amz-write-offset-bytes", std::to_string(request.offset));
      if (request.is_final) headers.emplace_back("x-zonestore-final", "true");
      [[fallthrough]];
    case Method::kPut: {
      const uint64_t block_bytes = request.content.block_bytes;
      Payload payload = pool_.make_payload(request.content, request.offset / block_bytes, request.length / block_bytes);
      headers.emplace_back("x-amz-checksum-crc32c", format_crc(payload.crc32c));
      http.method = "PUT";
      http.body = std::move(payload.bytes);
      break;
    }
    case Method::kDelete:
      http.method = "DELETE";
      break;
    case Method::kGet:
      if (request.offset + request.length + received_bytes > 0) {
        headers.emplace_back("range", format_range(request, received_bytes));
      }
      break;
    case Method::kHead:
      http.method = "HEAD";
      break;
    case Method::kList:
      http.target = fmt::format("/{}?list-type=2&prefix={}", options_.bucket,
                                absl::StrReplaceAll(std::string(request.key), {{"/", "%2F"}}));
      break;
  }
  sign_request(request.signer == nullptr ? signer_ : *request.signer, http, std::move(headers), address);
  return http;
}

HttpClientRequest RequestBuilder::build_bucket_request(std::string method, std::string_view address) {
  HttpClientRequest http{.method = std::move(method), .target = "/" + options_.bucket};
  sign_request(signer_, http, {}, address);
  return http;
}

std::unique_ptr<RequestSigner> RequestBuilder::create_append_signer(std::string prefix) const {
  const AccessKey parent{.access_key_id = options_.credentials.access_key_id,
                         .secret_access_key = options_.credentials.secret_access_key};
  const CredentialScope scope{.bucket = options_.bucket,
                              .prefix = std::move(prefix),
                              .actions = kActionAppend,
                              .expiration_unix_s = (runtime_.get_unix_time_ms() / 1000) + (std::chrono::days(30) / 1s)};
  return std::make_unique<RequestSigner>(issue_credentials(parent, scope).value(), options_.region);
}

void RequestBuilder::sign_request(RequestSigner& signer, HttpClientRequest& http, RequestSigner::Headers headers,
                                  std::string_view address) {
  headers.emplace_back("host", address);
  const std::string payload_hash = options_.sign_payloads ? hash_payload(http.body) : std::string(kUnsignedPayload);
  signer.sign_request(http.method, http.target, payload_hash, runtime_.get_unix_time_ms() / 1000, headers);
  for (const auto& [name, value] : headers) http.headers.add_header(name, value);
}

}  // namespace zonestore::bench
