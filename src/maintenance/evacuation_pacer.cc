#include "maintenance/evacuation_pacer.h"

#include <algorithm>
#include <cmath>

namespace zonestore {
namespace {

constexpr double kPressurePerDoubling = 0.25;  // Of the rate.
// Beyond this the pressure alone decides, so a sudden load does not wait for the mean to adapt.
constexpr double kMaxOffset = 0.35;
constexpr double kSampleWeight = 0.1;
constexpr double kMaxSampleDoublings = 8;  // Bounds the effect of one idle period.

}  // namespace

double EvacuationPacer::get_pressure_offset(TimePoint now) const {
  return std::clamp(-kPressurePerDoubling * get_log_interval_ratio(now), -kMaxOffset, kMaxOffset);
}

void EvacuationPacer::record_start(TimePoint now, double gained_zone_count) {
  seconds_per_zone_ *= std::exp2(kSampleWeight * std::min(get_log_interval_ratio(now), kMaxSampleDoublings));
  start_time_ = now;
  gained_zone_count_ = gained_zone_count;
}

double EvacuationPacer::get_log_interval_ratio(TimePoint now) const {
  if (gained_zone_count_ <= 0) return 0;
  return std::log2(to_seconds(now - start_time_ + 1ms) / (gained_zone_count_ * seconds_per_zone_));
}

}  // namespace zonestore
