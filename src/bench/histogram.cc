#include "bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <nlohmann/json.hpp>

namespace zonestore::bench {
namespace {

constexpr uint64_t kMantissaBits = 6;

uint64_t get_bucket_index(uint64_t latency_us) {
  const uint64_t shift = std::bit_width(latency_us >> (kMantissaBits + 1));
  return (shift << kMantissaBits) + (latency_us >> shift);
}

}  // namespace

void LatencyHistogram::add_sample(uint64_t latency_us, uint64_t count) {
  const uint64_t index = get_bucket_index(latency_us);
  if (index >= bucket_counts_.size()) bucket_counts_.resize(index + 1);
  bucket_counts_[index] += count;
  count_ += count;
  max_us_ = std::max(max_us_, latency_us);
}

void LatencyHistogram::merge_from(const LatencyHistogram& other) {
  for (uint64_t index = 0; index < other.bucket_counts_.size(); ++index) {
    add_sample(other.get_upper_bound_us(index), other.bucket_counts_[index]);
  }
}

uint64_t LatencyHistogram::get_quantile_us(double quantile) const {
  const auto rank = static_cast<uint64_t>(std::ceil(quantile * static_cast<double>(count_)));
  uint64_t cumulative_count = 0;
  for (uint64_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= rank) return get_upper_bound_us(index);
  }
  return 0;
}

uint64_t LatencyHistogram::get_upper_bound_us(uint64_t bucket_index) const {
  const uint64_t shift = std::max<uint64_t>(bucket_index >> kMantissaBits, 1) - 1;
  return std::min(max_us_, ((bucket_index - (shift << kMantissaBits) + 1) << shift) - 1);
}

void to_json(nlohmann::json& json, const LatencyHistogram& histogram) {
  json = nlohmann::json::array();
  for (uint64_t index = 0; index < histogram.bucket_counts_.size(); ++index) {
    const uint64_t count = histogram.bucket_counts_[index];
    if (count > 0) json.push_back({histogram.get_upper_bound_us(index), count});
  }
}

void from_json(const nlohmann::json& json, LatencyHistogram& histogram) {
  for (const auto& bucket : json) histogram.add_sample(bucket.at(0), bucket.at(1));
}

}  // namespace zonestore::bench
