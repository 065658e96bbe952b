#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "maintenance/maintenance_context.h"
#include "maintenance/row_plan.h"
#include "maintenance/segment_releaser.h"
#include "maintenance/survivor_list.h"

namespace zonestore {

struct ListedVictim {
  pb::Segment segment;
  std::vector<Survivor> survivors;
  bool has_other_references = false;  // It is not free when this range has left it.
};

// Returns `policy` with the smallest data_count that holds the survivors, or with its own. Returns nothing if three
// replicas take no more zones, or the first survivor cannot be coded.
Task<std::optional<CodingPolicy>> fit_coding_policy(const MaintenanceContext& context, CodingPolicy policy,
                                                    std::span<const ListedVictim> victims);

// Moves the live chunks of a group of victims into one new coded segment. What does not fit joins a later group.
//
// No move is logged before every member is durable and checked. So a failure before then leaves only orphans, and the
// victims keep all their replicas until the last of their moves has committed.
//
// If it gets no zones of ZONE_CLASS_OVERFLOW, it borrows them on the targets of the victims that it empties, with a
// narrower code if those are too few. The moves of those victims then commit together.
class CodedWriter {
 public:
  // Victims are emptied in their order. Writers that share `allocation_mutex` do not divide the last zones, which would
  // make all of them fail.
  CodedWriter(const MaintenanceContext& context, const SegmentReleaser& releaser, Semaphore& allocation_mutex,
              std::vector<ListedVictim> victims);

  // Call it once. It fails if a zone has larger blocks than both `block_size` and the victims.
  Task<Result<void>> write_segment(CodingPolicy policy, uint32_t block_size);
  // The largest among the allocated zones, or 0.
  uint32_t get_block_size() const { return segment_.block_size(); }

 private:
  const RowPlan::Record& get_record(uint32_t member_index, uint32_t row_index) const {
    return plan_.records[(member_index * plan_.row_count) + row_index];
  }
  Task<> describe_records();
  Task<> merge_victims();
  Task<Result<AllocatedSegment>> plan_and_allocate(CodingPolicy policy, uint32_t block_size);
  Task<Result<AllocatedSegment>> borrow_members(PlacementHint hint);
  uint32_t get_freed_percent() const;
  Task<Result<void>> write_members(uint32_t planned_block_size);
  Task<Result<void>> retry_step(std::function<Task<Result<void>>()> run_step);
  bool are_members_healthy() const;
  Task<Result<void>> write_data_member(pb::Replica member);
  // Advances `*row_index` if it succeeds.
  Task<Result<void>> write_data_batch(const pb::Replica& member, uint32_t* row_index);
  Task<Result<void>> write_parity_members();
  Task<Result<void>> commit_moves();
  Task<Result<void>> commit_survivors(size_t first_index, size_t end_index, size_t max_move_count);

  const MaintenanceContext& context_;
  const SegmentReleaser& releaser_;
  Semaphore& allocation_mutex_;
  std::vector<ListedVictim> listed_victims_;  // merge_victims() takes their survivors.
  std::map<SegmentId, pb::Segment> victims_;
  std::vector<Survivor> survivors_;
  std::vector<size_t> end_indexes_;  // For each listed victim, the end of its part of survivors_.
  RowPlan plan_;
  pb::Segment segment_;    // The output. Its replicas are in the order of their member indexes.
  size_t lent_count_ = 0;  // The first survivors, whose victims repay the borrowed zones.
  bool has_failed_member_ = false;
  TimePoint start_time_;  // Of the first copy.
};

}  // namespace zonestore
