// The value of x-zonestore-generation. It changes when a key is created, replaced or deleted, and is never 0.
#pragma once

#include <cstdint>
#include <string_view>

#include "index/object_index.h"
#include "protocol/range_call.h"

namespace zonestore {

uint64_t compute_object_generation(std::string_view key, uint64_t version, std::string_view attributes);
// `deleted_ms` is the time of the deletion's mark.
uint64_t compute_missing_generation(std::string_view key, int64_t deleted_ms);
uint64_t compute_generation(std::string_view key, const KeyState& state);
// Reports the generation of a query about one key, and returns its `status`. It is a lookup of the index.
Result<void> add_query_generation(ObjectIndex& index, const RangeCall& call, Result<void> status);

}  // namespace zonestore
