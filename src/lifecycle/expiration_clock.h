#pragma once

#include <cstdint>
#include <optional>

#include "runtime/runtime.h"

namespace zonestore {

// The Unix time by which one gateway thread expires objects. It does not follow a large forward jump of the local clock
// together with the reference time, which only the monotonic clock can reveal.
class ExpirationClock {
 public:
  explicit ExpirationClock(Runtime& runtime) : runtime_(runtime) {}

  // Call it after each heartbeat.
  void compare_clocks();
  // At most Runtime::get_min_unix_time_ms().
  int64_t get_time_ms() const;

 private:
  Runtime& runtime_;
  std::optional<Duration> offset_;  // The highest credible Unix time, minus the monotonic time.
  bool has_warned_ = false;
};

}  // namespace zonestore
