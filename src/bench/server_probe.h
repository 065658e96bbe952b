#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "bench/statistics.h"
#include "runtime/event_loop.h"

namespace zonestore::bench {

struct ServerProcess {
  std::string role;
  int pid = 0;              // 0 for a process on another machine.
  std::string metrics_url;  // Used for targets only.
};

// The cumulative usage of each process that could be read.
using ServerSample = std::map<std::string, ServerUsage>;

Task<ServerSample> sample_servers(EventLoop* loop, std::vector<ServerProcess> processes);
// A process that is missing from `end` does not count.
ServerUsage subtract_samples(const ServerSample& end, const ServerSample& start);
// Adds the counters of a target's Prometheus text to `usage`.
void parse_target_metrics(std::string_view text, ServerUsage& usage);

}  // namespace zonestore::bench
