#include "controller/key_partition.h"

#include <algorithm>
#include <optional>

namespace zonestore {
namespace {

constexpr int kBisectionSteps = 20;

std::optional<std::vector<KeyPartition>> fill_to_limit(const KeyLoads& key_loads, std::span<const double> base_loads,
                                                       double limit) {
  std::vector<KeyPartition> partitions;
  for (const auto& [key, load] : key_loads) {
    if (partitions.empty() || base_loads[partitions.size() - 1] + partitions.back().load + load > limit) {
      if (partitions.size() == base_loads.size()) return std::nullopt;
      partitions.push_back({.first_key = key});
    }
    partitions.back().load += load;
  }
  return partitions;
}

}  // namespace

bool is_ascending_sequence(std::span<const std::string> keys) {
  const size_t third = keys.size() / 3;
  if (third == 0) return false;
  // The middle third separates the other two, whose requests would otherwise overlap in time.
  const std::string& highest_early_key = *std::ranges::max_element(keys.first(third));
  const size_t higher_count =
      std::ranges::count_if(keys.last(third), [&](const std::string& key) { return key > highest_early_key; });
  return 4 * higher_count > 3 * third;
}

std::vector<KeyPartition> partition_keys(const KeyLoads& key_loads, std::span<const double> base_loads) {
  double lower_limit = 0;
  double upper_limit = 2 * base_loads.front();
  for (const auto& [key, load] : key_loads) upper_limit += 2 * load;
  std::vector<KeyPartition> best;
  for (int step = 0; step < kBisectionSteps; ++step) {
    const double limit = (lower_limit + upper_limit) / 2;
    auto partitions = fill_to_limit(key_loads, base_loads, limit);
    (partitions ? upper_limit : lower_limit) = limit;
    if (partitions) best = *std::move(partitions);
  }
  return best;
}

}  // namespace zonestore
