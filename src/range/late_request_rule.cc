#include "range/late_request_rule.h"

#include <algorithm>

namespace zonestore {
namespace {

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

// The signing time minus the time at which a request with that age arrived.
int64_t get_clock_offset_ms(const RequestOrigin& origin, uint32_t age_ms, int64_t now_ms) {
  return (origin.signed_s * int64_t{1000}) - (now_ms - age_ms);
}

bool is_retry(const RefusalLog::Attempt& attempt, const RefusalLog::Attempt& refused, Duration max_interval) {
  const Duration signed_interval = (int64_t{attempt.signed_s} - refused.signed_s) * 1s;
  return signed_interval > 0s && attempt.head_time - refused.end_time >= kMinRetryInterval &&
         attempt.head_time - refused.time <= max_interval &&
         std::chrono::abs(attempt.head_time - refused.head_time - signed_interval) <= kMaxClockDisagreement;
}

}  // namespace

// A proxy may answer 504 and keep the client's connection, so an earlier request of that connection can be late.
// So can the request that made the change: a repeated append goes on to set its hold.
bool follows_on_connection(const RequestOrigin& origin, const KeyMark& mark) {
  return mark.connection_id != 0 && (origin.connection_id & kConnectionIdMask) == mark.connection_id &&
         origin.request_number > mark.request_number;
}

bool has_timely_signature(const RequestOrigin& origin, const KeyMark& mark, int64_t now_ms) {
  if (origin.signed_s == 0) return true;
  // If the key has changed since the head arrived, the client may have given up during the body.
  const bool is_overtaken = mark.changed_ms > now_ms - origin.head_age_ms;
  const int64_t offset_ms = get_clock_offset_ms(origin, is_overtaken ? origin.end_age_ms : origin.head_age_ms, now_ms);
  if (std::abs(offset_ms) <= kMaxTimelyOffsetMs) return true;
  if (offset_ms < 0 && origin.signed_s > std::max<int64_t>(mark.changed_ms / 1000, mark.max_signed_s)) return true;
  // The request may be the next one of a writer whose clock is visibly wrong.
  const bool is_writer_skewed = mark.clock_offset_ms < -1000 || mark.clock_offset_ms > 0;
  return is_writer_skewed && origin.signed_s >= mark.signed_s &&
         std::abs(offset_ms - mark.clock_offset_ms) <= kMaxTimelyOffsetMs;
}

KeyMark advance_mark(const KeyMark& previous, const RequestOrigin& origin, int64_t now_ms) {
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
    mark.clock_offset_ms = static_cast<int32_t>(
        std::clamp<int64_t>(get_clock_offset_ms(origin, origin.head_age_ms, now_ms), INT32_MIN, INT32_MAX));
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
