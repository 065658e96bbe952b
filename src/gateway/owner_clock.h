#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/runtime.h"

namespace zonestore {

// Bounds the monotonic clock of another process, from the readings in its replies. The clocks need not be synchronized.
class OwnerClock {
 public:
  // 0 before the first reading.
  uint64_t get_boot_id() const { return boot_id_; }
  // Unlike the bounds, this is no later than the clock even if that has stopped meanwhile.
  TimePoint get_latest_reading() const { return owner_time_; }
  TimePoint get_lower_bound(TimePoint now) const { return now + min_offset_ - get_max_drift(now); }
  TimePoint get_upper_bound(TimePoint now) const { return now + max_offset_ + get_max_drift(now); }

  // The process read `owner_time` between `send_time` and `now`.
  void record_reading(uint64_t boot_id, TimePoint owner_time, TimePoint send_time, TimePoint now) {
    max_offset_ = owner_time - send_time;
    const Duration previous_offset = get_lower_bound(now) - now;
    const bool is_consistent = boot_id == boot_id_ && previous_offset <= max_offset_;
    min_offset_ = is_consistent ? std::max(previous_offset, owner_time - now) : owner_time - now;
    boot_id_ = boot_id;
    owner_time_ = owner_time;
    reading_time_ = now;
  }

 private:
  // NTP changes the rate of each clock by up to 500 ppm.
  Duration get_max_drift(TimePoint now) const { return (now - reading_time_) / 1000; }

  uint64_t boot_id_ = 0;
  TimePoint owner_time_;
  TimePoint reading_time_;
  Duration min_offset_{};
  Duration max_offset_{};
};

}  // namespace zonestore
