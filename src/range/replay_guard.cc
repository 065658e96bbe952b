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
  const uint32_t signed_s = write.signed_s;
  if (!is_signed_first_append(write)) return raise_signing_time(stamp, signed_s);
  if (matches_append_stamp(stamp, write)) return stamp;
  return (uint64_t{signed_s} << kSigningTimeShift) | compute_fingerprint(write);
}

uint64_t raise_signing_time(uint64_t stamp, uint32_t signed_s) {
  return stamp == 0 ? 0 : std::max(stamp, (uint64_t{signed_s} << kSigningTimeShift) | static_cast<uint32_t>(stamp));
}

bool matches_append_stamp(uint64_t stamp, const WriteFields& write) {
  return is_signed_first_append(write) && write.signed_s <= stamp >> kSigningTimeShift &&
         compute_fingerprint(write) == static_cast<uint32_t>(stamp);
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
