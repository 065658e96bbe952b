#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/copy_on_write.h"
#include "cluster/cluster_view.h"
#include "protocol/controller.pb.h"

namespace zonestore {

// A node's copy of the targets and routes, built from the controller's deltas. See ClusterView for the accessors.
// Copies share their contents until one of them changes, so copying is cheap, and each may belong to another thread.
class ClusterMap {
 public:
  struct IndexedRoute {
    std::string_view start_key;
    std::shared_ptr<const RangeRoute> route;
  };

  // Returns whether this map lacks changes that precede `delta`.
  bool has_gap_before(const pb::MapDelta& delta) const;
  // Ignores a delta that follows a gap or is no newer than this map.
  void apply_delta(const pb::MapDelta& delta);

  const pb::MapVersion& get_version() const { return version_; }
  const std::map<uint32_t, TargetInfo>& get_targets() const { return *targets_; }
  // In key order.
  const std::vector<IndexedRoute>& get_routes() const { return *routes_; }
  uint64_t get_topology_version() const { return topology_version_; }
  // Grows with each delta that is not ignored.
  uint64_t get_change_count() const { return change_count_; }
  // Grows when more than free space changes.
  uint64_t get_urgent_change_count() const { return topology_version_ + gateway_change_count_; }
  // The result changes whenever the entry does. It is null for an unknown target.
  std::shared_ptr<const pb::MapEntry::Target> find_target_entry(uint32_t target_id) const;
  ReplicaState get_replica_state(const pb::Replica& replica) const;
  const RangeRoute* find_route(std::string_view key) const;
  bool is_incarnation_revoked(uint64_t incarnation) const { return revocations_->incarnations.contains(incarnation); }

 private:
  struct Revocations {
    std::map<uint64_t, uint64_t> incarnation_by_member;
    std::set<uint64_t> incarnations;
  };

  void apply_target(const pb::MapEntry::Target& entry);
  void apply_free_space(const pb::MapEntry::FreeSpace& entry);
  void apply_route(const pb::MapEntry::Route& entry);
  void apply_revocation(const pb::MapEntry::RevokedIncarnation& entry);
  void remove_unlisted_targets(const pb::MapEntries& list);

  pb::MapVersion version_;
  uint64_t change_count_ = 0;
  uint64_t topology_version_ = 0;
  uint64_t gateway_change_count_ = 0;
  CopyOnWrite<std::map<uint32_t, TargetInfo>> targets_;
  CopyOnWrite<boost::container::flat_map<uint32_t, std::shared_ptr<const pb::MapEntry::Target>>> target_entries_;
  CopyOnWrite<std::vector<IndexedRoute>> routes_;
  CopyOnWrite<Revocations> revocations_;
};

}  // namespace zonestore
