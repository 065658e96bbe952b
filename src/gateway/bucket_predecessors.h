#pragma once

#include "gateway/range_client.h"

// The predecessors of a bucket are the removed buckets of its name. Each has a system record, so that its tombstones
// can be found, also after a rebuild of etcd.
namespace zonestore {

// Requires: every range has closed the bucket.
Task<Result<void>> record_predecessor(RangeClient& ranges, const pb::Bucket& closed);

// Removes the records that have outlasted their tombstones. Returns the Unix time of the latest record, or 0.
Task<Result<int64_t>> prune_predecessors(RangeClient& ranges, std::string_view bucket_name, int64_t now_ms);

// The maximums of a key's tombstones in the predecessors of the last day.
struct DeletedTrip {
  int64_t deleted_ms = 0;
  uint64_t append_stamp = 0;
  bool may_be_forgotten = false;  // A range has freed the tombstones of a predecessor.
};

Task<Result<DeletedTrip>> find_deleted_trip(RangeClient& ranges, const pb::Bucket& bucket, std::string_view object_key,
                                            int64_t now_ms);

// Returns the error for an append-only credential that would create the key of `trip`.
Result<void> check_recreation(const DeletedTrip& trip, int64_t now_ms);

}  // namespace zonestore
