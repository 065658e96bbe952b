#pragma once

#include <functional>
#include <list>
#include <string>

#include "simulation/faults/lasting_faults.h"
#include "simulation/workload/client.h"

namespace zonestore::simulation {

// The failure model promises these under different conditions.
enum class RequestClass : uint8_t {
  kWrite,
  kRecentRead,  // Of a key that may be being written, or a listing that reaches one.
  kOldRead,
};

struct PendingRequest {
  std::string_view operation;
  std::string key;  // In the main bucket.
  RequestClass request_class = RequestClass::kOldRead;
  Duration start_time{};
  std::string last_error = "no attempt has ended";
};

// Repeats each request at one gateway of the core until it has a definite outcome. It retries on the other gateways too
// if that one has a faulty link or leaves the core, because the cluster may then exclude it.
class RetryingClient {
 public:
  // Three times the promised bound, so that a report tells a slow recovery from none.
  static constexpr Duration kMaxWait = 30s;

  using Attempt = std::function<Task<Response>(CallOptions)>;

  RetryingClient(SimulatedCluster& cluster, const LastingFaults& faults)
      : cluster_(cluster), simulator_(cluster.get_simulator()), faults_(faults) {}

  // Returns the definite outcome, or kUnknown after kMaxWait. Attempts may overlap, and outlast the call.
  Task<Outcome> execute_request(PendingRequest request, Attempt attempt);
  Task<> wait_for_attempts() { return attempts_.join_tasks(); }

  const std::list<PendingRequest>& get_pending_requests() const { return pending_requests_; }
  // The time for which `request` has waited while the core was complete.
  Duration get_wait(const PendingRequest& request) const;
  // While the core is incomplete, no request counts as waiting. It is incomplete at first.
  void set_core_complete(bool is_complete);
  bool is_core_complete() const { return core_completion_time_.has_value(); }

 private:
  SimulatedCluster& cluster_;
  Simulator& simulator_;
  const LastingFaults& faults_;
  std::list<PendingRequest> pending_requests_;
  std::optional<Duration> core_completion_time_;
  TaskScope attempts_;
};

}  // namespace zonestore::simulation
