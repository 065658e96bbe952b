#pragma once

#include <map>
#include <vector>

#include "maintenance/maintenance_context.h"
#include "maintenance/output_key.h"
#include "maintenance/segment_releaser.h"
#include "maintenance/survivor_list.h"
#include "maintenance/victim_score.h"

namespace zonestore {

// Copies the live chunks of one group of victims into new segments, its outputs. They are on the victims' targets, so
// each target copies from its own replica. No output stays open: the copy ends when the last one is full, and what
// remains of the last victim joins a later group.
class SurvivorWriter {
 public:
  SurvivorWriter(const MaintenanceContext& context, const SegmentReleaser& releaser, OutputKey key,
                 std::map<SegmentId, SegmentLayout>& layouts)
      : context_(context), releaser_(releaser), key_(key), layouts_(layouts) {}

  // Allocates up to `output_count` segments of ZONE_CLASS_OVERFLOW. If it gets none, it borrows one. Unless the copy
  // `frees_victim`, that is not the last zone that GC can get on a target.
  Task<> allocate_outputs(size_t output_count, bool frees_victim);
  // Victims are emptied in the order of these calls. Requires: `survivors` is sorted and not empty.
  void add_victim(pb::Segment victim, std::vector<Survivor> survivors);
  // Fills the outputs, commits the moves, and seals or resets each output. Also returns the errors of earlier calls.
  Task<Result<void>> copy_survivors();
  // From the start of copy_survivors() to the last reply to a copy request. Nothing if it sent none.
  std::optional<Duration> get_copy_duration() const { return copy_duration_; }
  // Returns the victim whose survivors did not fit in a borrowed output, which was therefore reset.
  // Requires: copy_survivors() has succeeded.
  std::optional<SegmentId> find_oversized_victim() const;

 private:
  struct Source {
    pb::Segment victim;
    std::vector<Survivor> survivors;
    SegmentPin pin;
    size_t merged_count = 0;  // The prefix that is certain to fit, and is merged with those of the other sources.
    size_t next_index = 0;

    bool is_empty() const { return next_index == survivors.size(); }
  };
  struct Output : AllocatedSegment {
    uint64_t used_bytes = 0;
    uint64_t payload_bytes = 0;
  };

  void set_merged_counts();
  // Returns the source of the next survivor, or null if there is none or it does not fit in `output`.
  Source* find_next_source(const Output& output);
  // Makes the largest survivor of at most `free_bytes` the next one of its source, and returns that source or null.
  Source* advance_fitting_survivor(uint64_t free_bytes, uint32_t block_size);
  uint32_t get_freed_percent() const;
  CopyRecordsRequest prepare_batch(Output& output, std::vector<LiveChunk>& chunks);
  void account_survivor(Output& output, const pb::Segment& victim, const Survivor& survivor) const;
  const pb::Replica& choose_relay(const pb::Segment& destination) const;
  Task<> copy_batch(const pb::Segment* destination, CopyRecordsRequest request);
  Task<> commit_moves(pb::Segment destination, std::vector<LiveChunk> chunks);
  Task<> fill_output(Output* output, Semaphore::Permit source_lock);

  const MaintenanceContext& context_;
  const SegmentReleaser& releaser_;
  const OutputKey key_;
  std::map<SegmentId, SegmentLayout>& layouts_;  // Receives those of the outputs.
  std::vector<Source> sources_;
  std::vector<Output> outputs_;
  bool is_borrowed_ = false;  // The only output must empty a victim with one commit, or be reset.
  Result<void> outcome_;
  TimePoint copy_start_time_;
  std::optional<Duration> copy_duration_;
};

}  // namespace zonestore
