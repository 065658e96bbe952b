#pragma once

#include <functional>

#include "range/checkpoint_store.h"
#include "range/committed_state.h"

namespace zonestore::bench {

// The objects of a range in key order, in groups with a common key prefix.
struct ObjectGroups {
  uint64_t count = 0;
  uint64_t entries_per_group = 0;  // An estimate of its objects plus its chunks.
  std::function<std::string(uint64_t group_index)> get_prefix;
  std::function<void(ObjectIndex&, uint64_t group_index)> add_entries;
};

// Writes the checkpoint of a range directly, without a log.
class RangeWriter {
 public:
  // It is above the epochs of a new cluster, whose owners therefore do not collect the zones as orphans.
  static constexpr uint64_t kEpoch = uint64_t{1} << 20;

  RangeWriter(SegmentServices& services, const pb::Bucket& bucket, pb::KeyInterval interval)
      : services_(services), bucket_(bucket), interval_(std::move(interval)) {}

  SegmentAllocator& get_allocator() { return allocator_; }
  void add_segment(const pb::Segment& segment);
  // Writes the index and the manifest, and returns the closed root.
  Task<Result<pb::RangeRoot>> write_checkpoint(ObjectGroups groups, uint64_t checkpoint_lsn);

 private:
  Task<Result<IndexCheckpoint>> write_slice(const ObjectGroups& groups, uint64_t first_index, uint64_t end_index);
  Task<Result<pb::Manifest>> write_index(const ObjectGroups& groups);

  SegmentServices& services_;
  const pb::Bucket& bucket_;
  const pb::KeyInterval interval_;
  const uint64_t range_id_ = services_.runtime.generate_random();
  SegmentAllocator allocator_{services_, range_id_, kEpoch, interval_};
  CheckpointStore store_{services_, allocator_, state_};
  CommittedState state_{services_.runtime, store_, interval_, {}};  // For its segment table.
};

}  // namespace zonestore::bench
