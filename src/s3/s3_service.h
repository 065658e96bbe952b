#pragma once

#include <memory>
#include <optional>
#include <string>

#include "gateway/object_service.h"
#include "http/server.h"
#include "s3/auth/key_cache.h"
#include "s3/s3_config.h"

namespace zonestore {

// The S3 API of one gateway thread. Destroy the HttpServer that calls it first.
//
// For load balancers it also answers GET /_zonestore/health and /_zonestore/ready, without authentication.
class S3Service {
 public:
  static std::unique_ptr<S3Service> create(Runtime& runtime, const KeyCache& keys, ObjectService& objects,
                                           S3Config config);
  virtual ~S3Service() = default;

  static bool is_probe(const HttpHead& head);
  // An HttpHandler.
  virtual Task<> handle_request(HttpExchange& exchange) = 0;
  // Returns why this thread should not receive requests, including the ObjectService's reason.
  virtual std::optional<std::string> get_unready_reason() const = 0;
  // Returns the Unix time in the latest valid signature, or 0.
  virtual int64_t get_latest_signing_time() const = 0;
};

}  // namespace zonestore
