#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "bench/client/client_options.h"

namespace zonestore::bench {

struct Connection {
  size_t endpoint_index = 0;
  std::unique_ptr<HttpClient> http;
};

// Pools one thread's connections, and avoids an endpoint from a failed request until it passes a health check.
class LoadBalancer {
 public:
  LoadBalancer(EventLoop& loop, const ClientOptions& options)
      : loop_(loop), options_(options), endpoints_(options.endpoints.size()) {}

  // Returns a connection to the first healthy endpoint from `preferred_index` on, in cyclic order, or to a random
  // healthy endpoint. If none is healthy, those that have only just failed come first.
  Connection acquire_connection(std::optional<size_t> preferred_index = std::nullopt);
  // The same, but the connection is new. It connects at its first request.
  Connection create_connection(std::optional<size_t> preferred_index = std::nullopt);
  void release_connection(Connection connection);
  void report_failure(size_t endpoint_index);
  std::optional<size_t> find_endpoint(std::string_view address) const;

 private:
  struct EndpointState {
    std::vector<std::unique_ptr<HttpClient>> idle_connections;
    bool is_healthy = true;
    TimePoint failure_time;
  };

  size_t select_endpoint(std::optional<size_t> preferred_index);
  std::unique_ptr<HttpClient> create_client(size_t endpoint_index);
  Task<> wait_until_healthy(size_t endpoint_index);

  EventLoop& loop_;
  const ClientOptions& options_;
  std::vector<EndpointState> endpoints_;
  TaskScope health_checks_;
};

}  // namespace zonestore::bench
