#include "range/replay_guard.h"

#include <algorithm>

#include "base/crc.h"

namespace zonestore {
namespace {

constexpr int kSigningTimeShift = 32;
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

}  // namespace

uint64_t advance_append_stamp(uint64_t stamp, const WriteFields& write) {
  const uint64_t time_bits = std::max<uint64_t>(stamp >> kSigningTimeShift, write.signed_s) << kSigningTimeShift;
  return time_bits | (is_signed_first_append(write) ? compute_fingerprint(write) : static_cast<uint32_t>(stamp));
}

uint64_t raise_signing_time(uint64_t stamp, uint32_t signed_s) {
  return stamp == 0 ? 0 : std::max(stamp, (uint64_t{signed_s} << kSigningTimeShift) | static_cast<uint32_t>(stamp));
}

bool matches_append_stamp(uint64_t stamp, const WriteFields& write) {
  if (!is_signed_first_append(write)) return false;
  const uint64_t latest_signed_s = stamp >> kSigningTimeShift;
  return write.signed_s < latest_signed_s ||
         (write.signed_s == latest_signed_s && compute_fingerprint(write) == static_cast<uint32_t>(stamp));
}

bool ReplayGuard::admit_attempt(const WriteFields& write, TimePoint now) {
  if (write.invocation_hash == 0) return false;
  while (!refusals_.empty() &&
         (refusals_.size() >= kMaxRefusalCount || now - refusals_.front().time > kMaxRetryInterval)) {
    refusals_.pop_front();
  }
  const bool is_retry = std::ranges::any_of(refusals_, [&](const Refusal& refusal) {
    const Duration interval = now - refusal.time;
    const Duration signed_interval = (int64_t{write.signed_s} - refusal.signed_s) * 1s;
    return refusal.invocation_hash == write.invocation_hash &&
           std::min(interval, signed_interval) >= kReplayRefusalDelay &&
           std::chrono::abs(interval - signed_interval) <= kMaxClockDisagreement;
  });
  refusals_.push_back({write.invocation_hash, write.signed_s, now});
  return is_retry;
}

}  // namespace zonestore
