#pragma once

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <string_view>

#include "runtime/runtime.h"

namespace zonestore {

// Remembers when the first attempt of a delayed write arrived, for 5 to 10 seconds after its latest attempt.
class ArrivalTimes {
 public:
  // Returns the entry of `key`, which starts at `now` if there is none. The reference is valid until the next call.
  TimePoint& find_or_add(std::string_view key, TimePoint now) {
    if (now >= rotation_time_ || generations_[0].size() >= kMaxGenerationSize) {
      generations_[1] = std::exchange(generations_[0], {});
      if (now >= rotation_time_ + kGenerationDuration) generations_[1].clear();
      rotation_time_ = now + kGenerationDuration;
    }
    const auto previous = generations_[1].find(hash_key(key));
    return generations_[0]
        .try_emplace(hash_key(key), previous == generations_[1].end() ? now : previous->second)
        .first->second;
  }

  // A staged body keeps its position for its next piece. It loses seniority with each byte, so that a large one does
  // not starve other writes.
  void charge_bytes(std::string_view key, uint64_t byte_count, TimePoint now) {
    TimePoint& arrival_time = find_or_add(key, now);
    const auto penalty = std::chrono::ceil<Duration>(static_cast<double>(byte_count) / kBodyBytesPerSecond * 1s);
    arrival_time = std::min(arrival_time + penalty, now);
  }

  void remove_key(std::string_view key) {
    for (auto& generation : generations_) {
      if (!generation.empty()) generation.erase(hash_key(key));
    }
  }

 private:
  static constexpr Duration kGenerationDuration = 5s;
  static constexpr double kBodyBytesPerSecond = 4 << 20;
  static constexpr size_t kMaxGenerationSize = 65536;

  static uint64_t hash_key(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

  std::array<boost::unordered_flat_map<uint64_t, TimePoint>, 2> generations_;  // The newer one is first.
  TimePoint rotation_time_;
};

}  // namespace zonestore
