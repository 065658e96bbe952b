#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <vector>

namespace zonestore::bench {

// Latencies in log-linear buckets. A quantile is never too low, and at most 1.6% too high. Merging loses no precision.
class LatencyHistogram {
 public:
  void add_sample(uint64_t latency_us, uint64_t count = 1);
  void merge_from(const LatencyHistogram& other);

  uint64_t get_count() const { return count_; }
  // Returns 0 if there is no sample.
  uint64_t get_quantile_us(double quantile) const;

  // The JSON form is a list of [highest latency of the bucket in microseconds, count].
  friend void to_json(nlohmann::json& json, const LatencyHistogram& histogram);
  friend void from_json(const nlohmann::json& json, LatencyHistogram& histogram);

 private:
  uint64_t get_upper_bound_us(uint64_t bucket_index) const;

  std::vector<uint64_t> bucket_counts_;
  uint64_t count_ = 0;
  uint64_t max_us_ = 0;
};

}  // namespace zonestore::bench
