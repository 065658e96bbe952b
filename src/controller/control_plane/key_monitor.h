#pragma once

#include <map>
#include <string>

#include "cluster/node_environment.h"
#include "protocol/controller.pb.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Asks every gateway whether its access keys and revocations are up to date. One that cannot refresh them keeps
// serving, so nothing else reveals that it accepts revoked credentials.
class KeyMonitor {
 public:
  explicit KeyMonitor(NodeEnvironment environment);

  void add_problems(pb::ClusterStatus& status) const;

 private:
  struct Gateway {
    std::string address;
    std::string stale_reason;
    int stale_check_count = 0;  // Consecutive.
  };

  Task<> watch_gateways();
  Task<> refresh_gateway_list();
  Task<> check_gateway(Gateway& gateway);

  NodeEnvironment environment_;
  std::map<std::string, Gateway> gateways_;  // By name.
  TaskScope scope_;
};

}  // namespace zonestore
