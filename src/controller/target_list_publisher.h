#pragma once

#include "controller/election.h"
#include "controller/node_registry.h"
#include "protocol/target_list.pb.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Keeps the list of the registered targets in etcd and on the drives, where a rebuild finds it, and decides when a new
// target may get replicas. The targets that register while others are joining share the next version.
class TargetListPublisher {
 public:
  TargetListPublisher(ClusterState& state, const Election& election, NodeRegistry& registry)
      : state_(state), election_(election), registry_(registry) {}

  // Sets ClusterState::joined_target_ids. It must precede the term's registrations, so that the first list has only
  // the targets that may already have replicas.
  Task<Result<void>> load_or_create_record();
  // Runs until it is cancelled.
  Task<> publish_changes();
  // These deliver the list through the heartbeats of a target that this controller cannot call.
  void fill_response(const Member& member, pb::HeartbeatResponse& response) const;
  void record_heartbeat(const Member& member, const pb::HeartbeatRequest& request);

 private:
  // kUnable: the target has no zone for its superblock.
  enum class Outcome : uint8_t { kStored, kUnable, kFailed };

  // The last completed request to a target.
  struct Delivery {
    uint64_t boot_id = 0;
    uint64_t version = 0;
    Outcome outcome = Outcome::kFailed;
  };

  Task<Result<void>> load_record();
  void install_record(pb::TargetListRecord record, int64_t revision);
  Task<Result<void>> write_record(pb::TargetListRecord record);
  Task<Result<void>> update_record();
  // The targets that the next version has.
  std::set<uint32_t> list_registered_targets() const;
  bool has_serving_drive(uint32_t target_id) const;
  // Returns null unless the target's current process has answered for the current version.
  const Delivery* find_delivery(uint32_t target_id) const;
  bool needs_delivery(uint32_t target_id) const;
  Task<> deliver_list(uint32_t target_id);
  // `error_code` is that of the target's reply to kStoreTargetList, if that failed.
  void record_reply(uint32_t target_id, uint64_t boot_id, uint64_t version, std::optional<ErrorCode> error_code);
  bool has_joining_target() const;
  bool may_targets_join() const;

  static constexpr uint64_t kMaxConcurrentRequests = 32;

  ClusterState& state_;
  const Election& election_;
  NodeRegistry& registry_;
  pb::TargetListRecord record_;
  int64_t revision_ = 0;
  std::map<uint32_t, Delivery> deliveries_;  // By target id.
  std::set<uint32_t> pending_target_ids_;    // Those for which deliver_list() is running.
  std::set<uint32_t> silent_target_ids_;     // Their last deliver_list() got no answer, and a target was joining.
  Semaphore request_slots_{kMaxConcurrentRequests};
};

}  // namespace zonestore
