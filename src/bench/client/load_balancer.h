#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "bench/client/client_options.h"

namespace zonestore::bench {

struct Connection {
  size_t endpoint_index = 0;
  std::string_view address;  // Valid as long as the LoadBalancer.
  std::unique_ptr<HttpClient> http;
};

// Pools one thread's connections, and avoids an endpoint from a failed request until it passes a health check.
// The indexes from get_configured_count() on are those of find_endpoint(), which only a preference selects.
class LoadBalancer {
 public:
  LoadBalancer(EventLoop& loop, const ClientOptions& options);

  // Returns a connection to the first healthy endpoint from `preferred_index` on, in cyclic order, or to a random
  // healthy endpoint. If none is healthy, those that have only just failed come first.
  Connection acquire_connection(std::optional<size_t> preferred_index = std::nullopt);
  // The same, but the connection is new. It connects at its first request.
  Connection create_connection(std::optional<size_t> preferred_index = std::nullopt);
  // Replaces `connection` by a new one to `preferred_index`, if that is another endpoint and is healthy.
  void redirect_connection(Connection& connection, std::optional<size_t> preferred_index);
  void release_connection(Connection connection);
  void report_failure(size_t endpoint_index);
  // Adds a further port of a configured host, such as that of a gateway's thread. It ignores other hosts.
  std::optional<size_t> find_endpoint(std::string_view address);
  // Returns the preference for the attempt that follows a failure of `endpoint_index`.
  std::optional<size_t> get_next_endpoint(size_t endpoint_index) const;
  size_t get_configured_count() const { return options_.endpoints.size(); }

 private:
  struct EndpointState : HttpEndpoint {
    std::vector<std::unique_ptr<HttpClient>> idle_connections;
    bool is_healthy = true;
    TimePoint failure_time;
  };

  size_t add_endpoint(HttpEndpoint endpoint);
  size_t select_endpoint(std::optional<size_t> preferred_index);
  std::unique_ptr<HttpClient> create_client(size_t endpoint_index);
  Task<> wait_until_healthy(size_t endpoint_index);

  EventLoop& loop_;
  const ClientOptions& options_;
  std::deque<EndpointState> endpoints_;
  std::map<std::string_view, size_t> indexes_by_address_;
  TaskScope health_checks_;
};

}  // namespace zonestore::bench
