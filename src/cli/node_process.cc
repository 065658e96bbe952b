#include "cli/node_process.h"

#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/utsname.h>

#include <csignal>

#include "base/huge_pages.h"
#include "base/log.h"
#include "base/metrics.h"
#include "cli/node_log.h"
#include "runtime/listener.h"
#include "runtime/task_scope.h"

namespace zonestore {
namespace {

constexpr rlim_t kPreallocatedDescriptorCount = 1 << 18;
constexpr size_t kHugePageHeapBytesPerThread = size_t{64} << 20;

Task<> answer_request(HttpExchange& exchange, const MonitoringCallbacks& callbacks) {
  const std::string_view target = exchange.get_request().target;
  const std::string_view path = target.substr(0, target.find('?'));
  int status = 200;
  std::string body = "ok\n";
  if (path == "/metrics") {
    if (callbacks.update_metrics) co_await callbacks.update_metrics();
    body = format_metrics();
  } else if (path == "/ready") {
    if (const Result<void> ready = co_await callbacks.check_readiness(); !ready) {
      status = 503;
      body = ready.error().message + '\n';
    }
  } else if (path != "/health") {
    status = 404;
    body = "the paths are /metrics, /health and /ready\n";
  }
  co_await exchange.send_response(status, HttpHeaders().add_header("Content-Type", "text/plain; version=0.0.4"),
                                  Buffer::copy_from(body));
}

void publish_certificate_expiration(const std::vector<std::shared_ptr<TlsContext>>& tls_contexts) {
  int64_t expiration_unix_s = INT64_MAX;
  for (const auto& tls : tls_contexts) {
    if (tls) expiration_unix_s = std::min(expiration_unix_s, tls->get_expiration_unix_s().value_or(INT64_MAX));
  }
  if (expiration_unix_s == INT64_MAX) return;
  get_gauge("zonestore_certificate_expiration_timestamp_seconds", "When the first of this node's certificates expires.")
      .Set(static_cast<double>(expiration_unix_s));
}

Task<int> handle_signals(EventLoop& loop, const std::vector<std::shared_ptr<TlsContext>>& tls_contexts) {
  while (true) {
    publish_certificate_expiration(tls_contexts);
    const int signal = co_await wait_for_signal(loop, {SIGHUP, SIGINT, SIGTERM});
    if (signal != SIGHUP) co_return signal;
    log_info("reloading certificates after SIGHUP");
    for (const auto& tls : tls_contexts) {
      const Result<void> result = tls ? tls->reload_certificates() : Result<void>();
      if (!result) log_error("the previous certificate stays in use: {}", result.error().message);
    }
  }
}

}  // namespace

void initialize_process() {
  // Otherwise a socket or a drive would take the number of a closed standard stream, and receive the log.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", O_RDWR);
  }
  spdlog::set_default_logger(spdlog::stderr_logger_mt("zonestore"));
  rlimit open_files{};
  getrlimit(RLIMIT_NOFILE, &open_files);
  open_files.rlim_cur = open_files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &open_files);
  // Once a process has threads, each doubling of its descriptor table blocks accept() for an RCU grace period.
  close(fcntl(STDERR_FILENO, F_DUPFD, std::min(open_files.rlim_cur, kPreallocatedDescriptorCount) - 1));
}

void initialize_node_process(const Settings& settings, std::string_view role, Settings::Node& node) {
  block_signals({SIGHUP, SIGINT, SIGPIPE, SIGTERM, SIGXFSZ});
  reserve_huge_page_heap((settings.thread_count + 1) * kHugePageHeapBytesPerThread);
  utsname host{};
  uname(&host);
  if (node.name.empty()) node.name = fmt::format("{}-{}", role, host.nodename);
  start_node_log(node.name, settings.log_level);
}

uint64_t compute_connection_limit(const Settings& settings) {
  rlimit open_files{};
  getrlimit(RLIMIT_NOFILE, &open_files);
  const uint64_t thread_share = open_files.rlim_cur / 8 * 7 / settings.thread_count;
  const uint64_t limit = thread_share - std::min(thread_share / 2, kMaxRefusedConnections + kMaxUndeliveredConnections);
  if (limit >= settings.max_connections) return settings.max_connections;
  log_warning("max_connections={} is lowered to {} by the limit of {} open files", settings.max_connections, limit,
              open_files.rlim_cur);
  return limit;
}

Result<std::unique_ptr<HttpServer>> serve_metrics(EventLoop& loop, const std::string& address,
                                                  MonitoringCallbacks callbacks) {
  return HttpServer::create(
      loop, {.listen_address = address, .max_connections = 64, .evicts_oldest_connection = true},
      [callbacks = std::move(callbacks)](HttpExchange& exchange) { return answer_request(exchange, callbacks); });
}

Task<Result<int>> wait_for_stop_signal(EventLoop& loop, std::vector<std::shared_ptr<TlsContext>> tls_contexts,
                                       std::optional<Task<Result<void>>> startup) {
  Result<int> outcome = 0;
  Condition ended;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    outcome = co_await handle_signals(loop, tls_contexts);
    ended.notify_all();
  });
  scope.spawn([&]() -> Task<> {
    if (!startup) co_return;
    const Result<void> started = co_await *startup;
    if (started) co_return;
    outcome = std::unexpected(started.error());
    ended.notify_all();
  });
  co_await ended.wait();
  co_return outcome;
}

}  // namespace zonestore
