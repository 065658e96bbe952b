#pragma once

#include "cluster/node_environment.h"
#include "dataset.h"

namespace zonestore::bench {

// Builds the ranges whose index is `part_index` modulo `part_count`, and stages their roots in etcd. The part that ends
// last replaces the cluster's roots with them and creates the bucket. A failed part may be run again.
// Errors: kAlreadyExists if the cluster has any bucket, because its objects would be lost.
Task<Result<void>> load_dataset(NodeEnvironment environment, Dataset dataset, uint64_t part_index, uint64_t part_count);

}  // namespace zonestore::bench
