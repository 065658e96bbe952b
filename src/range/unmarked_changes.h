#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <vector>

#include "index/object_index.h"
#include "protocol/keys.h"

namespace zonestore {

// What an owner knows of the changes that precede the finalization of the upgrade to Feature::kKeyMarks. That is as
// much as one of version 0.3.0 knows, so it forgets the undated changes when the range moves.
class UnmarkedChanges {
 public:
  // For a deletion, or a change of tags or the hold.
  void record_undated_change(std::string_view key, int64_t now_ms) {
    times_ms_.resize(kSlotCount);
    times_ms_[KeyHash()(key) % kSlotCount] = now_ms;
  }

  bool may_have_changed_recently(std::string_view key, const KeyState& state, int64_t now_ms) const {
    const int64_t dated_ms = state.object ? state.object->modified_ms : state.deleted_ms.value_or(0);
    const int64_t undated_ms = times_ms_.empty() ? 0 : times_ms_[KeyHash()(key) % kSlotCount];
    return now_ms - std::max(dated_ms, undated_ms) < kMaxHiddenDelayMs;
  }

 private:
  static constexpr size_t kSlotCount = 16'384;
  static constexpr int64_t kMaxHiddenDelayMs = 900'000;  // The skew that a signature permits.

  std::vector<int64_t> times_ms_;  // By a hash of the key.
};

}  // namespace zonestore
