#pragma once

#include <map>
#include <string>
#include <vector>

#include "cli/cluster_connection.h"
#include "protocol/controller.pb.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Watches every registered controller and every etcd member. The cluster serves while one controller and a majority of
// the members run, so nothing else reveals the loss of the others. It also compacts etcd's history, which ZoneStore
// never reads and which would otherwise fill etcd's quota.
class ControlPlaneMonitor {
 public:
  ControlPlaneMonitor(EventLoop& loop, const ClusterConnection& connection, const Settings& settings);

  void add_problems(pb::ClusterStatus& status) const;

 private:
  struct Finding {
    pb::ClusterStatus::Problem problem;
    int check_count = 0;  // Consecutive.
  };

  Task<> watch_controllers();
  Task<> check_controller(CoordinatorEntry entry);
  Task<> watch_etcd_member(size_t member_index, std::string url, std::shared_ptr<TlsContext> tls);
  void record_check(const std::string& subject, std::optional<pb::ClusterStatus::Problem> problem);

  EventLoop& loop_;
  NodeEnvironment environment_;
  std::map<std::string, Finding> findings_;    // By a controller's key or a member's URL.
  std::vector<std::string> etcd_cluster_ids_;  // By member index. See is_separate_etcd_member().
  TaskScope scope_;
};

// Returns the problem etcd_full if etcd refuses writes because of its quota. It changes nothing.
Task<std::optional<pb::ClusterStatus::Problem>> detect_full_etcd(NodeEnvironment environment);

}  // namespace zonestore
