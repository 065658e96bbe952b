#pragma once

#include "cli/settings.h"
#include "cluster/node_environment.h"
#include "runtime/event_loop.h"

// Members that register, relay the map and send production's reports, but hold no data. With them one machine can give
// the real controller production's counts.
namespace zonestore::bench {

// Replaces the root of a new cluster with `range_count` of production's size. Requires: no controller is running.
Task<Result<void>> write_stub_roots(NodeEnvironment environment, uint64_t range_count);

// These run the 16 threads of one gateway, or some targets of the failure domain `process_index` modulo 16, until the
// process is killed.
Result<void> run_stub_gateway(EventLoop& loop, const Settings& settings, uint32_t gateway_index);
Result<void> run_stub_domain(EventLoop& loop, const Settings& settings, uint32_t process_index, uint32_t target_count);

}  // namespace zonestore::bench
