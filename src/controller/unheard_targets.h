#pragma once

#include <set>
#include <vector>

#include "controller/cluster_summary.h"
#include "policy/fill_ceiling.h"

namespace zonestore {

// Sets Member::is_unheard for the targets that run, but send no heartbeats to this controller.
//
// A drive of such a target may have failed since its last report. It stays in service only while this controller may be
// at fault, or while requests need it: writes need its space, or reads need its replicas.
class UnheardTargets {
 public:
  explicit UnheardTargets(ClusterState& state) : state_(state) {}

  // Called once per tick. If `may_be_own_fault`, no further target is taken out of service.
  void update_members(bool may_be_own_fault);

 private:
  bool is_silent(const Member& member) const;
  void update_source_targets(const std::vector<Member*>& silent_targets, const ClusterSummary& summary);

  ClusterState& state_;
  // The lowest fill at which the heard targets have run out of zones. It prevents oscillation, because they regain free
  // zones once the silent targets accept writes again.
  double exhaustion_fill_ = kFillCeiling;
  // The silent targets that stay in service until repair has copied the segments that were unreadable without them.
  std::set<uint32_t> source_target_ids_;
};

// Whether `member` is out of service only because it is unheard, and will return if a segment is unreadable without it.
bool can_return_to_service(const Member& member);

}  // namespace zonestore
