#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>

#include "runtime/runtime.h"

namespace zonestore::simulation {

// A seeded generator. It avoids the standard distributions, whose results differ between library versions.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_bits() { return engine_(); }
  // Both bounds are inclusive.
  uint64_t draw_integer(uint64_t minimum, uint64_t maximum) { return minimum + (engine_() % (maximum - minimum + 1)); }
  double draw_fraction() { return std::ldexp(static_cast<double>(engine_() >> 11), -53); }
  bool draw_boolean(double probability = 0.5) { return probability > 0 && draw_fraction() < probability; }

  // Every power of two between the bounds is about equally likely. Requires: minimum > 0.
  uint64_t draw_log_uniform(uint64_t minimum, uint64_t maximum) {
    const uint64_t low = minimum << draw_integer(0, std::bit_width(maximum / minimum) - 1);
    return draw_integer(low, std::min(low * 2, maximum));
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_log_uniform(minimum.count(), maximum.count()));
  }

  template <typename Container>
  auto& draw_element(Container& container) {
    return *std::next(container.begin(), static_cast<ptrdiff_t>(draw_integer(0, container.size() - 1)));
  }
  template <typename T>
  T draw_value(std::initializer_list<T> values) {
    return draw_element(values);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace zonestore::simulation
