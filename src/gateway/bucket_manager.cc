#include "gateway/bucket_manager.h"

#include <set>

#include "base/probe.h"
#include "protocol/keys.h"

namespace zonestore {

Task<Result<void>> BucketManager::create_bucket(std::string name, const Caller* caller) {
  ZS_CO_TRY(incarnation_.check_caller(caller));
  ZS_CO_ASSIGN(const auto bucket, co_await catalog_.create_bucket(std::move(name)));
  co_return co_await record_bucket(bucket);
}

Task<Result<void>> BucketManager::update_bucket(std::string name, std::function<void(pb::BucketSettings&)> modify,
                                                const Caller* caller) {
  const auto check_caller = [&] { return incarnation_.check_caller(caller); };
  ZS_CO_ASSIGN(const auto bucket, co_await catalog_.update_settings(std::move(name), std::move(modify), check_caller));
  co_return co_await record_bucket(bucket);
}

Task<Result<void>> BucketManager::delete_bucket(std::string name, const Caller* caller) {
  const auto check_caller = [&] { return incarnation_.check_caller(caller); };
  const TimePoint deadline = environment_.runtime.get_time() + kRequestHoldTimeout;
  while (environment_.runtime.get_time() < deadline) {
    ZS_CO_ASSIGN(const auto bucket, co_await catalog_.load_bucket(name));
    pb::RangeRequest request;
    request.set_close_bucket(true);
    ZS_CO_TRY(co_await send_to_all_ranges(bucket, request));
    const Result<void> removed = co_await catalog_.remove_bucket(bucket, check_caller);
    if (has_error(removed, ErrorCode::kConflict)) continue;
    ZS_CO_TRY(removed);
    ZS_PROBE("bucket.removed");
    request.set_forget_bucket(true);
    co_await send_to_all_ranges(bucket, request);
    co_return {};
  }
  co_return make_error(ErrorCode::kUnavailable, "other requests keep reopening bucket {}", name);
}

Task<> BucketManager::refresh_buckets(Duration interval) {
  std::set<std::pair<uint64_t, uint64_t>> recorded_versions;
  while (true) {
    co_await catalog_.refresh_cache();
    const auto previous_versions = std::exchange(recorded_versions, {});
    for (const BucketCatalog::BucketPointer& bucket : catalog_.list_cached_buckets()) {
      const RangeRoute* route = view_.find_route(make_index_key(bucket->bucket_id(), ""));
      if (route == nullptr || route->owner_address != environment_.transport.get_address()) continue;
      const std::pair version(bucket->bucket_id(), bucket->settings_version());
      if (previous_versions.contains(version) || co_await record_bucket(bucket)) recorded_versions.insert(version);
    }
    co_await environment_.runtime.sleep_for(interval);
  }
}

Task<Result<void>> BucketManager::record_bucket(BucketCatalog::BucketPointer bucket) {
  Result<void> result = co_await catalog_.record_bucket(bucket);
  // The deletion that closed the bucket may never complete.
  while (has_error(result, ErrorCode::kBucketClosed)) {
    ZS_PROBE("bucket.closed_before_record");
    const Result<BucketCatalog::BucketPointer> current = co_await catalog_.reopen_bucket(bucket);
    if (current) {
      bucket = *current;
      result = co_await catalog_.record_bucket(bucket);
    } else {
      result = std::unexpected(current.error());
    }
  }
  if (result || result.error().code == ErrorCode::kNoSuchBucket) co_return {};
  co_return make_error(ErrorCode::kUnknownOutcome, "the bucket is not yet recorded on the drives: {}",
                       result.error().message);
}

Task<Result<void>> BucketManager::send_to_all_ranges(BucketCatalog::BucketPointer bucket, pb::RangeRequest request) {
  request.set_key(make_index_key(bucket->bucket_id(), ""));
  request.set_bucket_generation(bucket->generation());
  while (true) {
    ZS_CO_ASSIGN(const pb::RangeResponse response, co_await ranges_.send_request(request));
    if (!response.has_next_key()) co_return {};
    request.set_key(response.next_key());
  }
}

}  // namespace zonestore
