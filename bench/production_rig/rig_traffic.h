#pragma once

#include <nlohmann/json.hpp>

#include "bench/client/client_options.h"
#include "production_rig/aged_dataset.h"

namespace zonestore::bench {

struct TrafficOptions {
  // Open loops, for `duration_s`. Trips are deleted at the rate at which appends would complete them.
  double duration_s = 0;
  double append_rate = 0;
  double read_bytes_per_second = 0;
  // Reads of random trips and chunks, one at a time.
  uint64_t trip_read_count = 0;
  uint64_t chunk_read_count = 0;
};

// Continues the dataset's open trips and reads its closed ones. Prints a line to stdout when the load starts. Verifies
// every byte that it reads, and finally the size and the last chunk of every tenth trip that it appended to.
// Errors: kCorruption if any request failed or got a wrong answer.
Task<Result<nlohmann::ordered_json>> run_traffic(EventLoop& loop, ClientOptions client, AgedDataset dataset,
                                                 TrafficOptions options);

}  // namespace zonestore::bench
