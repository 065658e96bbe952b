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
uint32_t compute_fingerprint(const pb::BodyChunks& body) {
  const std::string_view checksums(reinterpret_cast<const char*>(body.crc32cs().data()),
                                   body.crc32cs_size() * sizeof(uint32_t));
  return compute_crc32c(checksums, static_cast<uint32_t>(body.offset()));
}

bool is_signed_first_append(const pb::WriteTarget& target) {
  return target.signed_s() != 0 && target.has_append_offset() && target.append_offset() == 0;
}

}  // namespace

uint64_t advance_append_stamp(uint64_t stamp, const pb::WriteOperation& write) {
  const uint32_t signed_s = write.target().signed_s();
  if (!is_signed_first_append(write.target())) return raise_signing_time(stamp, signed_s);
  if (matches_append_stamp(stamp, write)) return stamp;
  return (uint64_t{signed_s} << kSigningTimeShift) | compute_fingerprint(write.body());
}

uint64_t raise_signing_time(uint64_t stamp, uint32_t signed_s) {
  return stamp == 0 ? 0 : std::max(stamp, (uint64_t{signed_s} << kSigningTimeShift) | static_cast<uint32_t>(stamp));
}

bool matches_append_stamp(uint64_t stamp, const pb::WriteOperation& write) {
  return is_signed_first_append(write.target()) && write.target().signed_s() <= stamp >> kSigningTimeShift &&
         compute_fingerprint(write.body()) == static_cast<uint32_t>(stamp);
}

bool ReplayGuard::admit_attempt(const pb::WriteTarget& target, TimePoint now) {
  if (target.invocation_hash() == 0) return false;
  while (!refusals_.empty() &&
         (refusals_.size() >= kMaxRefusalCount || now - refusals_.front().time > kMaxRetryInterval)) {
    refusals_.pop_front();
  }
  const bool is_retry = std::ranges::any_of(refusals_, [&](const Refusal& refusal) {
    const Duration interval = now - refusal.time;
    const Duration signed_interval = (int64_t{target.signed_s()} - refusal.signed_s) * 1s;
    return refusal.invocation_hash == target.invocation_hash() &&
           std::min(interval, signed_interval) >= kReplayRefusalDelay &&
           std::chrono::abs(interval - signed_interval) <= kMaxClockDisagreement;
  });
  refusals_.push_back({target.invocation_hash(), target.signed_s(), now});
  return is_retry;
}

}  // namespace zonestore
