#include "range/late_request_rule.h"

#include <algorithm>

namespace zonestore {
namespace {

// A mark whose owner has a clock that is far ahead would delay its key, or its range, for that long.
constexpr int64_t kMaxClockLeadMs = 60'000;
// The reference time lags by the age of its readings. Within this lead, the local clock is the more exact one.
constexpr int64_t kMaxStartClockLeadMs = 2000;
// A signing time is truncated to a second, and a timely request is in transit for up to half of one.
constexpr int64_t kMaxTimelyOffsetMs = 1500;
// From the refused request's last byte. The margin covers the variation of its transit from the gateway to the owner.
constexpr Duration kMinRetryInterval = kLateRequestRefusalDelay - 100ms;
// From the refusal. Covers kLateRequestRefusalDelay and the backoff of an SDK's first retries.
constexpr Duration kMaxRetryInterval = 5s;
constexpr Duration kMaxClockDisagreement = 1200ms;
// Several DeleteObjects of 1,000 keys may be refused at once.
constexpr size_t kRefusalsPerGeneration = 16'384;
constexpr size_t kMaxRefusalsPerCall = 256;

int64_t get_bounded_time_ms(const Runtime& runtime, int64_t max_lead_ms) {
  const int64_t reference_ms = runtime.reference_time.get_upper_bound_ms(0, runtime.get_time());
  const int64_t time_ms = runtime.get_max_unix_time_ms();
  return reference_ms == 0 ? time_ms : std::min(time_ms, reference_ms + max_lead_ms);
}

// The signing time minus the time at which the request's first byte arrived.
int64_t get_clock_offset_ms(const RequestOrigin& origin, int64_t now_ms) {
  return (origin.signed_s * int64_t{1000}) - (now_ms - origin.head_age_ms);
}

bool is_retry(const RefusalLog::Attempt& attempt, const RefusalLog::Attempt& refused, Duration max_interval) {
  const Duration signed_interval = (int64_t{attempt.signed_s} - refused.signed_s) * 1s;
  return signed_interval > 0s && attempt.head_time - refused.end_time >= kMinRetryInterval &&
         attempt.head_time - refused.time <= max_interval &&
         std::chrono::abs(attempt.head_time - refused.head_time - signed_interval) <= kMaxClockDisagreement;
}

}  // namespace

int64_t get_mark_time_ms(const Runtime& runtime) { return get_bounded_time_ms(runtime, kMaxClockLeadMs); }

// Without the feature, the latest start is the time of the change.
int64_t get_start_time_ms(const Runtime& runtime, const ClusterVersion& version) {
  return is_feature_enabled(version, Feature::kRequestStartTimes) ? get_bounded_time_ms(runtime, kMaxStartClockLeadMs)
                                                                  : get_mark_time_ms(runtime);
}

// A mark from a clock that was ahead must not refuse short requests.
bool is_overtaken(const KeyMark& mark, int64_t head_age_ms, int64_t now_ms) {
  return std::min(mark.get_latest_start_ms(), now_ms) - (now_ms - head_age_ms) > kMinOvertakingLeadMs;
}

// A proxy may answer 504 and keep the client's connection, so an earlier request of that connection can be late.
// So can the request that made the change: a repeated append goes on to set its hold.
bool follows_on_connection(const RequestOrigin& origin, const KeyMark& mark) {
  return mark.connection_id != 0 && (origin.connection_id & kConnectionIdMask) == mark.connection_id &&
         origin.request_number > mark.request_number;
}

bool has_timely_signature(const RequestOrigin& origin, const KeyMark& mark, int64_t now_ms) {
  if (origin.signed_s == 0) return true;
  const int64_t offset_ms = get_clock_offset_ms(origin, now_ms);
  if (std::abs(offset_ms) <= kMaxTimelyOffsetMs) return true;
  if (offset_ms < 0 && origin.signed_s > std::max<int64_t>(mark.changed_ms / 1000, mark.max_signed_s)) return true;
  // The request may be the next one of a writer whose clock is visibly wrong.
  const bool is_writer_skewed = mark.clock_offset_ms < -1000 || mark.clock_offset_ms > 0;
  return is_writer_skewed && origin.signed_s >= mark.signed_s &&
         std::abs(offset_ms - mark.clock_offset_ms) <= kMaxTimelyOffsetMs;
}

KeyMark advance_mark(const KeyMark& previous, const RequestOrigin& origin, const Runtime& runtime,
                     const ClusterVersion& version) {
  const int64_t now_ms = get_mark_time_ms(runtime);
  const auto keep_recent = [&](uint32_t time_s) {
    return is_within_mark_lifetime(time_s * int64_t{1000}, now_ms - 1000) ? time_s : 0;
  };
  KeyMark mark{.changed_ms = std::max(now_ms, previous.changed_ms + 1),
               .connection_id = origin.connection_id & kConnectionIdMask,
               .request_number = origin.request_number,
               .signed_s = origin.signed_s,
               .max_signed_s = std::max(previous.max_signed_s, origin.signed_s),
               .replaced_s = keep_recent(previous.replaced_s),
               .md5_entry_s = keep_recent(previous.md5_entry_s),
               .md5_filter_s = keep_recent(previous.md5_filter_s)};
  if (mark.md5_filter_s != 0) mark.md5_filter = previous.md5_filter;
  if (origin.signed_s != 0) {
    mark.clock_offset_ms =
        static_cast<int32_t>(std::clamp<int64_t>(get_clock_offset_ms(origin, now_ms), INT32_MIN, INT32_MAX));
  }
  if (is_feature_enabled(version, Feature::kRequestStartTimes)) {
    // No request began in the future, whatever the clock of the previous mark showed.
    const int64_t max_start_ms = get_start_time_ms(runtime, version);
    const int64_t start_ms =
        std::clamp(previous.get_latest_start_ms(), max_start_ms - origin.head_age_ms, max_start_ms);
    const int64_t lag_ms = std::clamp<int64_t>(mark.changed_ms - start_ms, 0, kMarkLifetimeMs);
    mark.start_lag_ms = static_cast<uint32_t>(lag_ms - (lag_ms % kStartLagUnitMs));
  }
  return mark;
}

bool RefusalLog::admit_retry(uint64_t call_hash, const Attempt& attempt, bool may_be_slow) {
  uint32_t first_signed_s = 0;
  const auto is_repeated = [&](const Attempt& refused) {
    if (is_retry(attempt, refused, kMaxRetryInterval)) return true;
    if (!may_be_slow || !is_retry(attempt, refused, kMarkLifetimeMs * 1ms)) return false;
    if (first_signed_s == 0) first_signed_s = refused.signed_s;
    return refused.signed_s != first_signed_s;
  };
  for (const RefusalMap* map : {&refusals_, &older_refusals_}) {
    const auto entry = map->find(call_hash);
    if (entry != map->end() && std::ranges::any_of(entry->second, is_repeated)) return true;
  }
  if (++refusal_count_ > kRefusalsPerGeneration) {
    older_refusals_ = std::exchange(refusals_, {});
    refusal_count_ = 1;
  }
  std::vector<Attempt>& attempts = refusals_[call_hash];
  if (attempts.size() == kMaxRefusalsPerCall) attempts.erase(attempts.begin());
  attempts.push_back(attempt);
  return false;
}

}  // namespace zonestore
