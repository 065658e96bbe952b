#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string_view>
#include <vector>

namespace zonestore::simulation {

struct PoolResult {
  std::vector<size_t> failed_indexes;
  std::vector<size_t> aborted_indexes;  // The failed seeds that ended their process.
  std::map<std::string_view, uint64_t> probe_counts;
  double cpu_seconds = 0;
};

// Calls `run_seed` for each index below `seed_count` in `job_count` forked processes. A seed fails if the call returns
// false, aborts or exceeds `cpu_limit_seconds`; the remaining seeds still run.
PoolResult run_seed_pool(size_t seed_count, size_t job_count, int cpu_limit_seconds,
                         const std::function<bool(size_t)>& run_seed);

}  // namespace zonestore::simulation
