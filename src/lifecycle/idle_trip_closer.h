#pragma once

#include <map>
#include <string>

#include "lifecycle/lifecycle_config.h"
#include "range/range.h"

namespace zonestore {

// Closes the open trips of one range that have had no append for their bucket's close_after_ms. Only WritableTime
// counts, because no vehicle can append during an outage.
class IdleTripCloser {
 public:
  IdleTripCloser(Runtime& runtime, const LifecycleConfig& config, Range& range)
      : runtime_(runtime), config_(config), range_(range) {}

  // Never ends.
  Task<> run();

 private:
  // Returns 0 if no bucket of the range closes trips.
  int64_t get_max_close_after_ms() const;
  Task<> track_writable_time();
  Task<bool> probe_admission();
  Task<Result<void>> close_idle_trips(uint64_t bucket_id);
  // Returns false if the trip may still be open.
  Task<bool> close_trip(std::string key, pb::ObjectInfo object);

  Runtime& runtime_;
  const LifecycleConfig& config_;
  Range& range_;
  // By bucket id: no open trip was last appended to before this time, so an earlier cutoff needs no scan.
  std::map<uint64_t, int64_t> min_modified_times_ms_;
};

}  // namespace zonestore
