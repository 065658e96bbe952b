#pragma once

#include <string>
#include <vector>

#include "controller/cluster_state.h"
#include "controller/election.h"
#include "controller/owner_selection.h"
#include "runtime/task_scope.h"

namespace zonestore {

// Replaces adjacent ranges with `children`. One range and one child is a move.
struct RangeChange {
  struct Child {
    std::string start_key;
    MemberId owner;
    double load = 0;  // An estimate.
  };

  std::vector<uint64_t> range_ids;  // In key order.
  std::vector<Child> children;      // In key order. The first has the start key of the first range.
};

// Writes roots: it replaces failed owners, and executes planned changes. If a change fails at any step, the ranges
// that it closed have no owner, and failover assigns them.
class RangeAssigner {
 public:
  // Transactions and RPCs run in `scope`.
  RangeAssigner(ClusterState& state, Election& election, TaskScope& scope)
      : state_(state), election_(election), scope_(scope) {}

  void record_report(const Member& owner, const pb::RangeReport& report);
  // Starts a failover for each range that needs an owner.
  void assign_ranges();
  Task<Result<void>> change_ranges(RangeChange change);

 private:
  enum class Failure : uint8_t { kNone, kNoOwner, kOwnerFailed, kAborted, kStalled };

  struct Assignment {
    uint64_t range_id = 0;
    uint64_t failed_epoch = 0;
    pb::RangeOwner owner;
  };

  Failure detect_failure(const RangeEntry& range) const;
  void record_failure(RangeEntry& range, Failure failure);
  void run_assignment_pass();
  Task<> assign_batch(std::vector<Assignment> batch);
  Task<Result<void>> commit_assignments(std::vector<Assignment> batch);
  bool is_latest_root(const pb::RangeRoot& root) const;
  Task<Result<void>> close_and_replace(RangeChange change);
  Task<std::vector<Result<pb::CloseRangeResponse>>> close_ranges(std::vector<uint64_t> range_ids,
                                                                 size_t added_range_count);
  Task<Result<pb::CloseRangeResponse>> close_range(uint64_t range_id, size_t added_range_count);
  Task<Result<void>> commit_roots(CoordinatorTransaction transaction, std::vector<pb::RangeRoot> roots);
  Task<> open_range(pb::OpenRangeRequest request);

  static constexpr size_t kMaxConcurrentAssignmentCount = 384;  // Bounds the calls to etcd, and their size.

  ClusterState& state_;
  Election& election_;
  TaskScope& scope_;
  OwnerSelection selection_{state_};
  Semaphore assignment_slots_{kMaxConcurrentAssignmentCount};
  bool is_pass_requested_ = false;
  bool is_running_passes_ = false;
  bool has_backlog_ = false;  // Ranges wait only for the end of other assignments.
};

}  // namespace zonestore
