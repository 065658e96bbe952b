#pragma once

#include <vector>

#include "target/record_fetcher.h"

namespace zonestore {

// The union of the records of a segment's replicas, for CopyReplica.
class RepairPlan {
 public:
  // Seals the sources and reads their summaries. Fails with kUnavailable if the union may lack a committed record that
  // an unreachable source holds, and with kCorruption if it ends below record_limit. `request` must outlive the plan.
  static Task<Result<RepairPlan>> create(Runtime& runtime, PeerCaller& peers, const pb::CopyReplicaRequest& request);

  size_t get_item_count() const { return record_numbers_.size(); }
  CopyItem make_item(size_t index) const;

 private:
  struct Source {
    enum class State : uint8_t { kUnreachable, kDriveGone, kIncomplete, kTornTail, kComplete };

    const pb::Replica* replica = nullptr;
    State state = State::kUnreachable;
    bool is_drive_replaced = false;
    std::vector<uint32_t> record_numbers;  // Ascending.
  };

  static Task<> read_source(PeerCaller& peers, Source& source, const BackingExtents& extents, uint32_t record_limit);
  bool has_source(Source::State state) const;
  Result<void> merge_sources();

  const BackingExtents* backing_extents_ = nullptr;
  uint32_t record_limit_ = 0;
  std::vector<Source> sources_;
  std::vector<uint32_t> record_numbers_;
};

}  // namespace zonestore
