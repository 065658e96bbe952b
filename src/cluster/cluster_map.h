#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/cluster_view.h"
#include "protocol/controller.pb.h"

namespace zonestore {

// A node's copy of the targets and routes, built from the controller's deltas. See ClusterView for the accessors.
class ClusterMap {
 public:
  // Returns whether this map lacks changes that precede `delta`.
  bool has_gap_before(const pb::MapDelta& delta) const;
  // Ignores a delta that follows a gap or is no newer than this map. Returns whether more than free space changed.
  bool apply_delta(const pb::MapDelta& delta);

  const pb::MapVersion& get_version() const { return version_; }
  const std::map<uint32_t, TargetInfo>& get_targets() const { return targets_; }
  const std::map<std::string, RangeRoute, std::less<>>& get_routes() const { return routes_; }
  uint64_t get_topology_version() const { return topology_version_; }
  ReplicaState get_replica_state(const pb::Replica& replica) const;
  const RangeRoute* find_route(std::string_view key) const;
  bool is_incarnation_revoked(uint64_t incarnation) const { return revoked_incarnations_.contains(incarnation); }

 private:
  void apply_target(const pb::MapEntry::Target& entry);
  void apply_route(const pb::MapEntry::Route& entry);
  void remove_unlisted_targets(const pb::MapEntries& list);

  pb::MapVersion version_;
  uint64_t topology_version_ = 0;
  std::map<uint32_t, TargetInfo> targets_;
  std::map<uint32_t, pb::MapEntry::Target> target_entries_;
  std::map<std::string, RangeRoute, std::less<>> routes_;  // By start key.
  std::map<uint64_t, uint64_t> revoked_incarnation_by_member_;
  std::set<uint64_t> revoked_incarnations_;
};

}  // namespace zonestore
