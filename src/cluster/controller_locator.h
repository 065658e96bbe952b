#pragma once

#include <string>
#include <vector>

#include "cluster/node_environment.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Finds the active controller by trying each registered controller in turn. It caches their addresses, so that the
// loss of a controller does not send every node to etcd.
class ControllerLocator {
 public:
  explicit ControllerLocator(NodeEnvironment environment) : environment_(environment) {}

  // Returns the address to try next, after a short delay if every controller has just failed. Errors: kUnavailable.
  Task<Result<std::string>> find_controller();
  void record_failure(const std::string& address);
  void set_active_controller(const std::string& address);

 private:
  Task<> load_addresses();

  NodeEnvironment environment_;
  std::vector<std::string> addresses_;
  std::string current_address_;
  std::string load_error_ = "etcd has not answered";
  size_t next_index_ = 0;
  size_t failure_count_ = 0;
  TimePoint next_load_time_;
  Condition changed_;
  TaskScope scope_;
};

}  // namespace zonestore
