#include "bench/client/load_balancer.h"

#include <algorithm>

#include "bench/recorder.h"
#include "runtime/socket_address.h"

namespace zonestore::bench {
namespace {

constexpr Duration kHealthCheckInterval = 100ms;
constexpr Duration kHealthCheckTimeout = 2s;

std::string get_host(std::string_view address) { return parse_host_port(address).value_or(HostPort()).host; }

}  // namespace

LoadBalancer::LoadBalancer(EventLoop& loop, const ClientOptions& options) : loop_(loop), options_(options) {
  for (const HttpEndpoint& endpoint : options.endpoints) add_endpoint(endpoint);
}

size_t LoadBalancer::add_endpoint(HttpEndpoint endpoint) {
  EndpointState& state = endpoints_.emplace_back(std::move(endpoint));
  indexes_by_address_.emplace(state.address, endpoints_.size() - 1);
  return endpoints_.size() - 1;
}

Connection LoadBalancer::acquire_connection(std::optional<size_t> preferred_index) {
  if (!preferred_index && options_.routing == Routing::kKeepAlive) {
    const auto idle = std::ranges::find_if(endpoints_, [](const EndpointState& endpoint) {
      return endpoint.is_healthy && !endpoint.idle_connections.empty();
    });
    if (idle != endpoints_.end()) preferred_index = idle - endpoints_.begin();
  }
  const size_t index = select_endpoint(preferred_index);
  auto& idle_connections = endpoints_[index].idle_connections;
  if (idle_connections.empty()) return create_connection(index);
  Connection connection{
      .endpoint_index = index, .address = endpoints_[index].address, .http = std::move(idle_connections.back())};
  idle_connections.pop_back();
  return connection;
}

Connection LoadBalancer::create_connection(std::optional<size_t> preferred_index) {
  const size_t index = select_endpoint(preferred_index);
  return {.endpoint_index = index, .address = endpoints_[index].address, .http = create_client(index)};
}

void LoadBalancer::redirect_connection(Connection& connection, std::optional<size_t> preferred_index) {
  if (preferred_index && *preferred_index != connection.endpoint_index && endpoints_[*preferred_index].is_healthy)
    connection = create_connection(preferred_index);
}

void LoadBalancer::release_connection(Connection connection) {
  endpoints_[connection.endpoint_index].idle_connections.push_back(std::move(connection.http));
}

void LoadBalancer::report_failure(size_t endpoint_index) {
  if (!std::exchange(endpoints_[endpoint_index].is_healthy, false)) return;
  endpoints_[endpoint_index].failure_time = loop_.get_time();
  health_checks_.spawn(wait_until_healthy(endpoint_index));
}

std::optional<size_t> LoadBalancer::find_endpoint(std::string_view address) {
  if (const auto known = indexes_by_address_.find(address); known != indexes_by_address_.end()) return known->second;
  const auto sibling = std::ranges::find(options_.endpoints, get_host(address),
                                         [](const HttpEndpoint& endpoint) { return get_host(endpoint.address); });
  if (sibling == options_.endpoints.end()) return std::nullopt;
  HttpEndpoint endpoint = *sibling;
  endpoint.address = address;
  return add_endpoint(std::move(endpoint));
}

std::optional<size_t> LoadBalancer::get_next_endpoint(size_t endpoint_index) const {
  if (endpoint_index >= get_configured_count()) return std::nullopt;
  return (endpoint_index + 1) % get_configured_count();
}

size_t LoadBalancer::select_endpoint(std::optional<size_t> preferred_index) {
  const size_t configured_count = get_configured_count();
  if (preferred_index && endpoints_.at(*preferred_index).is_healthy) return *preferred_index;
  if (preferred_index >= configured_count) preferred_index.reset();
  // A silent owner makes requests time out on every gateway at once. The others pass their checks promptly.
  const auto get_preference = [now = loop_.get_time()](const EndpointState& endpoint) {
    return std::pair(endpoint.is_healthy, endpoint.is_healthy || now < endpoint.failure_time + kHealthCheckInterval);
  };
  const auto best_preference = get_preference(*std::ranges::max_element(
      endpoints_.begin(), endpoints_.begin() + std::ssize(options_.endpoints), {}, get_preference));
  for (size_t step = 0;; ++step) {
    const size_t index = (preferred_index ? *preferred_index + step : loop_.generate_random()) % configured_count;
    if (get_preference(endpoints_[index]) == best_preference) return index;
  }
}

std::unique_ptr<HttpClient> LoadBalancer::create_client(size_t endpoint_index) {
  const HttpEndpoint& endpoint = endpoints_[endpoint_index];
  HttpClientOptions options{.address = endpoint.address, .tls = endpoint.is_https ? options_.tls : nullptr};
  options.connect_timeout = std::max(options.connect_timeout, from_seconds(options_.attempt_timeout_s));
  return HttpClient::create(loop_, std::move(options));
}

Task<> LoadBalancer::wait_until_healthy(size_t endpoint_index) {
  const std::unique_ptr<HttpClient> http = create_client(endpoint_index);
  while (true) {
    const auto response =
        co_await run_with_timeout(loop_, kHealthCheckTimeout, http->send_request({.target = options_.health_path}));
    if (response && response->head.status < 500) break;
    // The pooled connections are probably broken, and each would fail one request.
    endpoints_[endpoint_index].idle_connections.clear();
    co_await loop_.sleep_for(kHealthCheckInterval);
  }
  endpoints_[endpoint_index].is_healthy = true;
}

}  // namespace zonestore::bench
