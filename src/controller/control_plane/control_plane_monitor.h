#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/node_environment.h"
#include "controller/control_plane/etcd_supervisor.h"
#include "protocol/controller.pb.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Watches every registered controller and every etcd member. The cluster serves while one controller and a majority of
// the members run, so nothing else reveals the loss of the others.
class ControlPlaneMonitor {
 public:
  ControlPlaneMonitor(EventLoop& loop, NodeEnvironment environment, std::unique_ptr<EtcdClient> etcd_client);

  void add_problems(pb::ClusterStatus& status) const;

 private:
  struct Finding {
    pb::ClusterStatus::Problem problem;
    TimePoint first_check_time;  // Of the consecutive checks that have found a problem.
    TimePoint last_check_time;
  };

  Task<> watch_controllers();
  Task<> check_controller(CoordinatorEntry entry);
  void record_check(const std::string& subject, std::optional<pb::ClusterStatus::Problem> problem);

  NodeEnvironment environment_;
  std::map<std::string, Finding> findings_;  // By a controller's key or a member's URL.
  EtcdSupervisor etcd_supervisor_;
  TaskScope scope_;
};

// Returns the problem etcd_full if etcd refuses writes because of its quota. It changes nothing.
Task<std::optional<pb::ClusterStatus::Problem>> detect_full_etcd(NodeEnvironment environment);

}  // namespace zonestore
