#include "cluster/zone_sizes.h"

#include <map>
#include <set>

#include "cluster/placeable_space.h"

namespace zonestore {

uint64_t choose_min_zone_capacity(std::span<const TargetZones> targets) {
  std::set<uint64_t> capacities;
  for (const TargetZones& target : targets) capacities.insert(target.zone_capacity_bytes);
  uint64_t best_capacity = capacities.empty() ? 0 : *capacities.begin();
  if (capacities.size() <= 1) return best_capacity;
  double best_bytes = 0;
  for (const uint64_t capacity : capacities) {
    std::map<std::string_view, uint64_t> domain_bytes;
    for (const TargetZones& target : targets) {
      if (target.zone_capacity_bytes >= capacity) domain_bytes[target.failure_domain] += target.zone_count * capacity;
    }
    const double placeable_bytes = compute_placeable_space(domain_bytes);
    if (placeable_bytes <= best_bytes) continue;
    best_bytes = placeable_bytes;
    best_capacity = capacity;
  }
  return best_capacity;
}

}  // namespace zonestore
