#include "segment/member_sets.h"

#include <xxhash.h>

#include <cmath>

namespace zonestore {

uint64_t get_member_set_count(size_t target_count, size_t member_count) {
  // With fewer, the busiest source delays a repair, and the targets' shares differ too much for weights to correct.
  constexpr uint64_t kSetsPerTarget = 160;
  return kSetsPerTarget * target_count / member_count;
}

double compute_set_rank(uint64_t seed, uint32_t target_id, uint32_t total_zone_count) {
  const uint64_t hash = XXH3_64bits_withSeed(&target_id, sizeof(target_id), XXH3_64bits(&seed, sizeof(seed)));
  return -std::log(std::ldexp(static_cast<double>((hash >> 11) + 1), -53)) / total_zone_count;
}

}  // namespace zonestore
