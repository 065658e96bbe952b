#include "simulation/cluster/simulated_cluster.h"

#include "base/log.h"
#include "cluster/coordinator_keys.h"
#include "cluster/thread_group.h"
#include "controller/cluster_creation.h"
#include "controller/controller_node.h"
#include "simulation/cluster/cluster_config.h"
#include "target/target_node.h"

namespace zonestore::simulation {
namespace {

// One thread of a process: a node and its environment.
template <typename NodeType>
struct NodeThread {
  template <typename... Args>
  NodeThread(SimulatedCluster& cluster, Process& process, size_t thread_index, Args&&... args)
      : transport(cluster.get_network(), process, fmt::format("{}:{}", process.get_name(), thread_index + 1)),
        coordinator(cluster.get_coordinator_store(), process),
        node({process, transport, coordinator}, std::forward<Args>(args)...) {}

  SimulatedTransport transport;
  SimulatedCoordinator coordinator;
  NodeType node;
};

// Calls SimulatedCluster::on_events. A request may arrive long after its sender has crashed or been replaced.
class SimulatedEventSender final : public EventSender {
 public:
  SimulatedEventSender(SimulatedCluster& cluster, Process& process) : cluster_(cluster), process_(process) {}

  Task<Result<void>> send_batch(const pb::Webhook& /*webhook*/, const EventBatch& batch) override {
    const PendingReply<void> reply(process_);
    const Duration latency = cluster_.get_simulator().get_random().draw_duration(100us, 300ms);
    process_.emit_output(latency, [&cluster = cluster_, batch, reply] {
      if (std::optional<Result<void>> response = cluster.on_events(batch)) reply.deliver_result(*std::move(response));
    });
    co_return co_await reply.wait_for_result(2s);
  }

