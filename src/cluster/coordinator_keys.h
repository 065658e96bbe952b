#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace zonestore {

inline constexpr const char* kRootKeyPrefix = "/zonestore/roots/";      // pb::RangeRoot
inline constexpr const char* kBucketKeyPrefix = "/zonestore/buckets/";  // pb::Bucket
inline constexpr const char* kNodeKeyPrefix = "/zonestore/nodes/";      // pb::NodeRecord
inline constexpr const char* kClusterKey = "/zonestore/cluster";        // See cluster_record.h.
inline constexpr const char* kLeaderKey = "/zonestore/leader";          // pb::LeaderRecord
// Written with the first LeaderRecord of each term. A controller writes roots only while the revision is its own.
inline constexpr const char* kTermKey = "/zonestore/term";
// Written by a range's read barrier, so that its comparison of the root passes through etcd's log. Nothing reads it.
inline constexpr const char* kBarrierKey = "/zonestore/barrier";
// Followed by a controller's name; the value is its RPC address.
inline constexpr const char* kControllerKeyPrefix = "/zonestore/controllers/";
// Followed by a controller's name; the value is pb::SoftwareVersion. It is written together with the address.
inline constexpr const char* kControllerSoftwareKeyPrefix = "/zonestore/controller-software/";
// Followed by a target's name; the value is pb::DriveGenerations.
inline constexpr const char* kDriveGenerationsKeyPrefix = "/zonestore/drive-generations/";
inline constexpr const char* kDriveReplacementsKey = "/zonestore/drive-replacements";  // pb::DriveReplacements
inline constexpr const char* kTargetListKey = "/zonestore/target-list";                // pb::TargetListRecord
// Written by a node that finds etcd older than the zones; the value is the reason. While it exists, nothing is served
// and no zone is reset.
inline constexpr const char* kHaltKey = "/zonestore/halt";
// Written by each rebuild. Drive generations and access keys with a lower revision may be outdated. The value is the
// catalog version that the rebuild found, in decimal.
inline constexpr const char* kRebuildKey = "/zonestore/rebuild";
inline constexpr const char* kRebuildTargetsKey = "/zonestore/rebuild-targets";  // pb::RebuildTargets
// Written with every change to a bucket. The catalog version is its revision plus the value of kRebuildKey.
inline constexpr const char* kCatalogRevisionKey = "/zonestore/catalog-revision";
// Followed by a hash of a bucket's name. Written with each removal of such a bucket.
inline constexpr const char* kBucketRemovalKeyPrefix = "/zonestore/bucket-removals/";
// Followed by the id of a removed bucket; the value is the index key of its definition, which is yet to be removed.
inline constexpr const char* kBucketTombstoneKeyPrefix = "/zonestore/bucket-tombstones/";
// Replaces a tombstone; the value is the index key from which the bucket's ranges are yet to be told of its removal.
inline constexpr const char* kBucketCleanupKeyPrefix = "/zonestore/bucket-cleanups/";
// Written with every change to the validity of access keys.
inline constexpr const char* kAccessRevisionKey = "/zonestore/access/revision";

inline std::string make_root_key(uint64_t range_id) { return fmt::format("{}{:016x}", kRootKeyPrefix, range_id); }
inline std::string make_node_key(uint32_t node_id) { return fmt::format("{}{:08x}", kNodeKeyPrefix, node_id); }
inline std::string make_bucket_key(std::string_view name) { return fmt::format("{}{}", kBucketKeyPrefix, name); }

}  // namespace zonestore
