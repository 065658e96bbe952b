#pragma once

#include <functional>
#include <map>
#include <string>

#include "cluster/cluster_map.h"
#include "cluster/cluster_view.h"
#include "cluster/controller_locator.h"
#include "cluster/heartbeat_sender.h"
#include "cluster/link_monitor.h"
#include "cluster/map_relay.h"
#include "cluster/node_environment.h"
#include "cluster/readiness.h"
#include "cluster/thread_group.h"
#include "protocol/controller_methods.h"

namespace zonestore {

struct MembershipConfig {
  std::string name;  // Unique in the cluster, and the same after a restart.
  pb::NodeRole role = pb::NODE_ROLE_GATEWAY;
  uint64_t boot_id = 0;  // Random, not 0, new for each run of the process, and shared by its threads.
  uint32_t thread_index = 0;
  std::string failure_domain;              // Targets only.
  std::string endpoint;                    // Gateways only: the HOST:PORT that serves S3.
  uint32_t first_thread_port = 0;          // See NodeRecord.
  std::string host_id;                     // Gateways only. See GatewayConfig.
  uint64_t thread_memory_limit_bytes = 0;  // See pb::NodeRecord.
  std::shared_ptr<ThreadGroup> group;      // Required for a gateway with several threads.
};

struct NodeIdentity {
  uint64_t cluster_id = 0;
  uint32_t node_id = 0;  // compute_node_id(name). For a target, its target_id.
  uint64_t boot_id = 0;
  // By drive id, the healthy report with the highest (generation, write_count) that the controller retains from
  // earlier runs of this target. It is a lower bound: a drive behind it is stale.
  std::map<uint64_t, pb::DriveReport> reported_drives;
};

// The agent that connects a target, or one gateway thread, to the active controller. Call register_handlers(), then
// register_node(), then start_heartbeats() once the node can serve requests.
//
// The threads of a gateway register once, and share one map and one heartbeat. Without Feature::kProcessMembers, each
// thread registers and sends by itself.
class Membership final : public ClusterView {
 public:
  using ReportFunction = std::function<pb::NodeReport()>;
  using DirectivesFunction = std::function<void(const pb::Directives&)>;

  Membership(NodeEnvironment environment, MembershipConfig config);

  // Serves kUpdateMap, kProbeNode, kTestLinks and kRelayCall. A node that answers no probe never counts as up.
  void register_handlers(RpcDispatcher& dispatcher);

  // Retries until a controller answers. Registering a new boot_id ends the membership of the name's previous run.
  // Errors: kInvalidArgument (the configuration is invalid, or contradicts the registered node of that name).
  Task<Result<NodeIdentity>> register_node();
  const NodeIdentity& get_identity() const { return identity_; }

  // Both functions are called at the heartbeat interval, which the controller sets, until this object is destroyed.
  void start_heartbeats(ReportFunction make_report, DirectivesFunction apply_directives = {});
  // Sends a new report within milliseconds. Call it when a range or drive changes state.
  void request_report() { heartbeats_.request_report(); }
  const pb::Directives& get_directives() const { return directives_; }

  // Heartbeats name the gateway thread's incarnation, which the controller revokes when it declares the thread down.
  void set_incarnation(uint64_t incarnation) { incarnation_ = incarnation; }
  bool is_incarnation_revoked(uint64_t incarnation) const { return map_.is_incarnation_revoked(incarnation); }
  uint64_t get_controller_term() const { return controller_term_; }
  // See pb::ClusterRecord.
  ClusterVersion get_announced_version() const { return announced_version_; }
  // When the last heartbeat reply or map update arrived.
  TimePoint get_contact_time() const { return contact_time_; }

  // Announces a shutdown. Resumes when the thread's ranges have other owners, or no other gateway can take them; for a
  // target, when the map shows it as down. Keep serving RPCs meanwhile. Errors: kTimeout, after which exiting is safe.
  Task<Result<void>> leave_cluster(Duration timeout = 10s);

  const std::map<uint32_t, TargetInfo>& get_targets() const override { return map_.get_targets(); }
  uint64_t get_topology_version() const override { return map_.get_topology_version(); }
  ReplicaState get_replica_state(const pb::Replica& replica) const override { return map_.get_replica_state(replica); }
  // Targets receive neither routes nor free zone counts.
  const RangeRoute* find_route(std::string_view key) const override { return map_.find_route(key); }
  ClusterVersion get_cluster_version() const override { return cluster_version_; }
  const pb::CodingPolicy& get_coding_policy() const override { return directives_.coding_policy(); }
  const std::string& get_halt_reason() const override { return halt_reason_; }
  bool is_removed() const override { return is_removed_; }
  bool is_isolated() const override { return readiness_.is_isolated(); }
  Condition& get_change_condition() override { return changed_; }
  // The controller broadcasts each change of the map, so there is nothing to request.
  void request_refresh() override { readiness_.record_late_request(); }
  void report_unresponsive_peer(const std::string& address) override {
    links_.suspect_link(address);
    readiness_.record_late_request();
  }
  std::string find_relay(const std::string& address) override;

 private:
  Task<Result<pb::RegisterNodeResponse>> send_registration();
  Task<Result<pb::RegisterNodeResponse>> register_with_group();
  Task<> monitor_coordinator();
  pb::ProbeNodeResponse answer_probe(const pb::ProbeNodeRequest& request);
  void handle_map_update(const pb::UpdateMapRequest& request);
  // Also receives the changes that other threads have applied.
  void update_map(const pb::MapDelta& delta = {});
  // Requests the changes that precede `delta`, unless a broadcast brings them.
  Task<> fetch_map(pb::MapDelta delta);
  pb::HeartbeatRequest make_heartbeat(bool includes_report);
  void apply_response(const Result<pb::HeartbeatResponse>& result);
  Task<> store_target_list(pb::TargetList list, uint64_t map_id);
  void record_versions(const pb::ClusterVersion& enabled, const pb::ClusterVersion& announced);
  void record_reference_time(int64_t unix_time_ms);
  void log_failure(const Error& error);

  NodeEnvironment environment_;
  MembershipConfig config_;
  NodeIdentity identity_;
  ReportFunction make_report_;
  DirectivesFunction apply_directives_;

  ClusterMap map_;
  pb::Directives directives_;
  pb::TargetListResult target_list_result_;  // For the next heartbeat, unless its version is 0.
  ClusterVersion cluster_version_;
  ClusterVersion announced_version_;
  std::string halt_reason_;
  std::string relay_address_;
  uint64_t controller_term_ = 0;
  int64_t coordinator_revision_ = 0;

  uint64_t incarnation_ = 0;
  TimePoint contact_time_;
  uint64_t skewed_reading_count_ = 0;  // Consecutive.
  TimePoint next_warning_time_;
  bool is_departing_ = false;
  bool is_removed_ = false;
  bool may_exit_ = false;
  Condition changed_;

  ControllerLocator locator_;
  LinkMonitor links_;
  Readiness readiness_;
  MapRelay map_relay_;
  HeartbeatSender heartbeats_;
  TaskScope fetch_scope_;
  TaskScope target_list_scope_;
  TaskScope scope_;
};

}  // namespace zonestore
