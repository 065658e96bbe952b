#include "gateway/request_timing.h"

#include <algorithm>

#include "base/metrics.h"
#include "range/late_request_rule.h"

namespace zonestore {
namespace {

// No practical client times out and continues elsewhere sooner.
constexpr Duration kMinHarmfulDelay = 500ms;
constexpr Duration kMaxCurrentSignatureAge = 1100ms;  // A signing time is truncated to a second.

bool has_slow_transfer(const RequestTiming::Arrival& arrival) {
  return arrival.end_time - arrival.head_time >= kMinHarmfulDelay;
}

// Whatever the client's clock, a request's delay is no longer than its own connection was idle.
bool is_prompt(const RequestTiming::Arrival& arrival) {
  return arrival.previous_response_time && arrival.head_time - *arrival.previous_response_time < kMinHarmfulDelay &&
         !has_slow_transfer(arrival);
}

bool has_current_signature(const Runtime& runtime, const RequestTiming::Arrival& arrival) {
  const Duration head_unix_time = (runtime.get_unix_time_ms() * 1ms) - (runtime.get_time() - arrival.head_time);
  const Duration age = head_unix_time - (arrival.signed_s * 1s);
  return !arrival.is_presigned && age > -kMaxCurrentSignatureAge && age + arrival.clock_lead < kMaxCurrentSignatureAge;
}

void count_wait(const char* reason) {
  get_counter("zonestore_gateway_late_request_waits_total",
              "Mutations that might have undone a later one, and so waited for their client's close or were refused.",
              {{"reason", reason}})
      .Increment();
}

}  // namespace

RequestTiming::RequestTiming(Runtime& runtime, const Arrival& arrival)
    : runtime_(runtime),
      arrival_(arrival),
      is_prompt_(is_prompt(arrival)),
      appears_delayed_(!is_prompt_ && (has_slow_transfer(arrival) || !has_current_signature(runtime, arrival))) {}

void RequestTiming::fill_origin(RequestOrigin& origin) const {
  const auto get_age_ms = [&](TimePoint time) {
    const auto age = std::chrono::ceil<std::chrono::milliseconds>(runtime_.get_time() - time);
    return static_cast<uint32_t>(std::clamp<int64_t>(age.count(), 0, INT32_MAX));
  };
  const auto& response_time = arrival_.previous_response_time;
  origin = {.connection_id = arrival_.connection_id,
            .request_number = arrival_.request_number,
            .signed_s = arrival_.is_presigned ? 0 : static_cast<uint32_t>(arrival_.signed_s),
            .head_age_ms = get_age_ms(arrival_.head_time - arrival_.buffering_time),
            .end_age_ms = get_age_ms(arrival_.end_time),
            .response_age_ms = response_time ? get_age_ms(*response_time) : RequestOrigin::kUnknownAge,
            .bucket_created_s = origin.bucket_created_s,
            .is_presigned = arrival_.is_presigned,
            .is_prompt = is_prompt_,
            .appears_delayed = appears_delayed_,
            .write_source = origin.write_source};
  if (!arrival_.always_closes_early) return;
  // A URL whose time followed the request's first byte by more than the clocks' tolerance is from one that is ahead.
  const int64_t url_age_ms = runtime_.get_max_unix_time_ms() - (arrival_.signed_s * 1000);
  origin.has_url_age =
      url_age_ms + (kMaxCurrentSignatureAge / 1ms) >= origin.head_age_ms && url_age_ms < kMarkLifetimeMs;
  if (origin.has_url_age)
    origin.response_age_ms = static_cast<uint32_t>(std::max<int64_t>(url_age_ms, origin.head_age_ms));
}

bool RequestTiming::may_be_abandoned() const {
  return !is_prompt_ && !has_awaited_close_ && (arrival_.may_close_early || runtime_.get_time() < close_deadline_);
}

Task<> RequestTiming::wait_for_close() {
  if (!may_be_abandoned()) co_return;
  if (runtime_.get_time() < close_deadline_) {
    count_wait("close");
    co_await runtime_.sleep_until(close_deadline_);
  }
  has_awaited_close_ = true;
}

Task<> RequestTiming::wait_before_refusal() {
  count_wait("refusal");
  if (!refusal_time_) refusal_time_ = runtime_.get_time() + kLateRequestRefusalDelay;
  co_await runtime_.sleep_until(*refusal_time_);
}

Task<Result<void>> refuse_late_request(Runtime& runtime, RequestTiming* timing, std::string reason) {
  if (timing != nullptr) {
    co_await timing->wait_before_refusal();
  } else {
    co_await runtime.sleep_for(kLateRequestRefusalDelay);
  }
  co_return make_error(ErrorCode::kFenced, "{}; sign it again within 4 s, or correct the client's clock", reason);
}

}  // namespace zonestore
