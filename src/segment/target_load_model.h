#pragma once

#include <array>
#include <cstdint>
#include <unordered_map>

#include "runtime/runtime.h"

namespace zonestore {

// Estimates from one gateway thread's calls how much slower each target is than the others, whether its processor, its
// link, its drives or other gateways' traffic is the cause. See journal/load-aware-choices.md.
class TargetLoadModel {
 public:
  // Latencies are compared only among calls of the same kind and a similar size.
  enum class CallKind : uint8_t { kRead, kAppend };

  explicit TargetLoadModel(Runtime& runtime) : runtime_(runtime) {}

  // For a call that its caller has abandoned, `latency` is the time until then.
  void record_call(uint32_t target_id, CallKind kind, uint64_t byte_count, Duration latency);
  // The ratio of the target's latency to the usual one. Without calls it returns to 1.
  double get_slowdown(uint32_t target_id) const;
  // Returns the slowdown times a factor drawn from `seed`. Among several targets, each has the lowest cost with a
  // probability that falls steeply with its slowdown. Always choosing the fastest would send all threads to one target.
  double draw_cost(uint32_t target_id, uint64_t seed) const;

 private:
  // Averages are those of logarithms, so that one stall does not outweigh many calls.
  struct CallClass {
    double mean_log_latency = 0;
    int sample_count = 0;
  };
  struct Estimate {
    double log_slowdown = 0;
    TimePoint time;
  };

  double get_log_slowdown(uint32_t target_id) const;

  Runtime& runtime_;
  std::array<std::array<CallClass, 8>, 2>
      classes_{};                                     // By kind and size. Each has twice the bytes of the previous one.
  std::unordered_map<uint32_t, Estimate> estimates_;  // By target id.
};

}  // namespace zonestore
