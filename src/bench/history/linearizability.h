#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "bench/history/history.h"

namespace zonestore::bench {

// The value of a key. A missing key has no ObjectValue.
struct ObjectValue {
  bool operator==(const ObjectValue&) const = default;

  uint64_t content_id = 0;  // 0 in the observation of a HEAD or LIST, which matches any content.
  uint64_t size = 0;
};

// The part of an event that concerns one key.
struct KeyOperation {
  const HistoryEvent* event = nullptr;
  std::optional<ObjectValue> observation;  // What a read returned.
};

struct LinearizationFailure {
  KeyOperation operation;                                  // The first response that no order explains.
  std::vector<std::optional<ObjectValue>> allowed_values;  // The values that the key could have at that response.
};

// The second of docs/promises.md, and time for a closed connection to be noticed.
inline constexpr int64_t kMaxLateEffectUs = 1'250'000;

// Searches for an order of `operations` that respects real time and the sequential semantics of one key, which is
// missing at first. An answered request takes effect during its last attempt. Each abandoned attempt takes effect at
// most once, after the request's start, and never after a mutation that started kMaxLateEffectUs after the attempt
// ended.
std::optional<LinearizationFailure> find_linearization_failure(std::span<const KeyOperation> operations);

}  // namespace zonestore::bench
