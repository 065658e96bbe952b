#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <string>

namespace zonestore {

struct RangeUsage {
  uint64_t live_bytes = 0;
  uint64_t object_count = 0;
  // A range that has just opened reports nothing, or all of its parent's data.
  bool is_exact = false;
  uint64_t missing_bytes = 0;
  uint64_t user_bytes = 0;
  uint64_t coded_user_bytes = 0;
};

// By the start key of each range.
using UsageMap = boost::container::flat_map<std::string, RangeUsage>;

// Keeps the status steady during splits, moves and failovers.
class UsageEstimator {
 public:
  // Remembers the figures of each key interval whose ranges are all exact.
  void record_usage(const UsageMap& reported);
  // Replaces the other figures with equal shares of the remembered ones, which count as exact.
  UsageMap estimate_usage(UsageMap reported) const;

 private:
  UsageMap exact_usage_;
};

}  // namespace zonestore
