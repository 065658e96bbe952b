#pragma once

#include <cstddef>
#include <cstdint>

#include "lifecycle/lifecycle_config.h"
#include "protocol/coding_policy.h"
#include "runtime/runtime.h"

namespace zonestore {

class EventSender;

enum class VictimPolicy : uint8_t {
  kCostBenefit,
  // Ignores the age of the data. It writes slightly less if deletion is independent of age, and more if some objects
  // outlive the rest, which is why it is not the default (journal/garbage-collection.md).
  kGreedy,
};

struct MaintenanceConfig {
  VictimPolicy victim_policy = VictimPolicy::kCostBenefit;
  // GC copies while a target has less than this fraction of its zones free above the level at which writes slow down.
  double gc_free_fraction = 0.008;
  size_t max_concurrent_evacuations = 2;  // Per range. More run above kFillCeiling if their groups are small.
  // One evacuation sorts the survivors of up to this many victims together.
  size_t max_group_size = 12;
  // The period of the scans of a range's segment table while nothing is urgent.
  Duration scan_interval = 1s;

  // Per gateway thread, or 0 to leave the rate to the targets. Segments with one copy left are not limited.
  uint64_t repair_bytes_per_second = 0;
  // Each range compares its segment table with the zone report of one target per interval.
  Duration zone_report_interval = 1s;

  LifecycleConfig lifecycle;
  EventSender* event_sender = nullptr;  // It outlives the thread's node. Without it, no event is delivered.
};

}  // namespace zonestore
