#pragma once

#include "cluster/node_environment.h"
#include "protocol/controller.pb.h"
#include "segment/segment_services.h"

namespace zonestore {

// Reads and writes segments from a program that is not a member of the cluster. Its view is fixed: the targets that are
// running in one ClusterStatus, and no routes.
class TargetAccess : private ClusterView {
 public:
  TargetAccess(NodeEnvironment environment, const pb::ClusterStatus& status);

  SegmentServices& get_services() { return services_; }

 private:
  const std::map<uint32_t, TargetInfo>& get_targets() const override { return targets_; }
  uint64_t get_topology_version() const override { return 1; }
  ReplicaState get_replica_state(const pb::Replica& replica) const override {
    return targets_.contains(replica.target_id()) ? ReplicaState::kHealthy : ReplicaState::kUnreachable;
  }
  const RangeRoute* find_route(std::string_view /*key*/) const override { return nullptr; }
  ClusterVersion get_cluster_version() const override { return {}; }  // A rebuild writes no record.
  const std::string& get_halt_reason() const override { return halt_reason_; }
  Condition& get_change_condition() override { return changed_; }
  void request_refresh() override {}
  void report_unresponsive_peer(const std::string& /*address*/) override {}

  std::map<uint32_t, TargetInfo> targets_;
  std::string halt_reason_;
  Condition changed_;
  TargetMonitor monitor_;
  Placement placement_;
  RecordReader reader_;
  SegmentServices services_;
};

// True for a target that has mounted and reported its drives.
bool is_running_target(const pb::ClusterStatus::Node& node);
// False for a drive that is failed, stale, foreign or removed.
bool is_readable_drive(const pb::ClusterStatus::Drive& drive);

}  // namespace zonestore
