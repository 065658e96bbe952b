#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "bench/client/load_balancer.h"
#include "bench/content.h"
#include "bench/history/history.h"
#include "s3/auth/request_signer.h"

namespace zonestore::bench {

struct Request {
  std::string_view operation;  // The name in the statistics.
  Method method = Method::kGet;
  std::string_view key;  // The prefix of a LIST. Requires: only unreserved URI characters and slashes.
  // What a write sends or a GET expects. A GET with no content accepts any object of one block.
  Content content;
  uint64_t offset = 0;
  uint64_t length = 0;  // For a GET, 0 reads to the end.
  bool is_final = false;
  std::optional<TimePoint> scheduled_time;  // Where latency starts; by default, at the first attempt.
  std::optional<size_t> owner_index;
  Connection* connection = nullptr;  // If set, the first attempt uses it instead of a pooled connection.
  RequestSigner* signer = nullptr;   // If set, it replaces the credentials of ClientOptions.
};

// Translates requests to signed HTTP requests.
class RequestBuilder {
 public:
  RequestBuilder(Runtime& runtime, const ClientOptions& options, const ContentPool& pool)
      : runtime_(runtime), options_(options), pool_(pool), signer_(options.credentials, options.region) {}

  // A GET omits the first `received_bytes` of its range.
  HttpClientRequest build_request(const Request& request, std::string_view address, uint64_t received_bytes = 0);
  HttpClientRequest build_bucket_request(std::string method, std::string_view address);
  // Returns a signer with new credentials that can only append. Requires: ClientOptions has an access key.
  std::unique_ptr<RequestSigner> create_append_signer(std::string prefix) const;

 private:
  void sign_request(RequestSigner& signer, HttpClientRequest& http, RequestSigner::Headers headers,
                    std::string_view address);

  Runtime& runtime_;
  const ClientOptions& options_;
  const ContentPool& pool_;
  RequestSigner signer_;
};

}  // namespace zonestore::bench
