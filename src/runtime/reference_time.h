#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>

namespace zonestore {

// The latest Unix time that other hosts have reported, which limits the effect of a wrong local wall clock.
// Until require_reading() is called, both bounds equal the local time.
class ReferenceTime {
 public:
  void require_reading() { unix_time_ms_ = 0; }
  // If so, get_upper_bound_ms() depends on the local clock alone.
  bool lacks_reading() const { return unix_time_ms_ == 0; }

  void record_reading(int64_t unix_time_ms, std::chrono::steady_clock::time_point now) {
    unix_time_ms_ = unix_time_ms;
    reading_time_ = now;
  }

  int64_t get_lower_bound_ms(int64_t local_time_ms) const {
    return std::min(local_time_ms, unix_time_ms_.value_or(local_time_ms));
  }
  // If the local clock is behind, the result is early by the age that the reading had when it was recorded.
  int64_t get_upper_bound_ms(int64_t local_time_ms, std::chrono::steady_clock::time_point now) const {
    if (!unix_time_ms_ || lacks_reading()) return local_time_ms;
    return std::max(local_time_ms, *unix_time_ms_ + ((now - reading_time_) / std::chrono::milliseconds(1)));
  }

 private:
  std::optional<int64_t> unix_time_ms_;
  std::chrono::steady_clock::time_point reading_time_;
};

}  // namespace zonestore
