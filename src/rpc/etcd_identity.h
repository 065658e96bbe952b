#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>

namespace zonestore {

// Identifies the etcd that a node or command uses. An etcd that was restored elsewhere from a snapshot has the cluster
// id and the addresses of the original's nodes, so a transport connects only to peers with the same `etcd_id`.
// EtcdCoordinator writes it, and the handshakes of any thread read it.
struct EtcdIdentity {
  static constexpr uint64_t kAbsentId = 0;   // Sent by a transport without an identity, as before release 0.3.0.
  static constexpr uint64_t kUnknownId = 1;  // etcd has not answered yet.

  std::atomic<uint64_t> etcd_id = kUnknownId;
  // Set when a peer has another id: the etcd at this node's endpoints may have been replaced.
  std::atomic<bool> needs_refresh = false;
  std::atomic<std::chrono::steady_clock::time_point> poll_time;  // When a thread last asked etcd.
};

}  // namespace zonestore
