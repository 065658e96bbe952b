#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "cluster/cluster_view.h"
#include "format/redundancy_scheme.h"
#include "segment/assigned_triples.h"
#include "segment/target_monitor.h"
#include "segment/target_triples.h"

namespace zonestore {

inline bool is_writable(const TargetInfo& target) {
  return target.is_up && !target.is_draining && target.total_zone_count > 0;
}

// Empty for a target that was removed from the cluster.
inline std::string_view get_failure_domain(const ClusterView& view, uint32_t target_id) {
  const TargetInfo* target = view.find_target(target_id);
  return target == nullptr ? std::string_view() : target->failure_domain;
}

// Whether a replica of `segment` is on `target_id`.
inline bool has_target(const pb::Segment& segment, uint32_t target_id) {
  return std::ranges::count(segment.replicas(), target_id, &pb::Replica::target_id) > 0;
}

// In copies. See RedundancyScheme.
inline int count_healthy_replicas(const ClusterView& view, const pb::Segment& segment) {
  return RedundancyScheme(segment).count_copies(
      [&](const pb::Replica& replica) { return view.get_replica_state(replica) == ReplicaState::kHealthy; });
}

// In ascending order. For a coded segment, the targets of three of its members.
inline TargetTriple get_target_triple(const pb::Segment& segment) {
  TargetTriple triple{};
  for (int index = 0; index < std::min(kReplicaCount, segment.replicas_size()); ++index)
    triple.at(index) = segment.replicas(index).target_id();
  std::ranges::sort(triple);
  return triple;
}

// Makes `target_id` the first element of a list for PlacementHint::avoided_targets.
inline void add_avoided_target(std::vector<uint32_t>& target_ids, uint32_t target_id) {
  std::erase(target_ids, target_id);
  target_ids.insert(target_ids.begin(), target_id);
}

struct PlacementHint {
  // Targets without a zone for this class are used only if three failure domains cannot be had otherwise.
  pb::ZoneClass zone_class = pb::ZONE_CLASS_DATA;
  // Best effort; earlier elements matter most. The result may be outside the bounded set of triples.
  std::vector<uint32_t> avoided_targets;
  // Each is used if it is usable, not avoided, and in a failure domain that no earlier one is in.
  std::vector<uint32_t> preferred_targets;
  // One replica is deferred on this target, and the other two are outside its failure domain.
  std::optional<uint32_t> deferred_target_id;
  // If false, a preferred target that is full or avoided causes kNoSpace.
  bool allows_substitutes = true;
  // No request waits for the segment, so a late target is suspected and replaced only after a longer delay.
  bool is_background = false;
  // Asks for the members of a coded segment. The zone class and the avoided targets then apply strictly, and only a
  // preferred target may be below the floor of ZONE_CLASS_OVERFLOW.
  std::optional<pb::Coding> coding;
};

// What Placement remembers about one range.
struct PlacementState {
  uint64_t layer_seed = 0;  // Selects the layer of triples that the range uses when it can.
  // Stride scheduling: a replica advances its target's pass by the inverse of the target's weight, and the target with
  // the lowest pass is next. `mean_pass` is the pass of a target that has received exactly its share.
  double mean_pass = 0;
  std::map<uint32_t, double> passes;
  // In a large cluster, the `mean_pass` before which a target gets no replica from the rotation.
  std::map<uint32_t, double> earliest_passes;
  AssignedTriples assigned_triples;
  size_t compared_layer_count = 0;  // By inherit_triples().
};

// Chooses targets for one gateway thread. Each range rotates over all targets in proportion to their weights, through
// as few triples as that allows, so that GC finds many victims on the same three targets. Suspected and draining
// targets are never chosen.
class Placement {
 public:
  Placement(Runtime& runtime, ClusterView& view, TargetMonitor& targets)
      : runtime_(runtime), view_(view), targets_(targets) {}

  // Errors: kUnavailable if fewer than three failure domains are usable.
  Result<TargetTriple> choose_targets(PlacementState& state, const PlacementHint& hint = {});

  // Chooses a target for each member of `hint.coding`: the emptiest of a few random sets. See member_sets.h. The order
  // is that of the member indexes. Errors: kNoSpace.
  Result<TargetIds> choose_members(PlacementState& state, const PlacementHint& hint);
  // The most members that choose_members() can place.
  size_t count_member_domains(pb::ZoneClass zone_class) const;

  using WeightFunction = absl::FunctionRef<double(const TargetInfo&)>;
  // Draws a target outside the failure domains of `kept_target_ids`, in proportion to its weight. Returns nothing if
  // all weights are 0, or the failure domain of a kept target is unknown. The members of a coded segment have few
  // possible results, which keeps its set of targets bounded.
  std::optional<uint32_t> choose_replacement(std::span<const uint32_t> kept_target_ids, WeightFunction get_weight);

  // The first calls make the range keep to the triples on which earlier epochs left it many segments.
  // Requires: `triples` is in descending order of segment count.
  void inherit_triples(PlacementState& state, std::span<const CountedTriple> triples);

  // Sets the live data of this thread's ranges by target id, in zones. GC equalizes free zones, so in steady state only
  // live data shows which targets are overfilled.
  void set_live_zones(std::map<uint32_t, double> live_zones) { live_zones_ = std::move(live_zones); }

  void set_range_count(uint32_t range_count) { range_count_ = std::max(range_count, 1U); }

  // Counts the failure domains that the view allows writes to, ignoring suspicions.
  size_t count_writable_domains() const;

 private:
  struct Candidate {
    uint32_t target_id = 0;
    uint32_t member_index = 0;
    uint32_t domain_index = 0;
    uint32_t free_zone_count = 0;
    uint32_t total_zone_count = 0;
    double free_surplus = 0;  // Its free fraction, less the mean.
    double stride = 0;
    double fair_stride = 0;  // If its weight were its capacity.
    double pass = 0;
  };
  using Candidates = std::vector<Candidate>;  // Ordered by target_id.

  bool is_usable(const TargetInfo& target) const {
    return is_writable(target) && !targets_.is_suspected(target.target_id);
  }
  bool accepts_member(const TargetInfo& target, pb::ZoneClass zone_class) const {
    return targets_.get_zones().has_zone(target.target_id, zone_class) &&
           targets_.get_zones().get_usable_zone_count(target) > 0;
  }
  void refresh_members();
  const std::vector<TargetTriple>& get_layer(uint64_t layer_seed);
  Candidates list_candidates(PlacementState& state);
  void assign_strides(Candidates& candidates) const;
  void remove_recent_targets(Candidates& candidates, PlacementState& state);
  Candidates choose_assigned_triple(const Candidates& candidates, PlacementState& state);
  Candidates choose_bounded_triple(const Candidates& candidates, uint64_t layer_seed);

  Runtime& runtime_;
  ClusterView& view_;
  TargetMonitor& targets_;
  std::optional<uint64_t> topology_version_;
  std::vector<TripleMember> members_;              // Every target in the view, up or down.
  std::vector<std::vector<TargetTriple>> layers_;  // Each is built on first use.
  std::map<uint32_t, double> live_zones_;
  uint32_t range_count_ = 1;
};

}  // namespace zonestore
