#pragma once

#include <absl/cleanup/cleanup.h>

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/admin_client.h"
#include "drive/simulated_drive.h"
#include "events/event_sender.h"
#include "gateway/kept_object_service.h"
#include "gateway/object_service.h"
#include "simulation/environment/network.h"
#include "simulation/environment/pending_reply.h"
#include "simulation/environment/simulated_coordinator.h"

namespace zonestore {
class GatewayNode;
class QuotaService;
class SystemRecords;
class TargetNode;
}  // namespace zonestore

namespace zonestore::simulation {

struct ClusterConfig;

enum class Role : uint8_t { kGateway, kTarget, kController };

struct GatewayThread {
  ObjectService& service;
  Runtime& runtime;
  SystemRecords& system_records;
  KeptObjectService& kept_objects;
  QuotaService& quotas;
  WebhookRegistry& webhooks;
};

// One machine.
struct Node {
  Node(Simulator& simulator, std::string name, Role node_role) : process(simulator, std::move(name)), role(node_role) {}

  // What the target says of one of its drives. Healthy, unless the target serves.
  pb::DriveState get_reported_state(const SimulatedMedia& media) const;

  std::deque<SimulatedMedia> drives;
  Process process;
  Role role;
  size_t failure_domain = 0;
  size_t attached_drive_count = SIZE_MAX;  // The next process opens at most this many of `drives`.
  uint64_t index_memory_bytes = 0;         // GatewayConfig::index_memory_bytes of the next process.
  std::string rehearsal;                   // TargetConfig::rehearsal of the next process.

  // Parts of the running program.
  std::vector<GatewayNode*> gateway_threads;
  uint64_t gateway_boot_id = 0;
  TargetNode* target = nullptr;
  TaskScope* request_scope = nullptr;
};

// The real gateways, targets and controllers on a simulated network, coordinator and drives, and one process that never
// fails, in which clients run. Construction starts every process.
class SimulatedCluster {
 public:
  template <typename T>
  using GatewayCall = std::function<Task<Result<T>>(GatewayThread)>;

  SimulatedCluster(Simulator& simulator, const ClusterConfig& config);
  SimulatedCluster(const SimulatedCluster&) = delete;
  SimulatedCluster& operator=(const SimulatedCluster&) = delete;
  ~SimulatedCluster();

  Simulator& get_simulator() { return simulator_; }
  Network& get_network() { return network_; }
  CoordinatorStore& get_coordinator_store() { return coordinator_store_; }
  Process& get_client_process() { return client_process_; }
  // For tasks of the client process.
  AdminClient& get_admin_client() { return admin_client_; }

  std::deque<Node>& get_nodes() { return nodes_; }
  const std::vector<Node*>& get_nodes(Role role) { return nodes_by_role_[role]; }
  Node& draw_node(Role role) { return *simulator_.get_random().draw_element(get_nodes(role)); }
  std::vector<pb::RangeRoot> read_roots() const;

  // Crashes the process without resetting its connections, and loses unflushed writes. Callable from a probe.
  void cut_power(Node& node);
  // Hands the node's work over, as on SIGTERM, and then ends the process.
  void shut_down_node(Node& node);
  // Sends the administrative request in the background. It may fail, or take effect late.
  void request_drain(const Node& node, bool is_draining);

  // Runs `call` on a thread of `gateway`, or of a random one, and cancels it after `timeout`. For the client process.
  template <typename T>
  Task<Result<T>> call_gateway(GatewayCall<T> call, Node* gateway = nullptr, Duration timeout = 15s);

  // The receiver of every webhook, outside any process. Nothing means that its response is lost.
  std::function<std::optional<Result<void>>(const EventBatch&)> on_events;

 private:
  Node& add_node(std::string name, Role role);
  void add_controller(const ClusterConfig& config, size_t index);
  void add_target(const ClusterConfig& config, size_t index);
  void add_gateway(const ClusterConfig& config, size_t index);
  GatewayThread draw_thread(Node& gateway);

  template <typename T>
  Task<> serve_call(GatewayCall<T> call, Node& gateway, Duration timeout, PendingReply<T> reply);

  Simulator& simulator_;
  Network network_;
  CoordinatorStore coordinator_store_;
  Process client_process_;
  SimulatedTransport client_transport_;
  SimulatedCoordinator client_coordinator_;
  AdminClient admin_client_;
  std::deque<Node> nodes_;
  std::map<Role, std::vector<Node*>> nodes_by_role_;
  TaskScope admin_scope_;
};

template <typename T>
Task<Result<T>> SimulatedCluster::call_gateway(GatewayCall<T> call, Node* gateway, Duration timeout) {
  Node& node = gateway != nullptr ? *gateway : draw_node(Role::kGateway);
  const PendingReply<T> reply(client_process_);
  const Duration latency = simulator_.get_random().draw_duration(5us, 500us);
  simulator_.schedule_event(latency, [this, &node, call = std::move(call), timeout, reply] {
    if (!node.process.is_running()) reply.deliver_result(make_error(ErrorCode::kUnreachable, "connection refused"));
    node.process.deliver_input([=, this, &node] { node.request_scope->spawn(serve_call(call, node, timeout, reply)); });
  });
  co_return co_await reply.wait_for_result(timeout);
}

template <typename T>
Task<> SimulatedCluster::serve_call(GatewayCall<T> call, Node& gateway, Duration timeout, PendingReply<T> reply) {
  const absl::Cleanup reset_connection = [&] {
    if (gateway.process.is_running()) return;
    simulator_.schedule_event(
        1ms, [reply] { reply.deliver_result(make_error(ErrorCode::kConnectionLost, "connection reset")); });
  };
  Result<T> result = co_await run_with_timeout(gateway.process, timeout, call(draw_thread(gateway)));
  gateway.process.emit_output(
      0s, [reply, result = std::move(result)]() mutable { reply.deliver_result(std::move(result)); });
}

}  // namespace zonestore::simulation
