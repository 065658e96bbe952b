#include "range/replay_guard.h"

#include <algorithm>

#include "base/crc.h"

namespace zonestore {
namespace {

constexpr int kSigningTimeShift = 32;
constexpr uint32_t kWildcardFingerprint = UINT32_MAX;
// Covers kReplayRefusalDelay and the backoff of an SDK's first retries.
constexpr Duration kMaxRetryInterval = 5s;
constexpr Duration kMaxClockDisagreement = 1200ms;  // Signing times are truncated to seconds.
constexpr size_t kMaxRefusalCount = 1024;

// Of a staged body it covers the last piece.
uint32_t compute_fingerprint(const WriteFields& write) {
  const std::span<const uint32_t> crcs = write.get_chunk_crc32cs();
  return compute_crc32c({reinterpret_cast<const char*>(crcs.data()), crcs.size_bytes()},
                        static_cast<uint32_t>(write.body_offset));
}

bool is_signed_first_append(const WriteFields& write) {
  return write.signed_s != 0 && write.is_append && write.append_offset == 0;
}

bool has_wildcard_fingerprint(uint64_t stamp) { return static_cast<uint32_t>(stamp) == kWildcardFingerprint; }

}  // namespace

uint64_t advance_append_stamp(uint64_t stamp, const WriteFields& write) {
  const uint64_t time_bits = std::max<uint64_t>(stamp >> kSigningTimeShift, write.signed_s) << kSigningTimeShift;
  if (is_signed_first_append(write)) return time_bits | compute_fingerprint(write);
  return time_bits | static_cast<uint32_t>(stamp);
}

uint64_t raise_signing_time(uint64_t stamp, uint32_t signed_s) {
  return stamp == 0 ? 0 : std::max(stamp, (uint64_t{signed_s} << kSigningTimeShift) | static_cast<uint32_t>(stamp));
}

uint64_t widen_append_stamp(uint64_t stamp, std::chrono::milliseconds age) {
  return stamp != 0 && age >= 1s ? stamp | kWildcardFingerprint : stamp;
}

uint32_t get_min_signing_time(uint64_t stamp) {
  return static_cast<uint32_t>(stamp >> kSigningTimeShift) + (has_wildcard_fingerprint(stamp) ? 1 : 0);
}

bool matches_append_stamp(uint64_t stamp, const WriteFields& write) {
  if (!is_signed_first_append(write)) return false;
  const uint64_t latest_signed_s = stamp >> kSigningTimeShift;
  return write.signed_s < get_min_signing_time(stamp) ||
         (write.signed_s == latest_signed_s && compute_fingerprint(write) == static_cast<uint32_t>(stamp));
}

bool ReplayGuard::admit_attempt(const WriteFields& write, TimePoint now) {
  if (write.invocation_hash == 0) return false;
  if (refusals_.size() == kMaxRefusalCount) refusals_.pop_front();
  const TimePoint arrival_time = now - (write.transfer_ms * 1ms);
  const bool is_retry = std::ranges::any_of(refusals_, [&](const Refusal& refusal) {
    const Duration interval = arrival_time - refusal.time;
    const Duration signed_interval = (int64_t{write.signed_s} - refusal.signed_s) * 1s;
    return refusal.invocation_hash == write.invocation_hash &&
           std::min(interval, signed_interval) >= kReplayRefusalDelay && interval <= kMaxRetryInterval &&
           std::chrono::abs(arrival_time - refusal.arrival_time - signed_interval) <= kMaxClockDisagreement;
  });
  refusals_.push_back({write.invocation_hash, write.signed_s, arrival_time, now});
  return is_retry;
}

}  // namespace zonestore
