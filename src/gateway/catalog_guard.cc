#include "gateway/catalog_guard.h"

#include <absl/strings/numbers.h>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/coordinator_keys.h"
#include "gateway/range_client.h"
#include "protocol/keys.h"

namespace zonestore {
namespace {

pb::RangeRequest make_catalog_request() {
  pb::RangeRequest request;
  request.set_key(make_index_key(kCatalogBucketId, ""));
  return request;
}

Task<Result<uint64_t>> read_logged_version(RangeClient& ranges) {
  pb::RangeRequest request = make_catalog_request();
  request.mutable_read();
  const Result<pb::RangeResponse> response = co_await ranges.send_request(request, {});
  if (has_error(response, ErrorCode::kNoSuchKey)) co_return 0;
  ZS_CO_TRY(response);
  pb::Bucket logged;
  if (!logged.ParseFromString(response->object().attributes())) {
    co_return make_error(ErrorCode::kCorruption, "the logged catalog version is malformed");
  }
  co_return logged.settings_version();
}

// No client learns of a removal before this, so a rebuild cannot bring back a bucket that was seen to be gone.
Task<Result<void>> forget_removed_buckets(Coordinator& coordinator, RangeClient& ranges) {
  ZS_CO_ASSIGN(const auto tombstones, co_await coordinator.read_prefix(kBucketTombstoneKeyPrefix));
  for (const CoordinatorEntry& tombstone : tombstones) {
    pb::RangeRequest request;
    request.set_key(tombstone.value);
    request.set_forget_bucket(true);
    ZS_CO_TRY(co_await ranges.send_request(request, {}));
    ZS_CO_TRY(co_await coordinator.commit_transaction({.writes = {{.key = tombstone.key}}}));
  }
  co_return {};
}

Task<Result<void>> compare_versions(Coordinator& coordinator, RangeClient& ranges) {
  // In this order, a concurrent change cannot make etcd look older.
  ZS_CO_ASSIGN(const uint64_t logged_version, co_await read_logged_version(ranges));
  ZS_CO_ASSIGN(const CoordinatorEntry catalog, co_await coordinator.read_key(kCatalogRevisionKey));
  ZS_CO_ASSIGN(const CoordinatorEntry rebuild, co_await coordinator.read_key(kRebuildKey));
  ZS_CO_ASSIGN(CoordinatorEntry halt, co_await coordinator.read_key(kHaltKey));
  uint64_t version = 0;
  if (!absl::SimpleAtoi(rebuild.value, &version)) version = 0;
  version += catalog.revision;

  if (halt.revision == 0 && version < logged_version) {
    ZS_PROBE("bucket.restore_detected");
    halt.value = fmt::format("etcd is older than the drives: its buckets have version={}, but version={} was committed",
                             version, logged_version);
    log_error("{}", halt.value);
    ZS_CO_ASSIGN(halt.revision,
                 co_await coordinator.commit_transaction(
                     {.comparisons = {{kRebuildKey, rebuild.revision}}, .writes = {{kHaltKey, halt.value}}}));
  }
  if (halt.revision != 0) co_return make_error(ErrorCode::kUnavailable, "the cluster is halted: {}", halt.value);
  if (version == logged_version) co_return {};
  ZS_CO_TRY(co_await forget_removed_buckets(coordinator, ranges));
  pb::RangeRequest request = make_catalog_request();
  request.mutable_record_bucket()->set_settings_version(version);
  ZS_CO_TRY(co_await ranges.send_request(request, {}));
  co_return {};
}

}  // namespace

Task<Result<void>> confirm_catalog_version(Coordinator& coordinator, RangeClient& ranges) {
  const Result<void> result = co_await compare_versions(coordinator, ranges);
  if (result) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "cannot confirm that etcd has the current buckets: {}",
                       result.error().message);
}

}  // namespace zonestore
