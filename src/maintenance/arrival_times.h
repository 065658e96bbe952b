#pragma once

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>

#include "runtime/runtime.h"

namespace zonestore {

// Remembers when the first attempt of a delayed write arrived, for 5 to 10 seconds after its latest attempt.
class ArrivalTimes {
 public:
  struct Entry {
    TimePoint arrival_time;
    TimePoint shed_time = TimePoint::min();  // Of the latest attempt that was shed.
    TimePoint expiry_time = TimePoint::max();
  };

  // Returns the entry of `write_id`, which starts at `now` if there is none. The reference is valid until the next
  // call.
  Entry& find_or_add(uint64_t write_id, TimePoint now) {
    if (now >= rotation_time_ || generations_[0].size() >= kMaxGenerationSize) {
      generations_[1] = std::exchange(generations_[0], {});
      if (now >= rotation_time_ + kGenerationDuration) generations_[1].clear();
      rotation_time_ = now + kGenerationDuration;
    }
    const auto previous = generations_[1].find(write_id);
    Entry& entry = generations_[0]
                       .try_emplace(write_id, previous == generations_[1].end() ? Entry{now} : previous->second)
                       .first->second;
    if (now >= entry.expiry_time) entry = {now};
    return entry;
  }

  // A staged body keeps its position for its next piece. It loses seniority with each byte, so that a large one does
  // not starve other writes.
  void charge_bytes(uint64_t write_id, uint64_t byte_count, TimePoint now) {
    TimePoint& arrival_time = find_or_add(write_id, now).arrival_time;
    const auto penalty = std::chrono::ceil<Duration>(static_cast<double>(byte_count) / kBodyBytesPerSecond * 1s);
    arrival_time = std::min(arrival_time + penalty, now);
  }

  // Ends the write's seniority after as long again as it has waited, or after `max_delay` if that is shorter.
  void expire_write(uint64_t write_id, TimePoint now, Duration max_delay) {
    for (auto& generation : generations_) {
      const auto found = generation.empty() ? generation.end() : generation.find(write_id);
      if (found == generation.end()) continue;
      Entry& entry = found->second;
      entry.expiry_time = std::min(entry.expiry_time, now + std::min(now - entry.arrival_time, max_delay));
    }
  }

 private:
  static constexpr Duration kGenerationDuration = 5s;
  static constexpr double kBodyBytesPerSecond = 4 << 20;
  static constexpr size_t kMaxGenerationSize = 65536;

  std::array<boost::unordered_flat_map<uint64_t, Entry>, 2> generations_;  // The newer one is first.
  TimePoint rotation_time_;
};

}  // namespace zonestore
