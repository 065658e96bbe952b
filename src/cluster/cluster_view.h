#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/cluster_version.h"
#include "protocol/coding_policy.h"
#include "protocol/segment.pb.h"
#include "runtime/sync.h"

namespace zonestore {

struct TargetInfo {
  uint32_t target_id = 0;
  std::string name;
  std::string address;
  std::string failure_domain;
  uint64_t boot_id = 0;
  bool is_up = false;
  bool is_draining = false;
  // See pb::NodeRecord.
  bool is_evacuated = false;
  bool is_declared_lost = false;
  std::vector<uint64_t> declared_lost_drive_ids;
  // Of the healthy drives that are not draining. The free count may be seconds old.
  uint32_t drive_count = 0;
  uint32_t total_zone_count = 0;
  uint32_t free_zone_count = 0;
  uint64_t zone_capacity_bytes = 0;
  // While drives are unevenly filled: those that should give up replicas, and how many the others should receive.
  std::vector<uint64_t> donor_drive_ids;
  uint32_t missing_zone_count = 0;
};

enum class ReplicaState : uint8_t {
  kHealthy,
  kUnreachable,  // Its target is down, within the grace period for a restart, or is not yet in this view.
  kDraining,     // Readable, and to be replaced.
  kLost,         // Its target is pb::TARGET_STATE_LOST, or its drive is failed, stale, replaced or detached.
};

inline bool is_readable(ReplicaState state) {
  return state == ReplicaState::kHealthy || state == ReplicaState::kDraining;
}

struct RangeRoute {
  uint64_t range_id = 0;
  uint64_t epoch = 0;
  pb::KeyInterval interval;
  std::string owner_address;  // The RPC address of the owner's thread. Empty if the range has no owner.
  std::string owner_name;
  std::string owner_endpoint;  // The HOST:PORT at which the owner serves S3.
  std::string owner_host_id;   // See GatewayConfig.
};

inline constexpr const char* kRemovedNodeReason =
    "this node was removed, or another process has taken its name; restart it with a unique name to join again";
inline constexpr const char* kIsolatedGatewayReason = "the gateway is partitioned from targets or other gateways";

// One thread's copy of the cluster map. Everything in it is a hint. References and pointers that it returns are valid
// until the caller suspends.
class ClusterView {
 public:
  virtual ~ClusterView() = default;

  virtual const std::map<uint32_t, TargetInfo>& get_targets() const = 0;
  // Changes when a target or drive is added, removed or changes state, and not with free space.
  virtual uint64_t get_topology_version() const = 0;
  virtual ReplicaState get_replica_state(const pb::Replica& replica) const = 0;
  // Returns null before the first map arrives.
  virtual const RangeRoute* find_route(std::string_view key) const = 0;
  // Unlike the rest it is no hint: the cluster has at least this version. Code of a range uses the version of its root.
  virtual ClusterVersion get_cluster_version() const = 0;
  // Its version is 0 while the policy is unknown.
  virtual const pb::CodingPolicy& get_coding_policy() const { return pb::CodingPolicy::default_instance(); }
  // Empty unless kHaltKey exists.
  virtual const std::string& get_halt_reason() const = 0;
  // Returns whether the node was removed, or another process has taken its name. The map is then no longer updated.
  virtual bool is_removed() const { return false; }
  // See Readiness.
  virtual bool is_isolated() const { return false; }

  // Notified after each change of the topology, the routes, the cluster version or the halt reason.
  virtual Condition& get_change_condition() = 0;
  // Asks for a newer map now. Calls are coalesced and rate-limited.
  virtual void request_refresh() = 0;
  // Says that a request to the gateway thread or target at `address` failed or is overdue. LinkMonitor then probes it.
  virtual void report_unresponsive_peer(const std::string& address) = 0;
  // For a target whose link to `address` has failed, returns a gateway that serves kRelayCall. Otherwise it is empty.
  virtual std::string find_relay(const std::string& /*address*/) { return ""; }

  const TargetInfo* find_target(uint32_t target_id) const {
    const auto target = get_targets().find(target_id);
    return target == get_targets().end() ? nullptr : &target->second;
  }
  // Returns whether an operator has declared that the replica's target or drive will not return.
  bool is_declared_lost(const pb::Replica& replica) const {
    const TargetInfo* target = find_target(replica.target_id());
    return target != nullptr &&
           (target->is_declared_lost || std::ranges::count(target->declared_lost_drive_ids, replica.drive_id()) > 0);
  }
};

}  // namespace zonestore
