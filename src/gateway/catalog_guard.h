#pragma once

#include <optional>

#include "cluster/coordinator.h"
#include "protocol/object.pb.h"

namespace zonestore {

class RangeClient;

// The settings_version of the definition in a bucket's first range, if it has one. The two differ only while a
// read-only range cannot tell whether the latest definition has committed.
struct LoggedVersions {
  std::optional<uint64_t> committed;  // No recovery or rebuild yields a lower one.
  std::optional<uint64_t> latest;     // No higher one has committed.
};

Task<Result<LoggedVersions>> read_logged_versions(RangeClient& ranges, const pb::Bucket& bucket);
Task<Result<void>> log_definition(RangeClient& ranges, pb::Bucket bucket, LoggedVersions previous);

// What a caller relies on. The drives must have logged it, because a rebuild or a restored etcd could otherwise undo
// it.
enum class CatalogDependency : uint8_t {
  kAllChanges,
  kRemovals,  // The caller shows that buckets are absent.
  kNoChange,  // It only needs an etcd that is not older than the drives, which takes no write.
};

// Compares the version of the buckets in etcd with the copy that the first range has logged, which exposes a lost or
// restored etcd even if every root is current. It logs a newer version if `dependency` needs that, and halts the
// cluster for an older one.
//
// Call it before changing a bucket, and before answering with what was read from etcd or written to it.
// Errors: kUnavailable.
Task<Result<void>> confirm_catalog_version(Coordinator& coordinator, RangeClient& ranges,
                                           CatalogDependency dependency = CatalogDependency::kAllChanges);

}  // namespace zonestore
