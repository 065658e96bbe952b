#pragma once

#include <functional>

#include "controller/cluster_state.h"

namespace zonestore {

// Reads and writes the node records in etcd: registration, administration and drive watermarks.
class NodeRegistry {
 public:
  NodeRegistry(ClusterState& state, CoordinatorTransaction::Comparison term_comparison)
      : state_(state), term_comparison_(std::move(term_comparison)) {}

  Task<Result<void>> load_nodes();
  // Reads the record again, because another controller may have changed it.
  Task<Result<void>> reload_node(uint32_t node_id);

  Task<Result<pb::RegisterNodeResponse>> register_node(pb::RegisterNodeRequest request);
  Task<Result<pb::AdministerNodeResponse>> administer_node(pb::AdministerNodeRequest request);
  // Runs until it is cancelled.
  Task<> persist_watermarks();
  // Keeps NodeRecord.has_exceeded_grace_period and is_evacuated current, so that no range waits for such a target after
  // a restart, and revokes the declared loss of a target or drive that has returned. Never ends.
  Task<> persist_loss_states();

 private:
  using RegistrationPermits = std::pair<Semaphore::Permit, Semaphore::Permit>;

  bool is_registered(uint32_t node_id, const pb::RegisterNodeRequest& request) const;
  Task<Result<RegistrationPermits>> acquire_registration_permits(uint32_t node_id);
  Task<Result<void>> store_registration(uint32_t node_id, pb::RegisterNodeRequest request);
  Task<bool> is_process_running(std::string address, uint64_t boot_id);
  Task<Result<void>> store_node(uint32_t node_id, NodeEntry node);
  // Without `value`, removes the record. Errors: kConflict if it has changed, kNotOwner if another term has started.
  Task<Result<int64_t>> commit_record(uint32_t node_id, int64_t revision, std::optional<std::string> value);
  Result<void> check_removal(uint32_t node_id, const pb::AdministerNodeRequest& request) const;

  static constexpr uint64_t kMaxConcurrentRegistrations = 32;

  ClusterState& state_;
  CoordinatorTransaction::Comparison term_comparison_;
  Semaphore administration_lock_{1};  // A drain's check depends on the other nodes.
  uint32_t last_administered_id_ = 0;
  Semaphore registration_slots_{kMaxConcurrentRegistrations};
  // The threads of a gateway write one record, so their concurrent registrations would conflict.
  std::map<uint32_t, Semaphore> registration_mutexes_;
};

}  // namespace zonestore
