#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/cluster_state.h"
#include "protocol/upgrade.pb.h"

namespace zonestore {

// Tracks the release of each node, and raises the cluster version in three steps:
// 1. Once every registered node supports the new version, this term admits no other node.
// 2. It announces the version in etcd, which later terms read. Nodes then refuse older peers, and targets store it.
// 3. Once drives in three failure domains have it, so that any rebuild finds it, it enables the new features.
class UpgradeManager {
 public:
  UpgradeManager(ClusterState& state, CoordinatorTransaction::Comparison term_comparison)
      : state_(state), term_comparison_(std::move(term_comparison)) {}

  void record_versions(const pb::ClusterRecord& cluster);
  // Runs until it is cancelled.
  Task<> continue_finalization();

  // Errors: kInvalidArgument if the cluster does not admit a node with `software`.
  Result<void> check_software(std::string_view node_name, const pb::SoftwareVersion& software) const;
  void record_heartbeat(const Member& member, const pb::HeartbeatRequest& request);
  // For a RegisterNodeResponse or a HeartbeatResponse.
  template <typename Response>
  void fill_response(Response& response) const {
    raise_cluster_version(response, state_.cluster_version);
    if (announced_version_ > state_.cluster_version)
      *response.mutable_announced_version() = encode_cluster_version(announced_version_);
  }

  Task<Result<pb::FinalizeUpgradeResponse>> finalize_upgrade();
  void fill_status(pb::ClusterStatus& status) const;

 private:
  Task<Result<void>> load_controllers();
  // Returns a sentence that names the nodes without support for kMaxClusterVersion, or an empty string.
  std::string describe_outdated_nodes() const;
  std::string describe_pending_step() const;
  uint32_t get_reported_version(MemberId id) const;
  bool is_stored_in_enough_domains() const;
  // Raises the announced version to required_number_, or else the enabled version to the announced one.
  Task<Result<void>> commit_next_step();

  ClusterState& state_;
  CoordinatorTransaction::Comparison term_comparison_;
  uint32_t required_number_ = kMinClusterVersion;
  ClusterVersion announced_version_;
  std::vector<pb::ClusterStatus::Node> controllers_;
  std::map<MemberId, uint32_t> reported_versions_;  // Values of NodeReport.stored_cluster_version.
  Condition progressed_;
};

}  // namespace zonestore
