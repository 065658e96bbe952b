#pragma once

#include <cstddef>
#include <cstdint>

// Coded segments use a bounded number of target sets, so that few combinations of failures lose data. A set is defined
// by rendezvous hashing: its targets are those with the lowest ranks for its seed, one per failure domain. So every
// gateway finds the same substitute for an unusable target, and a new target changes one member of few sets.
namespace zonestore {

// The seeds of the sets are the integers below this. Requires: both counts are positive.
uint64_t get_member_set_count(size_t target_count, size_t member_count);

// A target has the lowest rank for a share of the seeds that is proportional to its positive `total_zone_count`.
double compute_set_rank(uint64_t seed, uint32_t target_id, uint32_t total_zone_count);

}  // namespace zonestore
