#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <cstdlib>

#include "simulation/environment/simulator.h"

namespace zonestore::simulation {

// Fixed by default. `--gtest_shuffle --gtest_random_seed=N --gtest_repeat=COUNT` runs consecutive seeds from N.
inline uint64_t get_scenario_seed(uint64_t default_seed = 7) {
  return GTEST_FLAG_GET(random_seed) == 0 ? default_seed : testing::UnitTest::GetInstance()->random_seed();
}

inline TraceLevel get_scenario_trace_level() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  return std::getenv("ZONESTORE_TRACE") == nullptr ? TraceLevel::kNone : TraceLevel::kEvents;
}

}  // namespace zonestore::simulation
