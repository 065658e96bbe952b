#include "controller/control_plane/key_monitor.h"

#include <fmt/format.h>

#include <set>

#include "cluster/coordinator_keys.h"
#include "cluster/key_log.h"
#include "controller/status_problem.h"
#include "protocol/key_log_version_method.h"

namespace zonestore {
namespace {

constexpr Duration kKeyCheckInterval = 1s;
constexpr int kChecksPerListing = 10;
// A gateway's start is not a problem.
constexpr int kMinStaleCheckCount = 3;

}  // namespace

KeyMonitor::KeyMonitor(NodeEnvironment environment) : environment_(environment) {
  scope_.spawn(poll_key_log());
  scope_.spawn(watch_gateways());
}

void KeyMonitor::register_handlers(RpcDispatcher& dispatcher) {
  dispatcher.register_handler(kReadKeyLog, [this](const pb::ReadKeyLogRequest& request) {
    return Result<pb::KeyLog>(answer_key_log_request(log_, request));
  });
  dispatcher.register_handler(kReadKeyLogVersion, [this](const pb::ReadKeyLogRequest& request) {
    return Result<pb::KeyLog>(strip_log_value(answer_key_log_request(log_, request)));
  });
}

Task<> KeyMonitor::poll_key_log() {
  while (true) {
    const Result<CoordinatorEntry> entry = co_await environment_.coordinator.poll_key(kAccessRevisionKey);
    if (entry && (!log_ || entry->revision != log_->revision())) {
      if (Result<pb::KeyLog> log = co_await read_key_log(environment_.coordinator)) log_ = *std::move(log);
    }
    co_await environment_.runtime.sleep_for(kKeyPollInterval);
  }
}

void KeyMonitor::add_problems(pb::ClusterStatus& status) const {
  std::set<std::string_view> disabled_ids;
  for (const auto& [name, gateway] : gateways_) {
    disabled_ids.insert(gateway.disabled_key_ids.begin(), gateway.disabled_key_ids.end());
    if (gateway.stale_check_count < kMinStaleCheckCount) continue;
    add_degrading_problem(
        status,
        make_problem("keys_outdated",
                     fmt::format("gateway {} cannot load the current access keys: {}", name, gateway.stale_reason),
                     "Repair its connection to etcd, and any other problem. It cannot accept new keys until then."));
  }
  if (disabled_ids.empty()) return;
  *status.add_problems() = make_problem(
      "keys_disabled", fmt::format("a rebuild has disabled the access keys {}", fmt::join(disabled_ids, ", ")),
      "Run `zonestore key enable` or `zonestore key remove` for each. No idle trip is closed until then.");
}

Task<> KeyMonitor::watch_gateways() {
  while (true) {
    co_await refresh_gateway_list();
    for (int check_count = 0; check_count < kChecksPerListing; ++check_count) {
      TaskScope checks;
      for (auto& [name, gateway] : gateways_) checks.spawn(check_gateway(gateway));
      co_await checks.join_tasks();
      co_await environment_.runtime.sleep_for(kKeyCheckInterval);
    }
  }
}

Task<> KeyMonitor::refresh_gateway_list() {
  const auto entries = co_await environment_.coordinator.read_prefix(kNodeKeyPrefix);
  if (!entries) co_return;
  std::map<std::string, Gateway> previous_gateways = std::exchange(gateways_, {});
  for (const CoordinatorEntry& entry : *entries) {
    pb::NodeRecord node;
    if (!node.ParseFromString(entry.value) || node.role() != pb::NODE_ROLE_GATEWAY || node.addresses().empty())
      continue;
    Gateway& gateway = gateways_[node.name()] = previous_gateways[node.name()];
    gateway.address = node.addresses(0);
  }
}

// The controller itself reports a gateway that does not answer.
Task<> KeyMonitor::check_gateway(Gateway& gateway) {
  const auto reply = co_await call_rpc(environment_.transport, gateway.address, kCheckKeys, {}, kKeyCheckTimeout);
  gateway.stale_reason = reply ? reply->message.stale_reason() : "";
  const auto& disabled_ids = (reply ? reply->message : pb::CheckKeysResponse::default_instance()).disabled_key_ids();
  gateway.disabled_key_ids.assign(disabled_ids.begin(), disabled_ids.end());
  gateway.stale_check_count = gateway.stale_reason.empty() ? 0 : gateway.stale_check_count + 1;
}

}  // namespace zonestore
