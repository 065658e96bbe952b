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

Task<int> handle_signals(EventLoop& loop, const std::vector<std::shared_ptr<TlsContext>>& tls_contexts) {
  while (true) {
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
  spdlog::set_default_logger(spdlog::stderr_logger_mt("zonestore"));
  rlimit open_files{};
  getrlimit(RLIMIT_NOFILE, &open_files);
  open_files.rlim_cur = open_files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &open_files);
  // Once a process has threads, each doubling of its descriptor table blocks accept() for an RCU grace period.
  close(fcntl(STDERR_FILENO, F_DUPFD, std::min(open_files.rlim_cur, kPreallocatedDescriptorCount) - 1));
}

void initialize_node_process(const Settings& settings, std::string_view role, Settings::Node& node) {
  block_signals({SIGHUP, SIGINT, SIGPIPE, SIGTERM});
  reserve_huge_page_heap((settings.thread_count + 1) * kHugePageHeapBytesPerThread);
  utsname host{};
  uname(&host);
  if (node.name.empty()) node.name = fmt::format("{}-{}", role, host.nodename);
  spdlog::set_default_logger(spdlog::default_logger()->clone(node.name));
  spdlog::set_level(spdlog::level::from_str(settings.log_level));
}

Result<std::unique_ptr<HttpServer>> serve_metrics(EventLoop& loop, const std::string& address,
                                                  MonitoringCallbacks callbacks) {
  return HttpServer::create(
      loop, {.listen_address = address, .max_connections = 64},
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
