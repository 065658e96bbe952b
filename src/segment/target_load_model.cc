#include "segment/target_load_model.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace zonestore {
namespace {

constexpr uint64_t kSmallestClassBytes = 16 << 10;
constexpr int kClassSampleCount = 64;
// In a large cluster a thread calls each target only every few seconds, so few samples must suffice.
constexpr double kTargetSampleCount = 3;
// The time constant with which an avoided target's estimate decays, so that it is measured again.
constexpr Duration kDecayTime = 10s;
// A target's weight is its slowdown to the power of minus this.
constexpr double kWeightExponent = 5;

}  // namespace

void TargetLoadModel::record_call(uint32_t target_id, CallKind kind, uint64_t byte_count, Duration latency) {
  auto& classes = classes_.at(std::to_underlying(kind));
  CallClass& call_class =
      classes[std::min<size_t>(std::bit_width(byte_count / kSmallestClassBytes), classes.size() - 1)];
  const double log_latency = std::log(to_seconds(std::max<Duration>(latency, 1us)));
  call_class.sample_count = std::min(call_class.sample_count + 1, kClassSampleCount);
  call_class.mean_log_latency += (log_latency - call_class.mean_log_latency) / call_class.sample_count;
  const double previous = get_log_slowdown(target_id);
  estimates_[target_id] = {previous + ((log_latency - call_class.mean_log_latency - previous) / kTargetSampleCount),
                           runtime_.get_time()};
}

double TargetLoadModel::get_log_slowdown(uint32_t target_id) const {
  const auto entry = estimates_.find(target_id);
  if (entry == estimates_.end()) return 0;
  return entry->second.log_slowdown *
         std::exp(-to_seconds(runtime_.get_time() - entry->second.time) / to_seconds(kDecayTime));
}

double TargetLoadModel::get_slowdown(uint32_t target_id) const { return std::exp(get_log_slowdown(target_id)); }

double TargetLoadModel::draw_cost(uint32_t target_id, uint64_t seed) const {
  const double uniform =
      std::ldexp(static_cast<double>(XXH3_64bits_withSeed(&target_id, sizeof(target_id), seed) >> 12) + 0.5, -52);
  return std::exp(get_log_slowdown(target_id) + (std::log(-std::log(uniform)) / kWeightExponent));
}

}  // namespace zonestore
