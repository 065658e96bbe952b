#pragma once

#include <bitset>
#include <optional>
#include <span>
#include <string>

#include "protocol/controller.pb.h"

namespace zonestore {

// A member's answer to kEtcdStatusPath. Ids and revisions stay decimal strings, as in etcd's JSON.
struct EtcdStatus {
  std::string cluster_id;
  std::string member_id;
  std::string leader_id;  // Empty without a leader.
  std::string raft_term;
  std::string revision;
  std::string version;
  uint64_t commit_index = 0;
  bool is_learner = false;
  bool is_full = false;  // It has the alarm NOSPACE.
};

EtcdStatus parse_etcd_status(const std::string& response_body);

// What a controller has observed of one etcd member.
struct EtcdMember {
  std::string url;
  EtcdStatus status;                 // The last one that arrived.
  std::optional<std::string> error;  // Of the last request for the status.
  double quota_share = 0;            // Of its file, which only a defragmentation shrinks.
  // The latest probes, since its leader changed or the controller's link to it was slow.
  std::bitset<5> late_probes;

  bool is_slow() const { return late_probes.count() >= 3; }
};

struct EtcdLeaderTransfer {
  size_t leader_index = 0;
  size_t successor_index = 0;

  bool operator==(const EtcdLeaderTransfer&) const = default;
};

// etcd keeps a leader whose heartbeats arrive within the election timeout, however slowly it commits. Returns a
// transfer if every follower that could lead is slow. A transfer completes only once the successor has the whole log,
// so it selects the follower that has committed most, and among equals the next one in `members`.
std::optional<EtcdLeaderTransfer> plan_etcd_leader_transfer(std::span<const EtcdMember> members);

// Returns the most serious problem of `members[member_index]`.
std::optional<pb::ClusterStatus::Problem> diagnose_etcd_member(std::span<const EtcdMember> members,
                                                               size_t member_index);

// The only problem of diagnose_etcd_member() that does not degrade the health.
inline constexpr const char* kEtcdOutdatedCode = "etcd_outdated";

pb::ClusterStatus::Problem make_etcd_full_problem(std::string description);

}  // namespace zonestore
