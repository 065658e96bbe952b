#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "protocol/key_mark.h"
#include "protocol/keys.h"
#include "runtime/runtime.h"

namespace zonestore {

// The MD5s of the objects that one owner has replaced or deleted within at least kMarkLifetimeMs, in two Bloom filters.
// A false positive costs one wait for a close. They reach 1% at about 180 replacements per second.
class EtagHistory {
 public:
  void add_md5(std::string_view key, std::string_view md5, TimePoint now) {
    if (newer_.empty() || now - rotation_time_ >= kMarkLifetimeMs * 1ms) {
      older_ = std::exchange(newer_, std::vector<bool>(kBitCount));
      rotation_time_ = now;
    }
    for (const size_t index : get_bit_indexes(key, md5)) newer_[index] = true;
  }

  bool may_contain(std::string_view key, std::string_view md5) const {
    const auto indexes = get_bit_indexes(key, md5);
    const auto has_all_bits = [&](const std::vector<bool>& bits) {
      return !bits.empty() && std::ranges::all_of(indexes, [&](size_t index) { return bits[index]; });
    };
    return has_all_bits(newer_) || has_all_bits(older_);
  }

 private:
  static constexpr size_t kBitCount = size_t{1} << 22;

  static std::array<size_t, 4> get_bit_indexes(std::string_view key, std::string_view md5) {
    const auto [low, high] = XXH3_128bits_withSeed(md5.data(), md5.size(), KeyHash()(key));
    return {low % kBitCount, (low >> 32) % kBitCount, high % kBitCount, (high >> 32) % kBitCount};
  }

  std::vector<bool> newer_;  // Empty until the first replacement.
  std::vector<bool> older_;
  TimePoint rotation_time_;
};

}  // namespace zonestore
