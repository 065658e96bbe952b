#pragma once

#include <gmock/gmock.h>

#include "simulation/runner/test_harness.h"

namespace zonestore::simulation {

// Whether the environment variable ZONESTORE_FULL_SCALE is set.
bool is_full_scale();

// Production's proportions: gateways of 16 threads, targets of 12 drives in 8 failure domains, and events that take CPU
// time. At full scale there are 48 gateways and 320 targets, and events also take their measured time. Otherwise there
// is an eighth of the gateways and targets, and runs are deterministic. Drives have few zones in both cases.
ClusterConfig make_production_config();

// Such a cluster with three ranges per gateway thread, each of which holds objects. Every checker runs until the end.
class ProductionTest : public testing::Test, public TestHarness {
 protected:
  static constexpr size_t kObjectsPerRange = 4;

  explicit ProductionTest(const ClusterConfig& cluster_config = make_production_config());
  void TearDown() override;

  static ObjectName make_object_name(size_t range_index, size_t object_index);
  // Both use every range at once, through running gateways, and retry for 10 s.
  void put_objects(size_t object_index, uint64_t size);
  void read_objects(size_t object_index);

  // Counts the ranges whose current owner runs and has recovered them.
  size_t count_serving_ranges();
  // Returns how long it takes until that is all of them. It is a violation if that exceeds `timeout`.
  Duration wait_for_ranges(Duration timeout);
  void wait_until_healthy(Duration timeout);
  pb::ClusterStatus fetch_status();
  // Prints each role's longest event and highest CPU use since the previous call.
  void print_cpu_statistics(std::string_view phase);

  const ClusterConfig config;
  const size_t range_count;

 private:
  void split_first_range();
  void send_to_every_range(const std::function<Task<Response>(size_t, CallOptions)>& send_request);

  Duration statistics_start_time_{};
};

}  // namespace zonestore::simulation
