#pragma once

#include <array>
#include <set>
#include <string>

#include "protocol/quota.pb.h"
#include "simulation/runner/test_harness.h"
#include "simulation/workload/kept_workload.h"

namespace zonestore::simulation {

// Without `max_bytes`, it removes the quota. The tasks of these functions run in the cluster's client process.
Task<Result<pb::SetQuotaResponse>> set_quota(SimulatedCluster& cluster, std::string prefix,
                                             std::optional<uint64_t> max_bytes);
// Of a prefix of the main bucket with a quota, or with the empty prefix of that bucket.
Task<Result<pb::Usage>> get_usage(SimulatedCluster& cluster, std::string prefix);

// Vehicles that append beyond the quota of their prefix, and an administrator who has the usage of the other clients'
// keys counted while they change.
class QuotaWorkload {
 public:
  static constexpr uint64_t kAllowanceBytes = 2048;  // For RangeConfig::min_allowance_bytes.

  QuotaWorkload(TestHarness& harness, KeptWorkload& kept) : harness_(harness), kept_(kept) {}

  // Reports a refusal below the quota.
  Task<> run_clients(Duration duration);
  // Reports a lost quota, an overshoot beyond the documented bound, and a usage that differs from the listings.
  Task<> check_quotas();

 private:
  static constexpr size_t kTripCount = 6;

  Task<> run_administrator(TimePoint deadline);
  Task<> run_vehicle(size_t trip_index, TimePoint deadline);
  Task<Response> append_chunk(size_t trip_index);
  Task<> observe_owners();
  Task<Result<pb::Usage>> list_usage(std::string prefix);
  Task<TestHarness::Problem> compare_usage(std::string prefix);

  TestHarness& harness_;
  KeptWorkload& kept_;
  Process& process_ = harness_.cluster.get_client_process();
  Random& random_ = harness_.simulator.get_random();
  bool has_quota_ = false;
  std::array<uint64_t, kTripCount> trip_sizes_{};
  uint64_t possible_bytes_ = 0;                     // Of the appends that may have been stored.
  std::set<std::pair<uint64_t, uint64_t>> epochs_;  // With their range ids, of the ranges that have had the prefix.
  TaskScope scope_;
};

}  // namespace zonestore::simulation
