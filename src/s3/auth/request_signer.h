#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "s3/auth/credentials.h"
#include "s3/auth/signature_v4.h"

namespace zonestore {

// Signs S3 requests with AWS Signature Version 4. Not thread-safe.
class RequestSigner {
 public:
  using Headers = std::vector<std::pair<std::string, std::string>>;

  explicit RequestSigner(Credentials credentials, std::string region = "us-east-1");

  // Signs all `headers`, and adds x-amz-date, x-amz-content-sha256, x-amz-security-token (if there is a session token)
  // and authorization to them. Requires: the names are distinct, lowercase and include `host`. `target` is the
  // percent-encoded path and query. `payload_hash` is the body's SHA-256 in lowercase hexadecimal, or kUnsignedPayload.
  void sign_request(std::string_view method, std::string_view target, std::string_view payload_hash,
                    int64_t unix_time_s, Headers& headers);

 private:
  Credentials credentials_;
  std::string region_;
  std::string scope_;  // DATE/REGION/s3/aws4_request, for which `signing_key_` is valid.
  HmacKey signing_key_;
};

}  // namespace zonestore
