#pragma once

#include "controller/load_model.h"

namespace zonestore {

// Chooses the next owners of failed ranges. A range stays without one in two cases:
// - No gateway has the memory for its index, and a gateway that could return is absent.
// - Most gateways are returning from an outage, and those that are back already have their share. That lasts a few
// seconds.
class OwnerSelection {
 public:
  explicit OwnerSelection(ClusterState& state) : state_(state) {}

  // Sets next_owner in at most `max_count` of `ranges`, the busiest first, and returns those.
  std::vector<RangeEntry*> select_owners(std::vector<RangeEntry*> ranges, size_t max_count);

 private:
  LoadModel::Limits compute_limits(const LoadModel& model);

  ClusterState& state_;
  bool is_in_outage_ = false;
  std::optional<Duration> outage_end_time_;  // The uptime at which the first gateway was back.
  Duration last_return_time_{};              // The same for the latest one, which left min_absent_count_ threads.
  size_t min_absent_count_ = 0;
};

}  // namespace zonestore
