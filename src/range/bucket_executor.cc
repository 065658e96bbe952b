#include "range/bucket_executor.h"

#include <algorithm>
#include <deque>

#include "base/probe.h"
#include "range/keep_rules.h"
#include "range/object_queries.h"

namespace zonestore {
namespace {

// The records of one request commit together, so they must fit in the free zones of a full cluster. LifecycleWorker
// aborts the other uploads of a deleted bucket.
constexpr size_t kMaxForgottenUploadCount = 64;

}  // namespace

Result<void> check_bucket_is_open(const CommittedState& state, const RangeCall& call) {
  if (!state.is_bucket_closed(get_bucket_id(call.get_key()), call.get_bucket_generation())) return {};
  return make_error(ErrorCode::kBucketClosed, "generation={} of the bucket is closed", call.get_bucket_generation());
}

Task<> BucketExecutor::execute_operation(RangeOperation& operation) {
  Result<void> status = operation.store_response(co_await execute_request(*operation.get_call().request));
  if (status) {
    operation.finish({});
  } else {
    co_await operation.confirm_answer(log_, std::move(status));
  }
}

Task<Result<pb::RangeResponse>> BucketExecutor::execute_request(const pb::RangeRequest& request) {
  if (request.has_close_bucket()) return close_bucket(request);
  return request.has_forget_bucket() ? forget_bucket(request) : fence_expirations(request);
}

Result<void> BucketExecutor::check_expiration_fence(const RangeCall& call) const {
  if (call.request == nullptr || !call.request->has_expiration_settings_version()) return {};
  const uint64_t version = call.request->expiration_settings_version();
  const auto fence = min_settings_versions_.find(get_bucket_id(call.get_key()));
  if (fence == min_settings_versions_.end() || version >= fence->second) return {};
  return make_error(ErrorCode::kConflict, "the lifecycle rules of settings_version={} were replaced", version);
}

Task<Result<pb::RangeResponse>> BucketExecutor::close_bucket(const pb::RangeRequest& request) {
  pb::RangeResponse response;
  pb::KeyInterval keys = get_bucket_keys(request, response);
  ZS_CO_ASSIGN(const std::string checked_end, co_await check_bucket_is_empty(keys, kMaxSkippedKeyCount));
  if (checked_end != keys.end()) {
    keys.set_end(checked_end);
    response.set_next_key(checked_end);
  }

  // Closing takes effect before it commits, so that no write follows the second check. If that check fails, the next
  // request reopens the bucket by incrementing its generation.
  std::vector<LogWrite> writes(1);
  pb::LogRecord& record = writes.front().record.get_or_create_message();
  record.mutable_closed_bucket()->set_bucket_id(get_bucket_id(request.key()));
  record.mutable_closed_bucket()->set_generation(request.bucket_generation());
  state_.close_bucket(record.closed_bucket());
  ZS_CO_TRY(co_await log_.commit_records(std::move(writes)));
  ZS_PROBE("bucket.closed");
  ZS_CO_TRY(co_await check_bucket_is_empty(keys, /*max_skipped_count=*/SIZE_MAX));
  co_return response;
}

Task<Result<pb::RangeResponse>> BucketExecutor::forget_bucket(const pb::RangeRequest& request) {
  pb::RangeResponse response;
  const pb::KeyInterval keys = get_bucket_keys(request, response);
  // The tombstones guard a later bucket of the same name, unless their space matters.
  bool discards_tombstones = false;
  if (checkpointer_.has_many_deleted_trips()) {
    const auto visit_deleted = [&](std::string_view key) {
      discards_tombstones = !get_object_key(key).empty();
      return !discards_tombstones;
    };
    ZS_CO_TRY(co_await state_.read_index([&] {
      return state_.get_index().scan_objects(
          keys, [](std::string_view, const pb::ObjectInfo&) { return true; }, visit_deleted);
    }));
  }
  std::vector<LogWrite> writes;
  std::deque<std::string> upload_keys;
  ZS_CO_TRY(co_await state_.read_index([&] {
    writes = std::vector<LogWrite>(1);
    const auto drop_upload = [&](std::string_view key, const pb::UploadInfo& upload) {
      LogRecord& record = writes.emplace_back().record;
      record.key = upload_keys.emplace_back(key);
      *record.get_or_create_message().add_drop_streams() = upload.id();
      return writes.size() <= kMaxForgottenUploadCount;
    };
    size_t entry_count = 0;
    return state_.get_index().scan_uploads(keys, drop_upload, [&](std::string_view, StreamId id) {
      if (++entry_count > kMaxSkippedKeyCount) return UploadStep::kStop;
      return id.stream == 0 ? UploadStep::kVisit : UploadStep::kSkipVersion;
    });
  }));
  if (get_object_key(request.key()).empty()) {
    writes.front().record.key = request.key();
    writes.front().record.get_or_create_message().set_remove_object(0);
  }
  pb::ClosedBucket& bucket = *writes.front().record.get_or_create_message().mutable_closed_bucket();
  bucket.set_bucket_id(get_bucket_id(request.key()));
  bucket.set_is_deleted(discards_tombstones);
  // The undelivered events still need the bucket's name and its predecessors.
  if (pb::BucketPolicy policy = state_.get_bucket_policy(bucket.bucket_id()); policy.has_events()) {
    policy.set_settings_version(UINT64_MAX);
    const auto predecessor_ids = policy.events().predecessor_bucket_ids();
    policy.clear_events();
    if (!predecessor_ids.empty()) *policy.mutable_events()->mutable_predecessor_bucket_ids() = predecessor_ids;
    *writes.front().record.get_or_create_message().mutable_bucket_policy() = std::move(policy);
  }
  ZS_CO_TRY(co_await log_.commit_records(std::move(writes)));
  co_return response;
}

// The fence needs no record: a later owner reads the rules from etcd before each of its expirations.
Task<Result<pb::RangeResponse>> BucketExecutor::fence_expirations(const pb::RangeRequest& request) {
  pb::RangeResponse response;
  get_bucket_keys(request, response);
  uint64_t& min_version = min_settings_versions_[get_bucket_id(request.key())];
  min_version = std::max(min_version, request.fence_expirations());
  const uint64_t bucket_id = get_bucket_id(request.key());
  if (request.has_bucket_policy() &&
      request.fence_expirations() > state_.get_bucket_policy(bucket_id).settings_version()) {
    if (!is_feature_enabled(root_store_.get_cluster_version(), Feature::kKeptObjects))
      co_return make_error(ErrorCode::kUnavailable, "the range has not yet learned of the upgrade's finalization");
    std::vector<LogWrite> writes(1);
    *writes.front().record.get_or_create_message().mutable_bucket_policy() = request.bucket_policy();
    ZS_CO_TRY(co_await log_.commit_records(std::move(writes)));
  }
  if (!co_await log_.wait_for_commit(log_.get_next_lsn() - 1))
    co_return make_error(ErrorCode::kNotOwner, "the range has moved to another owner");
  ZS_CO_TRY(co_await log_.confirm_ownership());
  co_return response;
}

Task<Result<std::string>> BucketExecutor::check_bucket_is_empty(const pb::KeyInterval& keys, size_t max_skipped_count) {
  return state_.read_index([this, &keys, max_skipped_count]() -> Result<std::string> {
    bool is_empty = true;
    const auto visit_object = [&](std::string_view key, const pb::ObjectInfo&) {
      is_empty = get_object_key(key).empty();
      return is_empty;
    };
    std::string checked_end = keys.end();
    size_t skipped_count = 0;
    const auto visit_skipped = [&](std::string_view key) {
      if (++skipped_count <= max_skipped_count) return true;
      checked_end = key;
      return false;
    };
    ZS_TRY(state_.get_index().scan_objects(keys, visit_object, visit_skipped));
    if (!is_empty) return make_error(ErrorCode::kBucketNotEmpty, "the bucket is not empty");
    return check_no_kept_objects(state_.get_index(), make_interval(keys.start(), checked_end), max_skipped_count,
                                 runtime_.get_min_unix_time_ms());
  });
}

// Returns this range's keys of the request's bucket, from the request's key. Sets next_key if the bucket has more.
pb::KeyInterval BucketExecutor::get_bucket_keys(const pb::RangeRequest& request, pb::RangeResponse& response) const {
  return narrow_to_range(interval_, request.key(), get_prefix_end(request.key().substr(0, kBucketIdSize)), response);
}

}  // namespace zonestore
