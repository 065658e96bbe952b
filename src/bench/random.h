#pragma once

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <random>

namespace zonestore::bench {

// Returns a nonzero pseudo-random id that depends only on the arguments.
inline uint64_t derive_id(uint64_t seed, uint64_t index) {
  return XXH3_64bits_withSeed(&index, sizeof(index), seed) | 1;
}

// A seeded source of the distributions that workloads draw from. Not thread-safe.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  double draw_uniform() { return std::uniform_real_distribution<>()(engine_); }
  double draw_exponential() { return std::exponential_distribution<>()(engine_); }
  bool draw_bernoulli(double probability) { return draw_uniform() < probability; }
  uint64_t draw_index(uint64_t count) { return engine_() % count; }
  // Rounds `mean` up or down so that the expected value is `mean`.
  uint64_t draw_count(double mean) { return static_cast<uint64_t>(mean + draw_uniform()); }

  // Returns an index below `count` from the continuous approximation of a Zipf distribution. Requires: exponent < 1.
  uint64_t draw_zipf_index(uint64_t count, double exponent) {
    const double power = 1 - exponent;
    const double total = std::pow(static_cast<double>(count + 1), power) - 1;
    const auto rank = static_cast<uint64_t>(std::pow(1 + (draw_uniform() * total), 1 / power));
    return std::clamp<uint64_t>(rank, 1, count) - 1;
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace zonestore::bench
