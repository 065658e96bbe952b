#pragma once

#include <map>
#include <set>
#include <vector>

#include "format/record_limits.h"

namespace zonestore {

// The ids of the segments that hold the origins of each segment.
using OriginGraph = std::map<SegmentId, std::set<SegmentId>>;

// Returns the keys of `graph` in an order of repair that frees origins as early as possible. An origin's zone is free
// only once every segment that names it is repaired, and a target that returns has few other zones.
std::vector<SegmentId> order_by_freed_origins(const OriginGraph& graph);

}  // namespace zonestore
