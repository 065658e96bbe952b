#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "format/record_limits.h"
#include "segment/segment_services.h"

namespace zonestore {

struct FoundReplica {
  pb::Replica name;
  uint64_t lsn_limit = 0;  // 0 if it is not known.
  uint32_t record_limit = 0;
  bool is_damaged = false;
  bool is_repair_copy = false;
};

// The written replicas of one segment. There is at least one, and repair may have left more than three. A large cluster
// has ten million of these.
struct FoundSegment {
  SegmentId segment_id = 0;
  // Its kind, epoch, interval, capacity and block size, which many segments share.
  std::shared_ptr<const pb::Segment> attributes;
  std::vector<FoundReplica> replicas;  // The best first.

  bool is_below_lsn(uint64_t lsn) const;
  // Lists the three best replicas. If fewer were found, the others are placeholders.
  pb::Segment make_segment() const;
};

inline RecordLocation to_location(const pb::RecordAddress& address) {
  return {address.segment_id(), address.record_number(), address.length()};
}

struct ZoneInventory {
  std::map<SegmentId, FoundSegment> segments;
  std::set<uint64_t> drive_ids;  // The inventory is complete for these drives.
  // The first records of manifests that were never installed: their write failed, or a later epoch has reset their
  // runs.
  std::set<RecordLocation> unreadable_manifests;
  // Whether an epoch that has inherited such a manifest may use another one of its predecessor.
  bool replaces_inherited_manifests = false;
  std::map<uint64_t, uint64_t> highest_written_epochs;  // Of the replicas that have a record, by drive id.
  uint64_t highest_epoch = 0;
  uint64_t highest_sequence = 0;
};

// Seals every replica on the targets of the view, which fences all earlier owners, and then lists the zones.
Task<Result<ZoneInventory>> seal_and_list_zones(SegmentServices& services);

// Reads the records from `min_lsn` up in every replica of `segments`. The result is keyed by replica id.
using SummaryMap = std::map<uint64_t, pb::ReadSummaryResponse>;
Task<Result<SummaryMap>> read_summaries(SegmentServices& services, std::vector<const FoundSegment*> segments,
                                        uint64_t min_lsn);

// Errors: kNotFound if every replica has answered, and none has an intact copy of the record.
Task<Result<void>> check_record_is_readable(SegmentServices& services, const ZoneInventory& inventory,
                                            RecordLocation location);

// Runs `start_task(index)` for each index below `count`, a bounded number at a time. Returns the first error.
Task<Result<void>> run_concurrently(size_t count, std::function<Task<Result<void>>(size_t)> start_task);

}  // namespace zonestore
