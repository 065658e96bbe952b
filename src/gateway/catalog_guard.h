#pragma once

#include "cluster/coordinator.h"

namespace zonestore {

class RangeClient;

// Compares the version of the buckets in etcd with the copy that the first range has logged, which exposes a lost or
// restored etcd even if every root is current. It logs a newer version, and halts the cluster for an older one.
//
// Call it before changing a bucket, and before answering with what was read from etcd or written to it.
// Errors: kUnavailable.
Task<Result<void>> confirm_catalog_version(Coordinator& coordinator, RangeClient& ranges);

}  // namespace zonestore
