#include "gateway/bucket_manager.h"

#include <set>

#include "base/probe.h"
#include "cluster/coordinator_keys.h"
#include "protocol/bucket_policy.h"
#include "protocol/keys.h"
#include "protocol/state_token.h"

namespace zonestore {
namespace {

constexpr uint64_t kMaxConcurrentRangeRequests = 32;
constexpr Duration kDomainCheckInterval = 100ms;
// Lifecycle rules free space, so they may use a full cluster's reserve. Together they stay within half of the margin
// that a checkpoint leaves in its segment.
constexpr uint64_t kZoneBytesPerLifecycleByte = 12;

bool sets_lifecycle_rules(const pb::BucketSettings& current, const pb::BucketSettings& changed) {
  return !changed.lifecycle_rules().empty() &&
         !std::ranges::equal(current.lifecycle_rules(), changed.lifecycle_rules(), {},
                             &pb::LifecycleRule::SerializeAsString, &pb::LifecycleRule::SerializeAsString);
}

pb::KeyInterval get_bucket_interval(const pb::Bucket& bucket) {
  const std::string start = make_index_key(bucket.bucket_id(), "");
  return make_interval(start, get_prefix_end(start));
}

uint64_t compute_state_token(const pb::Bucket& bucket) {
  return ((bucket.bucket_id() + bucket.settings_version()) << 1) | 1;
}

// For a change that etcd has committed. `completion` is the result of the steps after that.
Result<void> make_change_result(const Result<void>& completion) {
  if (completion || completion.error().code == ErrorCode::kNoSuchBucket) return {};
  return make_error(ErrorCode::kUnknownOutcome, "the ranges have not confirmed the change of the bucket: {}",
                    completion.error().message);
}

}  // namespace

Task<Result<void>> BucketManager::create_bucket(std::string name, pb::BucketSettings settings, const Caller* caller) {
  co_await wait_for_close(caller);
  const auto check_caller = [&] { return incarnation_.check_caller(caller); };
  while (true) {
    const Result<BucketCatalog::BucketPointer> existing = co_await catalog_.load_bucket(name);
    if (has_error(existing, ErrorCode::kNoSuchBucket)) {
      ZS_CO_TRY(co_await admit_definition(kCatalogBucketId, name.size() + settings.ByteSizeLong()));
      const Result<BucketCatalog::BucketPointer> created = co_await catalog_.create_bucket(
          name, settings, order_guard_.make_mark(/*previous_mark=*/"", caller), check_caller);
      if (has_error(created, ErrorCode::kConflict)) continue;
      ZS_CO_TRY(created);
      co_return make_change_result(co_await record_bucket(*created));
    }
    ZS_CO_TRY(existing);
    // This also cancels a delayed deletion, which must not follow the success that the client gets.
    const Result<void> recorded = co_await record_bucket(*existing);
    if (has_error(recorded, ErrorCode::kNoSuchBucket)) continue;
    ZS_CO_TRY(recorded);
    co_return make_error(ErrorCode::kAlreadyExists, "bucket {} already exists", name);
  }
}

Task<Result<BucketCatalog::BucketPointer>> BucketManager::get_bucket(std::string name) {
  ZS_CO_ASSIGN(const auto bucket, co_await catalog_.load_bucket(std::move(name)));
  if (!catalog_.has_recorded_settings(*bucket)) ZS_CO_TRY(co_await record_bucket(bucket));
  co_return bucket;
}

Task<Result<void>> BucketManager::update_bucket(std::string name, std::function<void(pb::BucketSettings&)> modify,
                                                const Caller* caller, std::optional<uint64_t> state_token) {
  co_await wait_for_close(caller);
  ZS_CO_ASSIGN(const auto current, co_await catalog_.load_bucket(name, /*is_hint=*/true));
  ZS_CO_TRY(check_state_token(state_token, compute_state_token(*current)));
  pb::BucketSettings settings = current->settings();
  modify(settings);
  std::optional<int64_t> webhook_fence;
  if (has_unresolved_rules(settings)) {
    ZS_CO_ASSIGN(webhook_fence, co_await webhooks_.claim_webhooks(settings));
    ZS_CO_ASSIGN(const std::vector<uint64_t> predecessor_ids, co_await predecessors_.list_bucket_ids(name));
    settings.mutable_events()->mutable_predecessor_bucket_ids()->Assign(predecessor_ids.begin(), predecessor_ids.end());
    modify = [set_rules = std::move(modify), events = settings.events()](pb::BucketSettings& changed) {
      set_rules(changed);
      *changed.mutable_events()->mutable_rules() = events.rules();
      *changed.mutable_events()->mutable_predecessor_bucket_ids() = events.predecessor_bucket_ids();
    };
  }
  std::optional<uint64_t> max_lifecycle_bytes;
  if (settings.ByteSizeLong() > current->settings().ByteSizeLong()) {
    const Result<void> admitted = co_await admit_definition(current->bucket_id(), settings.ByteSizeLong());
    if (has_error(admitted, ErrorCode::kNoSpace) && sets_lifecycle_rules(current->settings(), settings)) {
      max_lifecycle_bytes = targets_.get_zones().get_zone_capacity_bytes() / kZoneBytesPerLifecycleByte;
    } else {
      ZS_CO_TRY(admitted);
    }
  }
  ZS_CO_TRY(co_await check_failure_domains(current->bucket_id()));
  pb::Bucket previous;
  const auto modify_bucket = [&](pb::Bucket& changed) {
    previous = changed;
    modify(*changed.mutable_settings());
    changed.set_mark(order_guard_.make_mark(previous.mark(), caller));
  };
  const auto check_change = [&]() -> Result<void> {
    ZS_TRY(check_state_token(state_token, compute_state_token(previous)));
    ZS_TRY(incarnation_.check_caller(caller));
    return order_guard_.check_order(previous, caller);
  };
  const auto updated = co_await catalog_.update_settings(std::move(name), modify_bucket, check_change,
                                                         max_lifecycle_bytes, webhook_fence);
  if (!updated) co_return co_await order_guard_.report_error(updated.error(), caller);
  const BucketCatalog::BucketPointer& bucket = *updated;
  Result<void> completion = co_await record_bucket(bucket);
  // Also if the rules are the same, because this may be the retry of the request that changed them.
  if (completion) completion = co_await fence_expirations(bucket);
  co_return make_change_result(completion);
}

Task<Result<void>> BucketManager::delete_bucket(std::string name, const Caller* caller) {
  co_await wait_for_close(caller);
  const TimePoint deadline = environment_.runtime.get_time() + kRequestHoldTimeout;
  while (environment_.runtime.get_time() < deadline) {
    ZS_CO_ASSIGN(const auto bucket, co_await catalog_.load_bucket(name));
    ZS_CO_TRY(co_await check_failure_domains(bucket->bucket_id()));
    pb::RangeRequest request;
    request.set_bucket_generation(bucket->generation());
    request.set_close_bucket(true);
    Result<void> closed = co_await check_bucket_is_empty(*bucket);
    if (closed) closed = co_await send_to_ranges(get_bucket_interval(*bucket), request);
    // The next request would reopen the earlier ranges too, but an outage may prevent that by then.
    if (has_error(closed, ErrorCode::kBucketNotEmpty)) co_await record_bucket(bucket);
    ZS_CO_TRY(closed);
    ZS_CO_TRY(co_await predecessors_.record_backlog(*bucket));
    const auto check_removal = [&](const pb::Bucket& stored) -> Result<void> {
      ZS_TRY(incarnation_.check_caller(caller));
      return order_guard_.check_order(stored, caller);
    };
    const Result<void> removed = co_await catalog_.remove_bucket(bucket, check_removal);
    if (has_error(removed, ErrorCode::kConflict)) continue;
    if (!removed) co_return co_await order_guard_.report_error(removed.error(), caller);
    ZS_PROBE("bucket.removed");
    request.set_forget_bucket(true);
    co_await send_to_ranges(get_bucket_interval(*bucket), request);
    co_return {};
  }
  co_return make_error(ErrorCode::kUnavailable, "other requests keep reopening bucket {}", name);
}

Task<Result<void>> BucketManager::check_bucket_is_empty(const pb::Bucket& bucket) {
  pb::RangeRequest request;
  request.set_bucket_generation(UINT64_MAX);  // An earlier attempt may have closed the bucket.
  request.mutable_list()->set_prefix_length(kBucketIdSize);
  request.mutable_list()->set_max_count(1);
  return send_to_ranges(get_bucket_interval(bucket), request);
}

Task<> BucketManager::refresh_buckets(Duration interval) {
  TaskScope scope;
  // Preflights use only the cache, which therefore must not wait for the requests below.
  scope.spawn([&]() -> Task<> {
    while (true) {
      co_await catalog_.refresh_cache();
      co_await environment_.runtime.sleep_for(interval);
    }
  });
  std::set<std::pair<uint64_t, uint64_t>> recorded_versions;
  while (true) {
    const auto previous_versions = std::exchange(recorded_versions, {});
    for (const BucketCatalog::BucketPointer& bucket : catalog_.list_cached_buckets()) {
      if (!owns_definition(bucket->bucket_id())) continue;
      const std::pair version(bucket->bucket_id(), bucket->settings_version());
      if (!previous_versions.contains(version)) {
        if (!co_await record_bucket(bucket)) continue;
        if (make_bucket_policy(*bucket) && !co_await fence_expirations(bucket)) continue;
      }
      recorded_versions.insert(version);
    }
    if (owns_definition(kCatalogBucketId)) co_await finish_deletions();
    co_await environment_.runtime.sleep_for(interval);
  }
}

Task<Result<void>> BucketManager::finish_deletions() {
  ZS_CO_ASSIGN(const auto cleanups, co_await environment_.coordinator.read_prefix(kBucketCleanupKeyPrefix));
  pb::RangeRequest request;
  request.set_forget_bucket(true);
  for (const CoordinatorEntry& cleanup : cleanups) {
    const std::string end_key = get_prefix_end(cleanup.value.substr(0, kBucketIdSize));
    ZS_CO_TRY(co_await send_to_ranges(make_interval(cleanup.value, end_key), request));
    ZS_CO_TRY(co_await environment_.coordinator.commit_transaction({.writes = {{.key = cleanup.key}}}));
  }
  co_return {};
}

bool BucketManager::owns_definition(uint64_t bucket_id) const {
  const RangeRoute* route = view_.find_route(make_index_key(bucket_id, ""));
  return route != nullptr && route->owner_address == environment_.transport.get_address();
}

Task<Result<void>> BucketManager::admit_definition(uint64_t bucket_id, size_t byte_count) {
  pb::RangeRequest request;
  request.set_key(make_index_key(bucket_id, ""));
  request.set_admit_metadata(byte_count);
  ZS_CO_TRY(co_await ranges_.send_request(request));
  co_return {};
}

Task<Result<void>> BucketManager::check_failure_domains(uint64_t bucket_id) {
  const TimePoint deadline = environment_.runtime.get_time() + kRequestHoldTimeout;
  while (!targets_.get_zones().can_place_segment(pb::ZONE_CLASS_LOG) &&
         !targets_.get_zones().lacks_zones(pb::ZONE_CLASS_LOG)) {
    if (environment_.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable,
                           "a change of bucket_id={:016x} needs responsive targets in three failure domains",
                           bucket_id);
    }
    co_await environment_.runtime.sleep_for(kDomainCheckInterval);
  }
  co_return {};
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
  if (result || result.error().code == ErrorCode::kNoSuchBucket) co_return result;
  co_return make_error(ErrorCode::kUnavailable, "the bucket is not yet recorded on the drives: {}",
                       result.error().message);
}

