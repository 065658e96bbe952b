#include "range/replay_guard.h"

#include <algorithm>

#include "base/crc.h"

namespace zonestore {
namespace {

constexpr int kSigningTimeShift = 32;
constexpr uint32_t kWildcardFingerprint = UINT32_MAX;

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
  return stamp != 0 && age >= std::chrono::seconds(1) ? stamp | kWildcardFingerprint : stamp;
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

}  // namespace zonestore
