#pragma once

#include "protocol/coding_policy.h"
#include "protocol/object.pb.h"
#include "rebuild/root_finder.h"

namespace zonestore {

// What one range holds of one bucket.
struct BucketContent {
  std::optional<pb::Bucket> definition;
  bool has_objects = false;
  uint64_t closed_generation = 0;
};

struct RebuiltRange {
  pb::RangeRoot root;                         // Without range id, epoch and sequence.
  std::map<uint64_t, BucketContent> buckets;  // By bucket id.
  std::map<uint64_t, uint32_t> target_ids;    // By the id of each drive that holds a replica of the range's segments.
  std::set<uint64_t> outdated_drive_ids;      // Those that were read, and lack records that the checkpoint lists.
  // The most replicas of one committed tail record that were not found, and whose drives no segment table names.
  size_t missing_replica_count = 0;
  std::set<SegmentId> primary_checkpoint_ids;  // The checkpoint segments that it lists as their primary.
  std::set<SegmentId> shared_checkpoint_ids;   // Those of other primaries that hold its manifests or index blocks.
  pb::CodingPolicy coding_policy;
  size_t undecodable_segment_count = 0;  // See RebuildReport.
};

// Finds the ranges, then opens their checkpoints and replays their logs as the next owners will. It writes nothing.
// If three failure domains have outdated or missing drives, it removes the outdated ones from `inventory.drive_ids`.
// Errors: kCorruption or kNotFound if a part of either is missing.
Task<Result<std::vector<RebuiltRange>>> replay_ranges(SegmentServices& services, ZoneInventory& inventory);

}  // namespace zonestore
