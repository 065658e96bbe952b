#pragma once

#include <fmt/core.h>

#include "cluster/cluster_view.h"

namespace zonestore {

// A ClusterView without routes, whose targets a unit test sets.
class StaticClusterView : public ClusterView {
 public:
  static constexpr uint64_t kZoneCapacityBytes = uint64_t{1} << 20;

  // Target ids are consecutive from 1.
  TargetInfo& add_target(size_t domain_index, uint32_t zone_count) {
    const uint32_t target_id = targets_.size() + 1;
    return edit_target(target_id) = {.target_id = target_id,
                                     .address = fmt::format("target-{}", target_id),
                                     .failure_domain = fmt::format("domain-{}", domain_index),
                                     .is_up = true,
                                     .total_zone_count = zone_count,
                                     .free_zone_count = zone_count,
                                     .zone_capacity_bytes = kZoneCapacityBytes};
  }

  TargetInfo& edit_target(uint32_t target_id) {
    ++topology_version_;
    return targets_[target_id];
  }

  const std::map<uint32_t, TargetInfo>& get_targets() const override { return targets_; }
  uint64_t get_topology_version() const override { return topology_version_; }
  ReplicaState get_replica_state(const pb::Replica& replica) const override {
    return targets_.at(replica.target_id()).is_up ? ReplicaState::kHealthy : ReplicaState::kUnreachable;
  }
  const RangeRoute* find_route(std::string_view /*key*/) const override { return nullptr; }
  ClusterVersion get_cluster_version() const override { return cluster_version; }
  const std::string& get_halt_reason() const override { return halt_reason_; }
  Condition& get_change_condition() override { return changed_; }
  void request_refresh() override {}
  void report_unresponsive_peer(const std::string& /*address*/) override {}

  ClusterVersion cluster_version = kNewClusterVersion;

 private:
  std::map<uint32_t, TargetInfo> targets_;
  uint64_t topology_version_ = 0;
  std::string halt_reason_;
  Condition changed_;
};

}  // namespace zonestore
