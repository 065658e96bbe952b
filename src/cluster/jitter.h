#pragma once

#include "runtime/runtime.h"

namespace zonestore {

// Returns a uniformly distributed duration from 0 to `maximum`.
inline Duration draw_jitter(Runtime& runtime, Duration maximum) {
  return Duration(runtime.generate_random() % (maximum.count() + 1));
}

}  // namespace zonestore
