#pragma once

#include "bench/workload.h"

// The workloads whose set of trips does not change. Counts are totals over all generators.
namespace zonestore::bench {

struct TripReadOptions {
  uint64_t trip_count = 4;
  uint64_t trip_bytes = uint64_t{1} << 30;
  uint64_t chunk_bytes = 64 << 10;
  bool upload_with_put = false;
};

// Builds trips from interleaved appends, then reads them whole.
WorkloadDefinition define_trip_read_workload(const TripReadOptions& options);

struct VehicleOptions {
  uint64_t vehicle_count = 15'000;
  uint64_t chunk_bytes = 64 << 10;
  uint64_t stalled_reader_count = 100;
  uint64_t stalled_read_bytes = 32 << 20;
  uint64_t slow_sender_count = 100;
  uint64_t slow_bytes_per_second = 8 << 10;
};

// Appends over one mostly idle connection per vehicle, beside clients that stall. Those are not in the statistics.
WorkloadDefinition define_vehicle_workload(const VehicleOptions& options);

}  // namespace zonestore::bench
