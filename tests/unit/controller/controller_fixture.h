#pragma once

#include <gmock/gmock.h>

#include <memory>

#include "cluster/admin_client.h"
#include "controller/controller_node.h"
#include "support/manual_runtime.h"
#include "support/memory_coordinator.h"
#include "support/memory_network.h"
#include "unit/controller/fake_nodes.h"

namespace zonestore {

// Real controllers and membership agents, with fake gateways and targets. A node's address is its name; that of a
// gateway thread is NAME:THREAD_INDEX.
class ControllerFixture : public testing::Test {
 protected:
  using Fault = MemoryNetwork::Fault;

  struct Shape {
    int gateway_count = 3;
    int thread_count = 1;
    int target_count = 6;
    int drive_count = 2;
    uint32_t zones_per_drive = 10'000;
    int controller_count = 1;
    int range_count = 0;  // 0 leaves etcd empty.
    uint64_t thread_memory_limit_bytes = 0;
    uint32_t cluster_version = kMaxClusterVersion;
  };

  ControllerFixture();

  static std::string make_key(int index) { return fmt::format("key-{:06}", index); }

  // Returns when the cluster is healthy.
  void start_cluster(Shape shape);
  void start_controller(const std::string& name);
  void start_gateway(const std::string& name);
  FakeTarget& start_target(const std::string& name, const std::string& failure_domain = "");
  void kill_node(const std::string& name);
  // Drops every RPC between the nodes whose names start with `first_prefix` and `second_prefix`.
  void partition_nodes(const std::string& first_prefix, const std::string& second_prefix = "");
  NodeEnvironment make_environment(const std::string& address);

  [[nodiscard]] bool wait_until(const std::function<bool()>& is_done, Duration timeout);
  pb::ClusterStatus get_status();
  std::vector<std::string> get_problem_codes();
  std::string get_node_state(const std::string& name);
  std::string get_active_controller() const;
  // Also checks that the roots cover the key space without overlap.
  std::vector<pb::RangeRoot> read_roots();
  std::map<uint64_t, uint64_t> read_epochs();
  int count_ranges(const std::string& gateway_name);
  bool has_route_to(const std::string& gateway_name);
  ClusterView& get_view() { return gateways_.at("gateway-0:0")->get_membership(); }
  static pb::Replica make_replica(const std::string& target_name, uint64_t drive_index = 0);

  ManualRuntime runtime_;
  MemoryNetwork network_{runtime_};
  MemoryCoordinator coordinator_{runtime_, 5ms};
  ControllerConfig config_;
  FakeWorkload workload_;
  Shape shape_;
  uint64_t rpc_count_ = 0;
  uint64_t rpc_bytes_ = 0;
  std::map<std::string, Duration> send_delays_;  // By the sender's address.
  std::map<std::string, std::unique_ptr<RpcTransport>> transports_;
  std::map<std::string, std::unique_ptr<ControllerNode>> controllers_;
  std::map<std::string, std::unique_ptr<FakeTarget>> targets_;
  std::map<std::string, std::unique_ptr<FakeGateway>> gateways_;
  AdminClient admin_{make_environment("admin")};

 private:
  void create_roots();
};

}  // namespace zonestore
