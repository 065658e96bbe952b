#pragma once

#include <cstddef>
#include <cstdint>

#include "lifecycle/lifecycle_config.h"
#include "runtime/runtime.h"

namespace zonestore {

enum class VictimPolicy : uint8_t {
  kCostBenefit,
  // Ignores the age of the data. It writes slightly less if deletion is independent of age, and more if some objects
  // outlive the rest, which is why it is not the default (journal/garbage-collection.md).
  kGreedy,
};

// A Reed-Solomon code. See check_coding() for the limits.
struct CodingPolicy {
  uint32_t data_count = 0;  // 0 turns coding off.
  uint32_t parity_count = 0;
};

struct MaintenanceConfig {
  // GC converts closed segments to this code. With 9+3, the same data takes 1.33 zones instead of 3. Only tests may set
  // it, because a full cluster, a drain and the status do not yet account for it (journal/erasure-coding.md).
  CodingPolicy coding_policy;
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
};

}  // namespace zonestore
