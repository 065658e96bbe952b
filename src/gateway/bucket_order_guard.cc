#include "gateway/bucket_order_guard.h"

namespace zonestore {
namespace {

RequestOrigin get_origin(const Caller* caller) {
  RequestOrigin origin;
  if (const RequestTiming* timing = caller != nullptr ? caller->get_timing() : nullptr) timing->fill_origin(origin);
  return origin;
}

}  // namespace

std::string BucketOrderGuard::make_mark(std::string_view previous_mark, const Caller* caller) const {
  const ClusterVersion version = view_.get_cluster_version();
  if (!is_feature_enabled(version, Feature::kRequestStartTimes)) return {};
  return std::string(
      encode_mark(advance_mark(decode_mark(previous_mark), get_origin(caller), runtime_, version)).view());
}

Result<void> BucketOrderGuard::check_order(const pb::Bucket& bucket, const Caller* caller) {
  if (caller == nullptr) return {};
  const RequestOrigin origin = get_origin(caller);
  const KeyMark mark = decode_mark(bucket.mark());
  if (is_overtaken(mark, origin.head_age_ms, get_start_time_ms(runtime_, view_.get_cluster_version())))
    return make_error(ErrorCode::kPossiblyLate, "a later request changed the bucket while this one was in progress");
  // The retry may reach another thread, which lacks the refusal. So a clock that is ahead is never refused, and one
  // that is behind only until it shows the time of the change.
  if (origin.is_prompt || follows_on_connection(origin, mark) || origin.signed_s >= mark.get_latest_start_ms() / 1000 ||
      has_timely_signature(origin, mark, get_mark_time_ms(runtime_)))
    return {};
  const TimePoint now = runtime_.get_time();
  const RefusalLog::Attempt attempt{origin.signed_s, now - (origin.head_age_ms * 1ms), now - (origin.end_age_ms * 1ms),
                                    now};
  if (refusals_.admit_retry(bucket.bucket_id() ^ caller->get_credential_hash(), attempt, /*may_be_slow=*/true))
    return {};
  return make_error(ErrorCode::kPossiblyLate, "the request may have been sent before a change of its bucket");
}

Task<Result<void>> BucketOrderGuard::report_error(Error error, const Caller* caller) {
  if (error.code != ErrorCode::kPossiblyLate || caller == nullptr) co_return std::unexpected(std::move(error));
  co_return co_await refuse_late_request(runtime_, caller->get_timing(), std::move(error.message));
}

}  // namespace zonestore
