#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bench/history/history.h"

namespace zonestore::bench {

struct Violation {
  std::string check;  // docs/benchmark.md lists the names.
  std::string message;
};

struct CheckReport {
  uint64_t event_count = 0;
  uint64_t key_count = 0;
  uint64_t abandoned_attempt_count = 0;
  int64_t longest_wait_us = 0;
  std::vector<Violation> violations;
};

// Applies the checks that need no other event.
std::optional<Violation> check_response(const HistoryEvent& event);

// Tests a history against the promises P2 to P4. It must hold every request ever sent for its keys, with times from one
// clock. A `max_wait_us` of 0 disables the availability check.
CheckReport check_history(std::span<const HistoryEvent> events, int64_t max_wait_us);

}  // namespace zonestore::bench
