#pragma once

#include <span>

#include "base/metrics.h"
#include "maintenance/space_monitor.h"
#include "protocol/target_methods.h"
#include "segment/target_monitor.h"

// What the writers of replicated and of coded segments, and repair, have in common.
namespace zonestore {

// A batch is one CopyRecords request to a target.
inline constexpr uint64_t kMaxCopyBatchBytes = uint64_t{4} << 20;

// Lists `victim` in `request`. Records of the result have the victim's record numbers.
CopyRecordsRequest::Source add_copy_source(CopyRecordsRequest& request, const TargetMonitor& targets,
                                           const pb::Segment& victim);

Task<Result<WithPayload<SpaceResponse>>> send_copy_request(TargetMonitor& targets, const pb::Replica& destination,
                                                           const CopyRecordsRequest& request);

// True if one target should read the records for all replicas of `output`, and send them to the others. That trades two
// of three drive reads for network traffic, which pays only while the drives are the limit. See journal/gc-traffic.md.
bool should_relay_copy(const SegmentServices& services, const pb::Segment& output, const pb::Replica& relay);
// Copies into all replicas of `output`. `request.destination` is the relay.
Task<Result<void>> send_relayed_copy(TargetMonitor& targets, const pb::Segment* output, CopyRecordsRequest request);

// Returns CopyRecordsRequest::freed_percent for a copy into `output` that replaces `victim_size` by `output_size`, in
// any unit. It is 0 if the targets need not pace the copy, because it is short or GC is behind.
uint32_t compute_freed_percent(SpaceMonitor& space, std::span<const uint32_t> target_ids, const pb::Segment& output,
                               uint64_t victim_size, uint64_t output_size);

// Probes detect a failed destination of a CopyReplica, so this only ends the wait for a lost reply. It allows for
// 500 KB/s.
inline Duration get_replica_copy_timeout(const pb::Segment& segment) { return 10s + (segment.capacity_bytes() * 2us); }

// The bytes that GC has asked targets to write.
prometheus::Counter& get_copy_counter(bool is_local);

}  // namespace zonestore
