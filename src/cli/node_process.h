#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "cli/settings.h"
#include "http/server.h"

namespace zonestore {

// For every command: sends the log to standard error, and raises the limit on open files.
void initialize_process();
// Sets up logging and signals, and gives `node` its default name. Call it before starting a thread.
void initialize_node_process(const Settings& settings, std::string_view role, Settings::Node& node);

// Returns how many S3 connections each thread may accept, so that clients cannot take the descriptors that the
// connections within the cluster need.
uint64_t compute_connection_limit(const Settings& settings);

struct MonitoringCallbacks {
  // The error says why the node cannot serve.
  std::function<Task<Result<void>>()> check_readiness;
  // Optional. It runs before each answer to /metrics.
  std::function<Task<>()> update_metrics = {};
};

// Serves /metrics, /health and /ready.
Result<std::unique_ptr<HttpServer>> serve_metrics(EventLoop& loop, const std::string& address,
                                                  MonitoringCallbacks callbacks);

// Returns SIGTERM or SIGINT, or the error of `startup`. Meanwhile SIGHUP reloads the non-null `tls_contexts`.
Task<Result<int>> wait_for_stop_signal(EventLoop& loop, std::vector<std::shared_ptr<TlsContext>> tls_contexts,
                                       std::optional<Task<Result<void>>> startup = {});

}  // namespace zonestore
