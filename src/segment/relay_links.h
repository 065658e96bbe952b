#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "runtime/runtime.h"
#include "runtime/task_scope.h"

namespace zonestore {

class TargetMonitor;

// What one gateway thread knows about the links between targets, over which it has appends and copies relayed.
class RelayLinks {
 public:
  RelayLinks(Runtime& runtime, TargetMonitor& targets) : runtime_(runtime), targets_(targets) {}

  // Whether `relay_id` has recently reached `target_id`, and has not failed to since. If not, the link is tested in the
  // background, which also opens its connection. Requires: Feature::kRelayedAppends.
  bool check_relay_link(uint32_t relay_id, uint32_t target_id);
  // After a failure, only a test makes the link count as working again.
  void record_relay_outcome(uint32_t relay_id, uint32_t target_id, bool has_succeeded);

 private:
  struct RelayLink {
    TimePoint expiry_time = TimePoint::min();  // It counts as working until then.
    TimePoint next_test_time = TimePoint::min();
  };

  Task<> test_relay_link(uint32_t relay_id, uint32_t target_id);

  Runtime& runtime_;
  TargetMonitor& targets_;
  boost::unordered_flat_map<std::pair<uint32_t, uint32_t>, RelayLink> relay_links_;  // By relay and target.
  TimePoint next_link_cleanup_time_;
  TaskScope scope_;
};

}  // namespace zonestore