 private:
  SimulatedCluster& cluster_;
  Process& process_;
};

template <typename NodeType>
struct Program {
  std::optional<SimulatedEventSender> event_sender;
  std::deque<NodeThread<NodeType>> threads;
  TaskScope request_scope;
};

}  // namespace

pb::DriveState Node::get_reported_state(const SimulatedMedia& media) const {
  if (!process.is_running() || !target->is_ready()) return pb::DRIVE_STATE_HEALTHY;
  int index = 0;
  while (&drives[index] != &media) ++index;
  return target->make_report().drives(index).state();
}

SimulatedCluster::SimulatedCluster(Simulator& simulator, const ClusterConfig& config)
    : simulator_(simulator),
      network_(simulator, config.max_network_latency),
      client_process_(simulator, "client"),
      client_transport_(network_, client_process_, "client:1"),
      client_coordinator_(coordinator_store_, client_process_),
      admin_client_({client_process_, client_transport_, client_coordinator_}) {
  for (size_t index = 0; index < config.controller_count; ++index) add_controller(config, index);
  for (size_t index = 0; index < config.target_count; ++index) add_target(config, index);
  for (size_t index = 0; index < config.gateway_count; ++index) add_gateway(config, index);
  for (auto& [role, nodes] : nodes_by_role_) {
    for (size_t index = 0; index < nodes.size(); ++index)
      nodes[index]->failure_domain = index % config.failure_domain_count;
  }
  ZS_CHECK(coordinator_store_.commit_transaction(
      make_cluster_creation(simulator.get_random().draw_bits() | 1, simulator.get_random().draw_bits(),
                            {.number = config.cluster_version}, config.coding_policy)));
  client_process_.start_process();
  for (Node& node : nodes_) {
    std::optional<CpuModel> cpu = config.cpu;
    if (cpu && node.role == Role::kGateway) cpu->core_count = config.gateway_thread_count;
    node.process.set_cpu_model(cpu);
    if (std::ranges::count(std::span(get_nodes(Role::kTarget)).last(config.stopped_target_count), &node) > 0) continue;
    simulator.schedule_event(simulator.get_random().draw_duration(10us, 50ms),
                             [&node] { node.process.start_process(); });
  }
}

SimulatedCluster::~SimulatedCluster() = default;

Node& SimulatedCluster::add_node(std::string name, Role role) {
  return *nodes_by_role_[role].emplace_back(&nodes_.emplace_back(simulator_, std::move(name), role));
}

void SimulatedCluster::add_controller(const ClusterConfig& config, size_t index) {
  Node& node = add_node(fmt::format("controller{}", index), Role::kController);
  node.process.set_program([this, &node, node_config = config.controller]() mutable {
    // Far more ranges than a real cluster of this size gets, so that their quotas and shared segments matter.
    node_config.balancer.required_segments_per_range = 16;
    node_config.name = node.process.get_name();
    return std::make_shared<NodeThread<ControllerNode>>(*this, node.process, 0, node_config);
  });
}

void SimulatedCluster::add_target(const ClusterConfig& config, size_t index) {
  Node& node = add_node(fmt::format("target{}", index), Role::kTarget);
  while (node.drives.size() < config.drive_count) {
    node.drives.emplace_back(fmt::format("drive{}", node.drives.size()), config.geometry,
                             simulator_.get_random().draw_bits());
  }
  node.process.set_program([this, &node, node_config = config.target]() mutable {
    node_config.name = node.process.get_name();
    node_config.failure_domain = fmt::format("rack{}", node.failure_domain);
    node_config.rehearsal = node.rehearsal;
    std::vector<std::unique_ptr<ZonedDrive>> drives;
    drives.reserve(node.drives.size());
    for (SimulatedMedia& media : node.drives) {
      if (drives.size() < node.attached_drive_count) drives.push_back(media.open_drive(node.process));
    }
    auto program = std::make_shared<Program<TargetNode>>();
    node.target = &program->threads.emplace_back(*this, node.process, 0, node_config, std::move(drives)).node;
    node.request_scope = &program->request_scope;
    return program;
  });
}

void SimulatedCluster::add_gateway(const ClusterConfig& config, size_t index) {
  Node& node = add_node(fmt::format("gateway{}", index), Role::kGateway);
  node.gateway_threads.resize(config.gateway_thread_count);
  node.process.set_program(
      [this, &node, node_config = config.gateway, shares_host = config.gateways_share_host]() mutable {
        node_config.name = node.process.get_name();
        node_config.endpoint = node_config.name + ":80";
        node_config.host_id = shares_host ? "host" : node_config.name;
        node_config.index_memory_bytes = node.index_memory_bytes;
        node.gateway_boot_id = node_config.boot_id = simulator_.get_random().draw_integer(1, UINT64_MAX);
        node_config.group = std::make_shared<ThreadGroup>(node.gateway_threads.size());
        auto program = std::make_shared<Program<GatewayNode>>();
        node_config.maintenance.event_sender = &program->event_sender.emplace(*this, node.process);
        for (GatewayNode*& thread : node.gateway_threads) {
          node_config.thread_index = program->threads.size();
          thread = &program->threads.emplace_back(*this, node.process, node_config.thread_index, node_config).node;
        }
        node.request_scope = &program->request_scope;
        return program;
      });
}

GatewayThread SimulatedCluster::draw_thread(Node& gateway) {
  GatewayNode& thread = *simulator_.get_random().draw_element(gateway.gateway_threads);
  return {thread.get_object_service(), gateway.process,     thread.get_system_records(),
          thread.get_kept_objects(),   thread.get_quotas(), thread.get_webhooks()};
}

std::vector<pb::RangeRoot> SimulatedCluster::read_roots() const {
  std::vector<pb::RangeRoot> roots;
  for (const CoordinatorEntry& entry : coordinator_store_.read_prefix(kRootKeyPrefix)) {
    ZS_CHECK(roots.emplace_back().ParseFromString(entry.value), "key={}", entry.key);
  }
  return roots;
}

void SimulatedCluster::cut_power(Node& node) {
  network_.power_off_host(node.process);
  node.process.crash_process([&node] {
    for (SimulatedMedia& media : node.drives) media.inject_power_loss();
  });
  simulator_.write_trace(TraceLevel::kEvents, "power off {}", node.process.get_name());
}

void SimulatedCluster::shut_down_node(Node& node) {
  simulator_.write_trace(TraceLevel::kEvents, "shut down {}", node.process.get_name());
  node.process.deliver_input([&node] {
    node.request_scope->spawn([&node]() -> Task<> {
      std::vector<Task<Result<void>>> departures;
      departures.reserve(node.gateway_threads.size());
      for (GatewayNode* thread : node.gateway_threads) departures.push_back(thread->leave_cluster());
      if (node.target != nullptr) departures.push_back(node.target->leave_cluster());
      co_await when_all(std::move(departures));
      node.process.crash_process();
    });
  });
}

void SimulatedCluster::request_drain(const Node& node, bool is_draining) {
  client_process_.deliver_input([&] {
    admin_scope_.spawn([this, name = node.process.get_name(), is_draining]() -> Task<> {
      const Result<void> result =
          co_await (is_draining ? admin_client_.drain_node(name) : admin_client_.undrain_node(name));
      simulator_.write_trace(TraceLevel::kEvents, "{} {}: {}", is_draining ? "drain" : "undrain", name,
                             result ? "ok" : result.error().message);
    });
  });
}

}  // namespace zonestore::simulation
