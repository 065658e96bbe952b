#pragma once

#include <string>
#include <vector>

#include "simulation/runner/random_run.h"

namespace zonestore::simulation {

struct LastingOptions {
  std::vector<std::string> fault_kinds;  // The filters of LastingFaultGenerator.
  bool checks_only_safety = false;       // Ignores the violations of LivenessChecker.
};

// Draws a cluster, a workload and faults from `seed`. After transient faults it heals only a core of the cluster, and
// demands that the core serves while the other faults last for minutes. Of `focus`, it uses fills_cluster and
// codes_segments.
RunResult run_lasting_seed(uint64_t seed, TraceLevel trace_level, RunFocus focus, const LastingOptions& options);

}  // namespace zonestore::simulation
