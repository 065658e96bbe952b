#pragma once

#include "simulation/checks/liveness_checker.h"
#include "simulation/runner/test_harness.h"
#include "simulation/workload/steady_workload.h"

namespace zonestore::simulation {

// A TestHarness with lasting faults, steady clients and the checks of liveness: what the random runs with lasting
// faults and their scripted scenarios share.
class LastingHarness : public TestHarness {
 public:
  LastingHarness(uint64_t seed, const ClusterConfig& config, const SteadyWorkloadConfig& workload_config,
                 TraceLevel trace_level)
      : TestHarness(seed, config, trace_level),
        steady_workload(cluster, client, retrying_client, workload_config),
        liveness(cluster, config, durability, faults, retrying_client) {}

  // Creates the main bucket, and calls SteadyWorkload::fill_cluster().
  void fill_cluster(uint64_t fill_bytes);
  // Runs `task` in the client process, at most until the end of heal_and_read().
  void start_clients(Task<> task);

  // Restarts `nodes` at once. Each request's wait is measured from their return.
  void restart_nodes(const std::vector<Node*>& nodes, Duration downtime);
  // Flips bits in each large open zone of `target`, cuts the power of every node, and starts all again. No
  // request counts as waiting until RetryingClient::set_core_complete().
  void damage_logs_and_cut_power(Node& target);
  // Sets DriveFaults::read_time_per_mebibyte of every drive.
  void set_read_time(Duration time_per_mebibyte);

  // Ends the faults, the clients and the checks of liveness, reads every key, and checks the history.
  void heal_and_read();

  LastingFaults faults{cluster, durability};
  RetryingClient retrying_client{cluster, faults};
  SteadyWorkload steady_workload;
  LivenessChecker liveness;

 private:
  TaskScope clients_;
};

}  // namespace zonestore::simulation
