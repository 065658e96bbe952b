#pragma once

#include <functional>

#include "cluster/node_environment.h"
#include "protocol/object.pb.h"
#include "segment/segment_services.h"

namespace zonestore::bench {

struct BulkLoad {
  std::string bucket_name;
  uint64_t bucket_id = 0;
  // At most 60: one etcd transaction of 128 writes installs the roots and deletes their staged copies.
  uint64_t range_count = 0;
  // Returns the range's closed root.
  std::function<Task<Result<pb::RangeRoot>>(SegmentServices&, const pb::Bucket&, uint64_t range_index)> build_range;
};

// Builds the ranges whose index is `part_index` modulo `part_count`, and stages their roots in etcd. The part that ends
// last replaces the cluster's roots with them and creates the bucket. A failed part may be run again.
// Errors: kAlreadyExists if the cluster has any bucket, because its objects would be lost.
Task<Result<void>> load_ranges(NodeEnvironment environment, BulkLoad load, uint64_t part_index, uint64_t part_count);

}  // namespace zonestore::bench
