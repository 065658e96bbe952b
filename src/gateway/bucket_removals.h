#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace zonestore {

// The value of a key with kBucketRemovalKeyPrefix: the recent removals of the bucket names that share that key.
class BucketRemovals {
 public:
  static constexpr size_t kMaxRemovalCount = 64;

  explicit BucketRemovals(std::string_view value);

  std::string format_value() const;
  void add_removal(std::string name, int64_t time_ms);
  // Both return a Unix time, or 0 if there is no such removal.
  int64_t find_latest_time_ms() const;
  int64_t find_time_ms(std::string_view name) const;

 private:
  struct Removal {
    int64_t time_ms = 0;
    std::string name;  // If empty, it matches every name.
  };

  std::vector<Removal> removals_;  // Latest first.
};

}  // namespace zonestore
