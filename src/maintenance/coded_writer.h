#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "maintenance/maintenance_context.h"
#include "maintenance/row_plan.h"
#include "maintenance/segment_releaser.h"
#include "maintenance/survivor_list.h"
#include "maintenance/victim_score.h"

namespace zonestore {

struct ListedVictim {
  pb::Segment segment;
  std::vector<Survivor> survivors;
};

// Returns the policy that GC follows now: the configured one, with data_count lowered to what the failure domains with
// free zones hold. Returns nothing if coding is off, the range's cluster version lacks it, or too few domains remain.
std::optional<CodingPolicy> get_usable_coding_policy(const MaintenanceContext& context);

// Returns `policy` with the smallest data_count that holds the survivors, or with its own. Returns nothing if three
// replicas take no more zones, or the first survivor cannot be coded.
std::optional<CodingPolicy> fit_coding_policy(const MaintenanceContext& context, CodingPolicy policy,
                                              std::span<const ListedVictim> victims);

// Moves the live chunks of a group of victims into one new coded segment. What does not fit joins a later group.
//
// No move is logged before every member is durable and checked. So a failure before then leaves only orphans, and the
// victims keep all their replicas until the last of their moves has committed.
class CodedWriter {
 public:
  // Victims are emptied in their order.
  CodedWriter(const MaintenanceContext& context, const SegmentReleaser& releaser, std::vector<ListedVictim> victims);

  // Call it once. Adds the new segment to `layouts`.
  Task<Result<void>> write_segment(CodingPolicy policy, std::map<SegmentId, SegmentLayout>& layouts);

 private:
  const RowPlan::Record& get_record(uint32_t member_index, uint32_t row_index) const {
    return plan_.records[(member_index * plan_.row_count) + row_index];
  }
  Task<> describe_records();
  SegmentLayout compute_layout() const;
  uint32_t get_freed_percent() const;
  Task<Result<void>> write_members(uint32_t planned_block_size);
  Task<Result<void>> write_data_member(pb::Replica member);
  Task<Result<void>> write_parity_members();
  Task<Result<void>> commit_moves();

  const MaintenanceContext& context_;
  const SegmentReleaser& releaser_;
  std::map<SegmentId, pb::Segment> victims_;
  std::vector<Survivor> survivors_;
  RowPlan plan_;
  pb::Segment segment_;  // The output. Its replicas are in the order of their member indexes.
  bool has_failed_member_ = false;
};

}  // namespace zonestore
