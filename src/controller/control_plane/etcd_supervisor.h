#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cluster/etcd_client.h"
#include "controller/control_plane/etcd_member.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Observes every etcd member, replaces a slow leader, and compacts the history, which would otherwise fill etcd's
// quota. It runs in every controller, because a slow or full etcd can prevent their election.
class EtcdSupervisor {
 public:
  using CheckCallback = std::function<void(std::span<const EtcdMember> members, size_t member_index)>;

  // Calls `on_check` after each observation of a member.
  EtcdSupervisor(EventLoop& loop, std::unique_ptr<EtcdClient> client, CheckCallback on_check);

 private:
  Task<> watch_member(size_t member_index);
  Task<> check_member(size_t member_index);
  Task<> replace_slow_leaders();
  Task<> compact_history(size_t member_index);

  EventLoop& loop_;
  std::unique_ptr<EtcdClient> client_;
  CheckCallback on_check_;
  std::vector<EtcdMember> members_;
  Condition checked_;
  TaskScope scope_;
};

}  // namespace zonestore
