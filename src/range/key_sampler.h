#pragma once

#include <algorithm>
#include <deque>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace zonestore {

// A uniform sample of the keys of recent requests.
class KeySampler {
 public:
  void observe_key(Runtime& runtime, const std::string& key) {
    if (skip_count_-- > 0) return;
    keys_.push_back(key);
    if (keys_.size() <= kInitialKeyCount && key > highest_initial_key_) highest_initial_key_ = key;
    const bool is_full = keys_.size() > kSampleSize;
    if (is_full) keys_.pop_front();
    skip_count_ = is_full ? runtime.generate_random() % kMaxSkipCount : 0;
  }

  std::vector<std::string> get_keys() const { return {keys_.begin(), keys_.end()}; }
  // Returns the share of a full sample that exceeds the first keys observed. It stays near 0 unless new keys ascend.
  float compute_higher_key_share() const {
    const auto count = std::ranges::count_if(keys_, [&](const std::string& key) { return key > highest_initial_key_; });
    return static_cast<float>(count) / kSampleSize;
  }

 private:
  static constexpr size_t kSampleSize = 1024;
  static constexpr uint64_t kMaxSkipCount = 8;
  static constexpr size_t kInitialKeyCount = 256;

  std::deque<std::string> keys_;
  uint64_t skip_count_ = 0;
  std::string highest_initial_key_;
};

}  // namespace zonestore
