#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

namespace zonestore {

// Estimated load by key.
using KeyLoads = std::map<std::string, double>;

struct KeyPartition {
  std::string first_key;
  double load = 0;
};

// Returns whether `keys`, in arrival order, mostly exceed all earlier ones. Future requests then fall beyond any split
// key that the sample offers.
bool is_ascending_sequence(std::span<const std::string> keys);

// Divides `key_loads` into contiguous partitions, at most one per element of `base_loads`, so that the highest sum of
// a partition's load and its base load is lowest. A key that exceeds that sum by itself gets its own partition.
std::vector<KeyPartition> partition_keys(const KeyLoads& key_loads, std::span<const double> base_loads);

}  // namespace zonestore
