#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "simulation/environment/simulator.h"

namespace zonestore::simulation {

struct RunResult {
  std::optional<std::string> violation;
  uint64_t trace_hash = 0;
  uint64_t event_count = 0;
  Duration virtual_time{};
};

// Makes every run do what only some would.
struct RunFocus {
  bool fills_cluster = false;
  bool loses_coordinator = false;
  // No other run does these.
  bool upgrades_cluster = false;
  bool codes_segments = false;
};

// Draws a cluster, a workload and a fault schedule from `seed`, runs them and applies every check.
RunResult run_seed(uint64_t seed, TraceLevel trace_level = TraceLevel::kNone, RunFocus focus = {});

}  // namespace zonestore::simulation
