#pragma once

#include <optional>
#include <span>

#include "maintenance/maintenance_context.h"

namespace zonestore {

// Where the survivors of a victim belong.
struct OutputKey {
  TargetTriple target_ids{};  // In ascending order.
  // Set if GC works without this target. The victim's replica there then remains the third copy of the survivors.
  std::optional<uint32_t> deferred_target_id;

  // The survivors get one coded segment, whose targets placement chooses. The other fields are then unset.
  bool is_coded = false;

  auto operator<=>(const OutputKey&) const = default;
};

// A survivor segment ends when its backing extents reach this size, because each log record of a move repeats them.
inline constexpr size_t kMaxBackingExtentBytes = size_t{48} << 10;

// Like ClusterView::get_replica_state(), but a deferred replica has the worst state among its backing replicas.
ReplicaState get_copy_state(const ClusterView& view, const pb::Segment& segment, const pb::Replica& replica);

inline bool needs_replacement(ReplicaState state) {
  return state == ReplicaState::kLost || state == ReplicaState::kDraining;
}

// True if GC can write to the replica's target at the usual speed, and gains a zone by resetting the replica.
bool is_collectable(const MaintenanceContext& context, const pb::Replica& replica);

// Returns the one target of `segment` that GC has to work without, if the other two replicas are collectable.
// Returns nothing unless can_back_survivors().
std::optional<uint32_t> find_absent_target(const MaintenanceContext& context, const pb::Segment& segment);

OutputKey make_output_key(const MaintenanceContext& context, const pb::Segment& victim);

// For a segment whose copy does not fit in a zone of `target_id`: returns a key that has this target in place of the
// replica at `replica_index`, and defers another replica only if no target can take it.
std::optional<OutputKey> make_rewrite_key(const MaintenanceContext& context, const pb::Segment& segment,
                                          int replica_index, uint32_t target_id);

// For a range that is asked to evacuate `segment`, and would use `key`. Returns a rewrite key if a replica needs
// replacement, `key` has no spare zones, and the one output that GC would borrow instead may be too small.
// `is_oversized` means that an attempt has shown that. Larger blocks cannot be predicted.
std::optional<OutputKey> choose_rewrite_key(const MaintenanceContext& context, const pb::Segment& segment,
                                            const OutputKey& key, bool is_oversized);

// Returns the capacity of the smallest zone that the survivors of `victim` would get, or 0 if no target is writable.
uint64_t estimate_output_zone_capacity(const MaintenanceContext& context, const pb::Segment& victim);

// Returns the probability that a drain replaces a replica of `segment` on a target whose zones are too small for it,
// which rewrites the whole segment into smaller ones. It visits every target if a replica is draining.
double estimate_rewritten_share(const MaintenanceContext& context, const pb::Segment& segment);

// Survivors avoid targets whose pressures sum to this much more than those of their current ones. Repeated moves would
// otherwise undo what placement does to fill the targets evenly.
inline constexpr double kMaxAddedPressure = 0.25;
double sum_pressures(SpaceMonitor& space, std::span<const uint32_t> target_ids);

// How many zones GC may fill on each target that it writes to, before it frees one.
double count_spare_zones(SpaceMonitor& space, const OutputKey& key);

}  // namespace zonestore
