#include "cli/monitoring/status_page.h"

#include <openssl/crypto.h>

#include <nlohmann/json.hpp>

#include "cli/admin_commands.h"
#include "cli/monitoring/gateway_statistics.h"
#include "cli/monitoring/web_assets.h"
#include "cli/quota_commands.h"
#include "cli/status_output.h"
#include "s3/auth/sha256.h"
#include "s3/text.h"

namespace zonestore {
namespace {

using Json = nlohmann::json;

constexpr Duration kRequestTimeout = 1s;
constexpr Duration kUsageTimeout = 8s;

struct Response {
  int status = 200;
  std::string_view content_type = "text/plain";
  std::string body;
};

bool has_password(const HttpHead& request, std::string_view password) {
  std::string_view header = request.find_header("authorization").value_or("");
  if (!equals_ignoring_case(take_token(header, ' '), "basic")) return false;
  const std::string credentials = decode_base64(header).value_or("");
  std::string_view presented = credentials;
  take_token(presented, ':');
  const Sha256Digest expected = Sha256().add_bytes(password).finish_digest();
  const Sha256Digest actual = Sha256().add_bytes(presented).finish_digest();
  return CRYPTO_memcmp(expected.bytes.data(), actual.bytes.data(), expected.bytes.size()) == 0;
}

Json convert_statistics(const pb::GatewayStatistics& statistics) {
  Json operations = Json::object();
  for (const auto& [name, operation] : statistics.operations()) {
    operations[name] = {{"server_error_count", operation.server_error_count()},
                        {"cumulative_counts", operation.cumulative_counts()}};
  }
  return {{"operations", operations},
          {"latency_bounds_s", statistics.latency_bounds_s()},
          {"gc_copied_bytes", statistics.gc_copied_bytes()},
          {"gc_reset_replicas", statistics.gc_reset_replicas()},
          {"repaired_replicas", statistics.repaired_replicas()},
          {"refused_writes", statistics.refused_writes()}};
}

// The page computes rates from consecutive snapshots. A gateway that does not answer is omitted.
Task<std::string> fetch_snapshot(NodeEnvironment environment) {
  const pb::ClusterStatus status = co_await fetch_status(environment, kRequestTimeout);
  const int64_t time_ms = environment.runtime.get_unix_time_ms();
  Json gateways = Json::object();
  const auto add_gateway = [&](const pb::ClusterStatus::Node& node) -> Task<> {
    const auto reply =
        co_await call_rpc(environment.transport, node.address(), kGetGatewayStatistics, {}, kRequestTimeout);
    if (reply) gateways[node.name()] = convert_statistics(reply->message);
  };
  TaskScope scope;
  for (const pb::ClusterStatus::Node& node : status.nodes()) {
    if (node.role() == "gateway" && node.state() != "down") scope.spawn(add_gateway(node));
  }
  co_await scope.join_tasks();
  co_return fmt::format(R"({{"time_ms": {}, "status": {}, "gateways": {}}})", time_ms, format_status_json(status),
                        gateways.dump(-1, ' ', false, Json::error_handler_t::replace));
}

Task<std::string> fetch_usage(NodeEnvironment environment) {
  const auto buckets = co_await run_with_timeout(environment.runtime, kUsageTimeout, fetch_bucket_usages(environment));
  if (buckets) co_return fmt::format(R"({{"buckets": {}}})", *buckets);
  co_return Json{{"error", buckets.error().message}}.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Task<Response> make_response(const HttpHead& request, NodeEnvironment environment, std::string_view password) {
  if (!has_password(request, password)) co_return {.status = 401, .body = "the password is status_password\n"};
  if (request.method != "GET" && request.method != "HEAD") co_return {.status = 405, .body = "the page is read-only\n"};
  const std::string_view path = request.target.substr(0, request.target.find('?'));
  if (path == "/") co_return {.content_type = "text/html; charset=utf-8", .body = kStatusPageHtml};
  if (path == "/status.css") co_return {.content_type = "text/css", .body = kStatusPageStyle};
  if (path == "/status.js") co_return {.content_type = "text/javascript", .body = kStatusPageScript};
  if (path == "/usage.json") co_return {.content_type = "application/json", .body = co_await fetch_usage(environment)};
  if (path != "/snapshot.json") co_return {.status = 404, .body = "the page is at /\n"};
  co_return {.content_type = "application/json", .body = co_await fetch_snapshot(environment)};
}

Task<> answer_request(HttpExchange& exchange, NodeEnvironment environment, std::string_view password) {
  const Response response = co_await make_response(exchange.get_request(), environment, password);
  HttpHeaders headers;
  headers.add_header("Content-Type", response.content_type)
      .add_header("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
      .add_header("X-Content-Type-Options", "nosniff")
      .add_header("Cache-Control", "no-store");
  if (response.status == 401) headers.add_header("WWW-Authenticate", R"(Basic realm="ZoneStore", charset="UTF-8")");
  if (response.status == 405) headers.add_header("Allow", "GET, HEAD");
  co_await exchange.send_response(response.status, std::move(headers), Buffer::copy_from(response.body));
}

}  // namespace

Result<std::unique_ptr<HttpServer>> serve_status_page(EventLoop& loop, const ClusterConnection& connection,
                                                      const Settings& settings) {
  const auto tls = settings.cluster_certificate_file.empty() ? nullptr : connection.get_tls();
  return HttpServer::create(
      loop,
      {.listen_address = settings.status_listen, .tls = tls, .max_connections = 64, .evicts_oldest_connection = true},
      [environment = connection.get_environment(), password = settings.status_password](HttpExchange& exchange) {
        return answer_request(exchange, environment, password);
      });
}

}  // namespace zonestore
