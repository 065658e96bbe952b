#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/node_environment.h"
#include "protocol/controller.pb.h"
#include "protocol/key_check_methods.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Asks every gateway whether its access keys and revocations are up to date, and keeps a copy of the log of their
// changes for the gateways that cannot reach etcd.
class KeyMonitor {
 public:
  explicit KeyMonitor(NodeEnvironment environment);

  void add_problems(pb::ClusterStatus& status) const;
  void register_handlers(RpcDispatcher& dispatcher);

 private:
  struct Gateway {
    std::string address;
    std::string stale_reason;
    std::vector<std::string> disabled_key_ids;
    int stale_check_count = 0;  // Consecutive.
  };

  Task<> poll_key_log();
  Task<> watch_gateways();
  Task<> refresh_gateway_list();
  Task<> check_gateway(Gateway& gateway);

  NodeEnvironment environment_;
  std::map<std::string, Gateway> gateways_;  // By name.
  std::optional<pb::KeyLog> log_;
  TaskScope scope_;
};

}  // namespace zonestore
