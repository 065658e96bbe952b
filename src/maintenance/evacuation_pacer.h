#pragma once

#include "runtime/runtime.h"

namespace zonestore {

// Spaces one range's evacuations evenly. An evacuation takes zones before it frees any, so with a pressure threshold
// alone it would trigger those of all other ranges, and GC would alternate between saturation and idleness.
class EvacuationPacer {
 public:
  // Returns the pressure that the next evacuation needs in addition to the usual one: positive if it would exceed the
  // range's recent rate, and negative if it is overdue.
  double get_pressure_offset(TimePoint now) const;
  // `gained_zone_count` is the victim count minus the zones that their survivors need.
  void record_start(TimePoint now, double gained_zone_count);

 private:
  // Returns log2 of the time since the last start, relative to the interval that the recent rate implies.
  double get_log_interval_ratio(TimePoint now) const;

  TimePoint start_time_;
  double gained_zone_count_ = 0;
  double seconds_per_zone_ = 0.001;  // A moving geometric mean.
};

}  // namespace zonestore
