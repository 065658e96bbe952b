#include "gateway/catalog_guard.h"

#include <absl/strings/numbers.h>

#include <array>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/coordinator_keys.h"
#include "gateway/range_client.h"
#include "protocol/keys.h"

namespace zonestore {
namespace {

// No client learns of a removal before this, so a rebuild cannot bring back a bucket that was seen to be gone.
Task<Result<void>> forget_removed_buckets(Coordinator& coordinator, RangeClient& ranges) {
  ZS_CO_ASSIGN(const auto tombstones, co_await coordinator.read_prefix(kBucketTombstoneKeyPrefix));
  for (const CoordinatorEntry& tombstone : tombstones) {
    pb::RangeRequest request;
    request.set_key(tombstone.value);
    request.set_forget_bucket(true);
    ZS_CO_ASSIGN(const pb::RangeResponse response, co_await ranges.send_request(request));
    CoordinatorTransaction transaction{.writes = {{.key = tombstone.key}}};
    if (response.has_next_key()) {
      transaction.writes.push_back(
          {fmt::format("{}{:016x}", kBucketCleanupKeyPrefix, get_bucket_id(tombstone.value)), response.next_key()});
    }
    ZS_CO_TRY(co_await coordinator.commit_transaction(std::move(transaction)));
  }
  co_return {};
}

// Returns 0 if no bucket was removed. Version 0.2.0 writes only the tombstone.
Task<Result<int64_t>> read_last_removal_revision(Coordinator& coordinator) {
  int64_t revision = 0;
  for (const char* prefix : std::array{kBucketTombstoneKeyPrefix, kBucketRemovalKeyPrefix}) {
    ZS_CO_ASSIGN(const auto entries, co_await coordinator.read_prefix(prefix));
    for (const CoordinatorEntry& entry : entries) revision = std::max(revision, entry.revision);
  }
  co_return revision;
}

Task<Result<void>> compare_versions(Coordinator& coordinator, RangeClient& ranges, CatalogDependency dependency) {
  pb::Bucket definition;
  definition.set_bucket_id(kCatalogBucketId);
  // In this order, a concurrent change cannot make etcd look older.
  ZS_CO_ASSIGN(const LoggedVersions logged, co_await read_logged_versions(ranges, definition));
  const uint64_t logged_version = logged.latest.value_or(0);
  ZS_CO_ASSIGN(const CoordinatorEntry catalog, co_await coordinator.read_key(kCatalogRevisionKey));
  ZS_CO_ASSIGN(const CoordinatorEntry rebuild, co_await coordinator.read_key(kRebuildKey));
  ZS_CO_ASSIGN(CoordinatorEntry halt, co_await coordinator.read_key(kHaltKey));
  uint64_t base_version = 0;
  if (!absl::SimpleAtoi(rebuild.value, &base_version)) base_version = 0;
  const uint64_t version = base_version + catalog.revision;

  if (halt.revision == 0 && version < logged_version) {
    ZS_PROBE("bucket.restore_detected");
    halt.value = fmt::format("etcd is older than the drives: its buckets have version={}, but version={} was committed",
                             version, logged_version);
    log_error("{}", halt.value);
    ZS_CO_ASSIGN(halt.revision,
                 co_await coordinator.commit_transaction(
                     {.comparisons = {{kRebuildKey, rebuild.revision}, {kCatalogRevisionKey, catalog.revision}},
                      .writes = {{kHaltKey, halt.value}}}));
  }
  if (halt.revision != 0) co_return make_error(ErrorCode::kUnavailable, "the cluster is halted: {}", halt.value);
  if (version == logged.committed.value_or(0) || dependency == CatalogDependency::kNoChange) co_return {};
  if (dependency == CatalogDependency::kRemovals) {
    ZS_CO_ASSIGN(const int64_t removal_revision, co_await read_last_removal_revision(coordinator));
    if (removal_revision == 0 || base_version + removal_revision <= logged.committed) co_return {};
  }
  ZS_CO_TRY(co_await forget_removed_buckets(coordinator, ranges));
  definition.set_settings_version(version);
  co_return co_await log_definition(ranges, definition, logged);
}

pb::RangeRequest make_definition_request(const pb::Bucket& bucket) {
  pb::RangeRequest request;
  request.set_key(make_index_key(bucket.bucket_id(), ""));
  request.set_bucket_generation(bucket.generation());
  return request;
}

}  // namespace

Task<Result<LoggedVersions>> read_logged_versions(RangeClient& ranges, const pb::Bucket& bucket) {
  pb::RangeRequest request = make_definition_request(bucket);
  request.mutable_read()->set_accepts_undecided(true);
  const Result<pb::RangeResponse> response = co_await ranges.send_request(request);
  if (has_error(response, ErrorCode::kNoSuchKey)) co_return LoggedVersions();
  ZS_CO_TRY(response);
  pb::Bucket logged;
  if (!logged.ParseFromString(response->object().attributes())) {
    co_return make_error(ErrorCode::kCorruption, "the logged definition of bucket_id={:016x} is malformed",
                         bucket.bucket_id());
  }
  LoggedVersions versions{.latest = logged.settings_version()};
  if (!response->is_undecided()) {
    versions.committed = versions.latest;
  } else if (logged.has_previous_settings_version()) {
    versions.committed = logged.previous_settings_version();
  }
  co_return versions;
}

Task<Result<void>> log_definition(RangeClient& ranges, pb::Bucket bucket, LoggedVersions previous) {
  if (previous.committed) bucket.set_previous_settings_version(*previous.committed);
  pb::RangeRequest request = make_definition_request(bucket);
  *request.mutable_record_bucket() = std::move(bucket);
  ZS_CO_TRY(co_await ranges.send_request(request));
  co_return {};
}

Task<Result<void>> confirm_catalog_version(Coordinator& coordinator, RangeClient& ranges,
                                           CatalogDependency dependency) {
  const Result<void> result = co_await compare_versions(coordinator, ranges, dependency);
  if (result) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "cannot confirm that etcd has the current buckets: {}",
                       result.error().message);
}

}  // namespace zonestore
