#include "bulk_load/bulk_loader.h"

#include "base/log.h"
#include "cluster/admin_client.h"
#include "cluster/coordinator_keys.h"
#include "rebuild/target_access.h"

namespace zonestore::bench {
namespace {

constexpr const char* kStagingPrefix = "/zonestore/bulk-load/";
constexpr int kMaxAttemptCount = 3;

Task<Result<void>> check_cluster_is_empty(Coordinator& coordinator) {
  ZS_CO_ASSIGN(const auto buckets, co_await coordinator.read_prefix(kBucketKeyPrefix));
  if (buckets.empty()) co_return {};
  co_return make_error(ErrorCode::kAlreadyExists, "a bulk load needs a cluster without buckets, but key={} exists",
                       buckets.front().key);
}

Task<Result<void>> stage_range(NodeEnvironment environment, const BulkLoad& load, const pb::Bucket& bucket,
                               uint64_t range_index) {
  const std::string key = fmt::format("{}{}", kStagingPrefix, range_index);
  ZS_CO_ASSIGN(const CoordinatorEntry staged, co_await environment.coordinator.read_key(key));
  if (staged.revision != 0) co_return {};
  ZS_CO_ASSIGN(const pb::ClusterStatus status, co_await AdminClient(environment).get_status());
  TargetAccess access(environment, status);
  const TimePoint start_time = environment.runtime.get_time();
  ZS_CO_ASSIGN(const pb::RangeRoot root, co_await load.build_range(access.get_services(), bucket, range_index));
  ZS_CO_TRY(co_await environment.coordinator.compare_and_swap(key, 0, root.SerializeAsString()));
  log_info("built range_index={} in {:.1f} s", range_index, to_seconds(environment.runtime.get_time() - start_time));
  co_return {};
}

Task<Result<void>> install_staged_roots(Coordinator& coordinator, const BulkLoad& load, const pb::Bucket& bucket) {
  while (true) {
    const Result<void> is_empty = co_await check_cluster_is_empty(coordinator);
    ZS_CO_ASSIGN(const auto old_roots, co_await coordinator.read_prefix(kRootKeyPrefix));
    ZS_CO_ASSIGN(const auto staged_roots, co_await coordinator.read_prefix(kStagingPrefix));
    if (staged_roots.size() < load.range_count) co_return {};
    ZS_CO_TRY(is_empty);
    // Clearing the leader key starts a controller term, which loads the new roots.
    CoordinatorTransaction transaction{
        .comparisons = {{make_bucket_key(bucket.name()), 0}, {kHaltKey, 0}},
        .writes = {{make_bucket_key(bucket.name()), bucket.SerializeAsString()}, {kLeaderKey, ""}}};
    for (const CoordinatorEntry& entry : old_roots) {
      transaction.comparisons.push_back({entry.key, entry.revision});
      transaction.writes.push_back({.key = entry.key});
    }
    for (const CoordinatorEntry& entry : staged_roots) {
      pb::RangeRoot root;
      ZS_CHECK(root.ParseFromString(entry.value), "key={}", entry.key);
      transaction.writes.push_back({make_root_key(root.range_id()), entry.value});
      transaction.writes.push_back({.key = entry.key});
    }
    const Result<int64_t> revision = co_await coordinator.commit_transaction(std::move(transaction));
    if (!has_error(revision, ErrorCode::kConflict)) ZS_CO_TRY(revision);
  }
}

}  // namespace

Task<Result<void>> load_ranges(NodeEnvironment environment, BulkLoad load, uint64_t part_index, uint64_t part_count) {
  ZS_CO_TRY(co_await check_cluster_is_empty(environment.coordinator));
  pb::Bucket bucket;
  bucket.set_name(load.bucket_name);
  bucket.set_bucket_id(load.bucket_id);
  bucket.set_generation(1);
  bucket.set_created_ms(environment.runtime.get_unix_time_ms());
  for (uint64_t range_index = part_index; range_index < load.range_count; range_index += part_count) {
    for (int attempt_count = 1;; ++attempt_count) {
      const Result<void> staged = co_await stage_range(environment, load, bucket, range_index);
      if (staged) break;
      if (attempt_count == kMaxAttemptCount) co_return staged;
      log_warning("building range_index={} again: {}", range_index, staged.error().message);
    }
  }
  co_return co_await install_staged_roots(environment.coordinator, load, bucket);
}

}  // namespace zonestore::bench
