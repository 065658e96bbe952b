#pragma once

#include <optional>

#include "cluster/coordinator.h"
#include "protocol/object.pb.h"

namespace zonestore {

class RangeClient;

// Returns the settings_version of the definition in the bucket's first range, if it has one.
Task<Result<std::optional<uint64_t>>> read_logged_version(RangeClient& ranges, const pb::Bucket& bucket);
Task<Result<void>> log_definition(RangeClient& ranges, const pb::Bucket& bucket);

// Compares the version of the buckets in etcd with the copy that the first range has logged, which exposes a lost or
// restored etcd even if every root is current. It logs a newer version, and halts the cluster for an older one.
//
// Call it before changing a bucket, and before answering with what was read from etcd or written to it.
// Errors: kUnavailable.
Task<Result<void>> confirm_catalog_version(Coordinator& coordinator, RangeClient& ranges);

}  // namespace zonestore