Task<Result<void>> BucketManager::fence_expirations(BucketCatalog::BucketPointer bucket) {
  pb::RangeRequest request;
  request.set_fence_expirations(bucket->settings_version());
  if (std::optional<pb::BucketPolicy> policy = make_bucket_policy(*bucket))
    *request.mutable_bucket_policy() = *std::move(policy);
  Semaphore slots(kMaxConcurrentRangeRequests);
  Result<void> result;
  TaskScope scope;
  // The map only divides the work: the ranges' answers decide when an interval is covered.
  for (pb::KeyInterval remainder = get_bucket_interval(*bucket); result;) {
    const RangeRoute* route = view_.find_route(remainder.start());
    const pb::KeyInterval interval = route == nullptr ? remainder : intersect_intervals(remainder, route->interval);
    Semaphore::Permit slot = co_await slots.acquire();
    scope.spawn([&, interval, slot = std::move(slot)]() -> Task<> {
      if (Result<void> sent = co_await send_to_ranges(interval, request); !sent) result = std::move(sent);
    });
    if (interval.end() == remainder.end()) break;
    remainder.set_start(interval.end());
  }
  co_await scope.join_tasks();
  co_return result;
}

Task<Result<void>> BucketManager::send_to_ranges(pb::KeyInterval interval, pb::RangeRequest request) {
  request.set_key(interval.start());
  while (true) {
    ZS_CO_ASSIGN(const pb::RangeResponse response, co_await ranges_.send_request(request));
    if (!response.entries().end_offsets().empty())
      co_return make_error(ErrorCode::kBucketNotEmpty, "the bucket is not empty");
    if (!response.has_next_key() || !contains_key(interval, response.next_key())) co_return {};
    request.set_key(response.next_key());
  }
}

}  // namespace zonestore
