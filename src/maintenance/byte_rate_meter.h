#pragma once

#include <cstdint>
#include <utility>

#include "runtime/runtime.h"

namespace zonestore {

// The mean rate over the current and the previous period. A period ends at the first call after its duration.
class ByteRateMeter {
 public:
  ByteRateMeter(TimePoint now, Duration period) : period_(period), previous_{now}, current_{now} {}

  void add_bytes(TimePoint now, uint64_t byte_count) {
    if (now - current_.start_time >= period_) previous_ = std::exchange(current_, {now});
    current_.byte_count += byte_count;
  }

  // Returns bytes per second, or 0 before the end of the first period.
  double measure_rate(TimePoint now) {
    add_bytes(now, 0);
    const Duration duration = now - previous_.start_time;
    if (duration < period_) return 0;
    return static_cast<double>(previous_.byte_count + current_.byte_count) / to_seconds(duration);
  }

 private:
  struct Period {
    TimePoint start_time;
    uint64_t byte_count = 0;
  };

  Duration period_;
  Period previous_;
  Period current_;
};

}  // namespace zonestore
