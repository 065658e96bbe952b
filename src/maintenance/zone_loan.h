#pragma once

#include "maintenance/maintenance_context.h"

namespace zonestore {

// Allocates a survivor segment of ZONE_CLASS_RECLAIM, for which `hint` prefers the victims' targets. Unless the copy
// `frees_victim`, it does not take the last zone that GC can get on a target. Errors: those of allocate_segment().
Task<Result<AllocatedSegment>> borrow_segment(const MaintenanceContext& context, PlacementHint hint, bool frees_victim);

}  // namespace zonestore
