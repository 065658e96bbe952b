#pragma once

#include <functional>
#include <map>
#include <string>

#include "lifecycle/lifecycle_config.h"
#include "range/range.h"

namespace zonestore {

// Closes the open trips of one range that have had no append for their bucket's close_after_ms. Only WritableTime
// counts, because no vehicle can append during an outage.
class IdleTripCloser {
 public:
  IdleTripCloser(Runtime& runtime, const LifecycleConfig& config, Range& range, std::function<bool()> lacks_space)
      : runtime_(runtime), config_(config), range_(range), lacks_space_(std::move(lacks_space)) {}

  // Never ends.
  Task<> run();

 private:
  // Both return 0 if no bucket of the range closes trips.
  int64_t get_min_close_after_ms() const;
  int64_t get_max_close_after_ms() const;
  Task<> track_writable_time();
  Task<bool> probe_admission();
  Task<Result<void>> close_idle_trips(uint64_t bucket_id);
  // Returns false if the trip may still be open.
  Task<bool> close_trip(std::string key, pb::ObjectInfo object);

  Runtime& runtime_;
  const LifecycleConfig& config_;
  Range& range_;
  const std::function<bool()> lacks_space_;  // The probe of a small write can succeed meanwhile.
  // By bucket id: no open trip has been idle since before this time, so an earlier cutoff needs no scan.
  std::map<uint64_t, int64_t> min_modified_times_ms_;
};

}  // namespace zonestore
