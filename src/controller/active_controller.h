#pragma once

#include "controller/balancer.h"
#include "controller/cluster_summary.h"
#include "controller/election.h"
#include "controller/failure_detector.h"
#include "controller/map_broadcaster.h"
#include "controller/node_registry.h"
#include "controller/range_assigner.h"
#include "controller/stale_drives.h"
#include "controller/target_list_publisher.h"
#include "controller/upgrade_manager.h"

namespace zonestore {

// One term of the active controller.
class ActiveController {
 public:
  ActiveController(NodeEnvironment environment, const ControllerConfig& config, Election& election);

  // If etcd has no cluster, the controller registers nodes, and otherwise behaves as in a halt.
  Task<Result<void>> load_cluster();
  // Resumes when a halt has ended, which needs a new term.
  Task<> manage_cluster();
  // Cancels background work. Handlers that are still running then return kNotOwner.
  void end_term();

  Task<Result<pb::RegisterNodeResponse>> register_node(pb::RegisterNodeRequest request);
  Task<Result<pb::HeartbeatResponse>> handle_heartbeat(pb::HeartbeatRequest request);
  Task<Result<pb::UpdateMapRequest>> fetch_map(pb::FetchMapRequest request);
  Task<Result<pb::ClusterStatus>> get_status(pb::GetClusterStatusRequest request);
  Task<Result<pb::AdministerNodeResponse>> administer_node(pb::AdministerNodeRequest request);
  Task<Result<pb::FinalizeUpgradeResponse>> finalize_upgrade(pb::FinalizeUpgradeRequest request);
  Task<Result<pb::SetCodingPolicyResponse>> switch_coding(pb::SetCodingPolicyRequest request);

 private:
  // A moment at which every range served and every segment had three replicas.
  struct ReplicatedState {
    Duration uptime;
    pb::MapVersion map_version;
    uint64_t failover_count;
  };

  // Returns an empty string if the cluster may serve. Also sets the cluster id, if it is not yet known.
  Task<Result<std::string>> read_halt_reason();
  Task<> poll_coordinator();
  Task<> record_usage();
  void update_summary();
  void record_heartbeats(Member& sender, const pb::HeartbeatRequest& request);
  void record_heartbeat(Member& member, const pb::HeartbeatRequest& request);
  Member* find_sender(const pb::HeartbeatRequest& request);
  void record_report(Member& member, const pb::HeartbeatRequest& request);
  pb::HeartbeatResponse make_response(const Member& member, const pb::HeartbeatRequest& request) const;
  pb::Directives make_directives(const Member& member) const;
  bool may_exit(const pb::HeartbeatRequest& request) const;

  Election& election_;
  ClusterState state_;
  ClusterSummary summary_;
  std::optional<ReplicatedState> last_replicated_;
  pb::ClusterSpace space_;
  Duration coordinator_outage_time_{};  // The last uptime at which its own renewals failed.
  bool has_standby_ = false;
  bool was_halt_cleared_ = false;
  bool has_ended_ = false;

  NodeRegistry registry_{state_, election_.make_term_comparison()};
  UpgradeManager upgrade_{state_, election_.make_term_comparison()};
  TargetListPublisher target_list_publisher_{state_, election_, registry_};
  StaleDrivePolicy stale_drive_policy_{state_};
  LinkSampler link_sampler_;
  FailureDetector detector_{state_, scope_};
  RangeAssigner assigner_{state_, election_, scope_};
  Balancer balancer_{state_, assigner_};
  MapBroadcaster broadcaster_{state_};
  TaskScope scope_;
};

}  // namespace zonestore
