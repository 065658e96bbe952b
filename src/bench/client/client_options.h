#pragma once

#include <memory>
#include <string>
#include <vector>

#include "http/client.h"
#include "s3/auth/credentials.h"

namespace zonestore::bench {

// kKeepAlive reuses any idle connection, as an SDK behind DNS round robin does. Faster gateways then get more requests.
enum class Routing : uint8_t { kRandom, kOwner, kKeepAlive };

struct ClientOptions {
  std::vector<HttpEndpoint> endpoints;
  std::shared_ptr<TlsContext> tls;  // Required for https endpoints.
  Credentials credentials;
  std::string region = "us-east-1";
  std::string bucket = "zonestore-bench";
  std::string health_path = "/";
  Routing routing = Routing::kRandom;
  bool sign_payloads = false;
  double attempt_timeout_s = 0.5;
  double request_timeout_s = 30;
};

}  // namespace zonestore::bench
