#pragma once

#include <optional>

#include "simulation/checks/durability_checker.h"
#include "simulation/checks/zone_floor_checker.h"
#include "simulation/cluster/cluster_config.h"
#include "simulation/workload/client.h"

namespace zonestore::simulation {

// A simulated cluster with a client and the checkers: what random runs and scripted scenarios share.
class TestHarness {
 public:
  // Returns nothing if a condition holds, and otherwise what is wrong.
  using Problem = std::optional<std::string>;

  TestHarness(uint64_t seed, const ClusterConfig& config, TraceLevel trace_level = TraceLevel::kNone);

  // Runs `task` in the client process until it ends or a violation is reported.
  void run_task(Task<> task);
  // After a violation the result is value-initialized.
  template <typename T>
  T run_task(Task<T> task) {
    T value{};
    const auto store_value = [&](Task<T> owned) -> Task<> { value = co_await owned; };
    run_task(store_value(std::move(task)));
    return value;
  }

  // Repeats `attempt` until it succeeds. It is a violation if an attempt that starts after `timeout` fails.
  Task<> retry_until_success(std::string goal, Duration timeout, std::function<Task<Problem>()> attempt);
  // The same for a request, which succeeds with any definite outcome.
  Task<Response> retry_until_definite(std::string goal, Duration timeout, std::function<Task<Response>()> send);

  Task<> create_bucket(std::string bucket);
  // Waits until the status shows full redundancy and the drives hold three intact copies of every live chunk.
  Task<> wait_for_redundancy(Duration timeout);
  // Waits until the controller has noticed that, so that two more targets may rejoin with empty drives.
  Task<> wait_for_settled_replacements(Duration timeout);
  // Reads every key of the history completely, and returns the sizes of the objects.
  Task<std::vector<std::pair<ObjectName, uint64_t>>> read_all_objects(Duration timeout);
  void check_history(std::optional<Duration> min_expiry_age = {});

  // Returns the owner of the first range, or the first gateway that is not.
  Node& get_gateway(bool is_owner);
  // Returns the targets that hold the object's first segment. Requires: the object is readable.
  std::vector<Node*> locate_first_segment(const ObjectName& name);

  Simulator simulator;
  SimulatedCluster cluster;
  History history;
  DurabilityChecker durability;
  ZoneFloorChecker zone_floors{cluster};
  Client client;
};

// Takes the empty zones of the target's first drive offline: all but `kept_count`, and at most `max_count`.
void disable_empty_zones(Node& target, size_t kept_count, size_t max_count = SIZE_MAX);

}  // namespace zonestore::simulation
