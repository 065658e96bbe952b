#pragma once

#include "bench/workload.h"

namespace zonestore::bench {

struct SmallObjectOptions {
  uint64_t object_count = 100'000;  // Loaded before the measurement.
  uint64_t object_bytes = 4 << 10;
  double zipf_exponent = 0.99;
};

// Measures one method, other than kAppend, on objects of one size. Each LIST returns 1,000 keys.
WorkloadDefinition define_small_object_workload(const std::string& name, Method method, SmallObjectOptions options);

}  // namespace zonestore::bench
