#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string_view>
#include <vector>

namespace zonestore::simulation {

struct PoolResult {
  std::vector<uint64_t> failed_seeds;
  std::vector<uint64_t> aborted_seeds;  // The failed seeds that ended their process.
  std::map<std::string_view, uint64_t> probe_counts;
  double cpu_seconds = 0;
};

// Calls `run_seed` for each seed in `job_count` forked processes. A seed fails if the call returns false, aborts or
// exceeds `cpu_limit_seconds`; the remaining seeds still run.
PoolResult run_seed_pool(std::span<const uint64_t> seeds, size_t job_count, int cpu_limit_seconds,
                         const std::function<bool(uint64_t)>& run_seed);

}  // namespace zonestore::simulation
