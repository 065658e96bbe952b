#pragma once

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
    if (key > highest_key_) {
      highest_key_ = key;
      if (keys_.size() > kWarmupCount) ++new_highest_key_count_;
    }
    const bool is_full = keys_.size() > kSampleSize;
    if (is_full) keys_.pop_front();
    skip_count_ = is_full ? runtime.generate_random() % kMaxSkipCount : 0;
  }

  std::vector<std::string> get_keys() const { return {keys_.begin(), keys_.end()}; }
  // It grows linearly with time if new keys ascend, and logarithmically otherwise.
  uint64_t get_new_highest_key_count() const { return new_highest_key_count_; }

 private:
  static constexpr size_t kSampleSize = 1024;
  static constexpr uint64_t kMaxSkipCount = 8;
  static constexpr size_t kWarmupCount = 64;

  std::deque<std::string> keys_;
  uint64_t skip_count_ = 0;
  std::string highest_key_;
  uint64_t new_highest_key_count_ = 0;
};

}  // namespace zonestore
