#pragma once

#include <algorithm>
#include <optional>

#include "rpc/frame.h"

namespace zonestore {

// Tells a server how long each frame of a connection was delayed, without synchronized clocks. The frame with the
// lowest difference between arrival and send time defines the offset, so a delay is underestimated while both clocks
// run.
class PeerClock {
 public:
  Duration estimate_delay(const FrameTiming& timing, TimePoint now) {
    constexpr int kMinDriftRatio = 1000;  // NTP slews a clock by at most 1/2000.
    const Duration difference = now - timing.send_time;
    const bool is_same_epoch = std::exchange(epoch_, timing.clock_epoch) == timing.clock_epoch;
    offset_ = is_same_epoch ? std::min(difference, offset_ + ((now - update_time_) / kMinDriftRatio)) : difference;
    update_time_ = now;
    return difference - offset_;
  }

 private:
  std::optional<uint32_t> epoch_;
  Duration offset_{};
  TimePoint update_time_;
};

}  // namespace zonestore
