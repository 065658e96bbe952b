#include "maintenance/zone_loan.h"

#include "base/probe.h"
#include "protocol/backing_extents.h"

namespace zonestore {

Task<Result<AllocatedSegment>> borrow_segment(const MaintenanceContext& context, PlacementHint hint,
                                              bool frees_victim) {
  hint.zone_class = pb::ZONE_CLASS_RECLAIM;
  hint.allows_substitutes = true;
  SegmentAllocator& allocator = context.range.get_allocator();
  const TargetMonitor& targets = context.targets;
  std::erase_if(hint.preferred_targets, [&](uint32_t target_id) {
    const TargetInfo* target = context.view.find_target(target_id);
    return !frees_victim && target != nullptr &&
           targets.get_zones().get_usable_zone_count(*target) <=
               targets.get_zones().get_zone_floor(*target, hint.zone_class) + 1;
  });
  Result<AllocatedSegment> allocated = co_await allocator.allocate_segment(pb::SEGMENT_KIND_SURVIVOR, hint);
  // Each target's reply has reported the zones that remain.
  const auto took_last_zone = [&](const pb::Replica& replica) {
    return !is_deferred(replica) && !targets.get_zones().has_zone(replica.target_id(), hint.zone_class);
  };
  if (allocated && !frees_victim && std::ranges::any_of(allocated->segment.replicas(), took_last_zone)) {
    ZS_PROBE("gc.last_zone_returned");
    allocator.discard_segment(allocated->segment);
    allocated = make_error(ErrorCode::kNoSpace, "a part of a shared victim must not take GC's last zones");
  }
  co_return allocated;
}

}  // namespace zonestore
