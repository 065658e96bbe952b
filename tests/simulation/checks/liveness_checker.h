#pragma once

#include <map>
#include <string>

#include "simulation/cluster/cluster_config.h"
#include "simulation/workload/retrying_client.h"

namespace zonestore::simulation {

// Demands what docs/promises.md promises while the faults of a LastingFaults last. Its checks are:
// - request_wait: each request of the RetryingClient succeeds within 10 s. With two usable failure domains or without
//   etcd's majority that holds only for reads, and after a gateway's failure with two domains only for old keys;
// - ownership: ranges stop failing over, and the active controller stops changing;
// - repair: every live chunk regains its redundancy on drives that can be read, if enough failure domains remain;
// - status_ok: the health is not `ok` while a request fails or a copy is missing;
// - status_names: a problem then names a faulty node, and always a gateway or target that has stopped;
// - status_answer: the status can be read;
// - recovery: a cluster without faults becomes healthy.
// A violation does not end the run, so that the checks of safety still apply.
class LivenessChecker {
 public:
  // Polls the requests and the status until stop_polls().
  LivenessChecker(SimulatedCluster& cluster, const ClusterConfig& config, const DurabilityChecker& durability,
                  const LastingFaults& faults, const RetryingClient& client);

  // Call it when a gateway of the core restarts.
  void record_gateway_restart() { has_restarted_gateway_ = true; }
  // Runs the simulation for `duration`, or until a request has given up. The ownership must be stable in its second
  // half, and repair complete at its end.
  void observe_cluster(Duration duration);
  // Runs the simulation until the health is `ok` and every chunk has its copies. Returns false after a violation.
  bool wait_until_healthy();
  void stop_polls();

  // Returns an empty string, or one line for each violated check, followed by the lasting faults.
  std::string format_violations() const;

 private:
  Task<> poll_requests();
  Task<> poll_status();
  bool is_promised(RequestClass request_class) const;
  bool has_failing_request() const;
  void check_status();
  bool is_named_by_status(const Node& node) const;
  std::optional<std::string> find_missing_copy(const std::vector<Node*>& targets) const;
  // Records a violation once `problem` has been passed in every call for `check` and `subject` during `tolerance`.
  void check_persistence(const std::string& check, const std::string& subject, Duration tolerance,
                         const std::optional<std::string>& problem);
  // It replaces an earlier violation of `check` only if `replaces_earlier` is true.
  void record_violation(const std::string& check, const std::string& description, bool replaces_earlier = false);
  std::string format_range(const std::string& key) const;
  std::string format_status() const;

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  const DurabilityChecker& durability_;
  const LastingFaults& faults_;
  const RetryingClient& client_;
  size_t member_count_;  // Of a segment.
  Duration scrub_interval_;
  bool has_restarted_gateway_ = false;
  Duration longest_wait_{};
  pb::ClusterStatus status_;  // The latest.
  Duration status_time_{};    // When it was requested.
  uint64_t failover_count_ = 0;
  std::map<std::pair<std::string, std::string>, Duration> problem_start_times_;
  std::map<std::string, std::string> violations_;  // By check.
  std::string violation_faults_;                   // At the latest violation.
  TaskScope scope_;
};

}  // namespace zonestore::simulation
