#pragma once

#include <functional>

#include "runtime/runtime.h"

namespace zonestore {

struct LifecycleConfig {
  // The pause between passes over a range's objects and uploads, and the maximum age of the rules that they scan for.
  Duration interval = 5s;
  Duration day_length = 24h;
  // A request body that its gateway has neither extended nor refreshed for this long is aborted.
  Duration staged_body_timeout = 5min;
  // False while the gateway refuses requests that have valid credentials. No trip is idle meanwhile.
  std::function<bool()> accepts_credentials = [] { return true; };
};

}  // namespace zonestore
