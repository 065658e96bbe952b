#pragma once

#include <algorithm>
#include <functional>
#include <numeric>
#include <vector>

namespace zonestore {

// Returns how much data fits with one replica in each of three failure domains, given a map from domain to space.
inline double compute_placeable_space(const auto& space_by_domain) {
  if (space_by_domain.size() < 3) return 0;
  std::vector<double> sizes;
  sizes.reserve(space_by_domain.size());
  for (const auto& [domain, space] : space_by_domain) sizes.push_back(static_cast<double>(space));
  std::ranges::sort(sizes, std::greater());
  const double rest = std::accumulate(sizes.begin() + 2, sizes.end(), 0.0);
  return std::min({rest, (rest + sizes[1]) / 2, (rest + sizes[1] + sizes[0]) / 3});
}

}  // namespace zonestore
