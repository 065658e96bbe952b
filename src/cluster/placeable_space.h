#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <vector>

namespace zonestore {

// Returns how much fits in one replica of each segment, given a map from failure domain to space. A segment has `width`
// replicas on average, each in its own domain. A code becomes narrower if there are fewer domains than that.
inline double compute_placeable_space(const auto& space_by_domain, double width = 3) {
  if (space_by_domain.size() < 3) return 0;
  std::vector<double> sizes;
  sizes.reserve(space_by_domain.size());
  for (const auto& [domain, space] : space_by_domain) sizes.push_back(static_cast<double>(space));
  std::ranges::sort(sizes, std::greater());
  width = std::min(width, static_cast<double>(sizes.size()));
  // Each of the largest domains takes at most one replica, and the others need room for the rest.
  int large_count = static_cast<int>(std::ceil(width)) - 1;
  double rest = std::accumulate(sizes.begin() + large_count, sizes.end(), 0.0);
  double space = rest / (width - large_count);
  while (large_count > 0) {
    rest += sizes[--large_count];
    space = std::min(space, rest / (width - large_count));
  }
  return space;
}

}  // namespace zonestore
