#pragma once

#include "simulation/runner/random_run.h"

namespace zonestore::simulation {

// Runs one of the takeover schedules that random faults rarely produce, because each needs several faults on specific
// nodes at specific protocol steps. `seed` selects the schedule, the placement and all latencies.
RunResult run_takeover_seed(uint64_t seed, TraceLevel trace_level = TraceLevel::kNone);

}  // namespace zonestore::simulation
