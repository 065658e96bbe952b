// The value of x-zonestore-generation, which is never 0. Its high half changes when a key is created, replaced or
// deleted. Its low half also changes with each append, and each change of tags or the hold.
#pragma once

#include <cstdint>
#include <string_view>

#include "index/object_index.h"
#include "protocol/cluster_version.h"
#include "protocol/range_call.h"
#include "range/mutation_plan.h"

namespace zonestore {

uint64_t compute_generation(std::string_view key, const KeyState& state, const ClusterVersion& cluster_version);
// Returns the generation after the records of `plan`, which give the key `mark`.
uint64_t compute_next_generation(std::string_view key, const MutationPlan& plan, const KeyMark& mark,
                                 const ClusterVersion& cluster_version);
// Reports the generation of a query about one key, and returns its `status`. It is a lookup of the index.
Result<void> add_query_generation(ObjectIndex& index, const RangeCall& call, const ClusterVersion& cluster_version,
                                  Result<void> status);

}  // namespace zonestore
