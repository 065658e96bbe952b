#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "format/record_limits.h"

namespace zonestore {

// Target ids in three failure domains.
using TargetTriple = std::array<uint32_t, kReplicaCount>;

struct CountedTriple {
  TargetTriple triple{};
  size_t segment_count = 0;
};

struct TripleMember {
  uint32_t target_id = 0;
  uint32_t domain_index = 0;

  bool operator==(const TripleMember&) const = default;
};

// The bounded set of triples is the union of this many layers. More layers give a lost target more repair sources, and
// give three simultaneous failures more triples to hit.
uint32_t get_layer_count(size_t target_count);

// Returns the triple of each element of `members` in one layer: a partition into disjoint triples, except that members
// left over share their partners. Further triples follow, with which they can share them evenly.
// The result depends only on the arguments, and adding or removing one member changes
// few triples. Requires: `members` spans three failure domains.
std::vector<TargetTriple> build_triple_layer(std::span<const TripleMember> members, uint32_t layer_index);

}  // namespace zonestore
