#pragma once

#include <cstdint>
#include <deque>
#include <string_view>
#include <vector>

namespace zonestore::lsm {

// Bounds, for each key, the time of the marks that were discarded before they expired (journal/key-marks.md).
// It holds Bloom filters, which are not stored. Whatever they lack counts for every key, so the bound is never too low.
class DiscardedMarks {
 public:
  static constexpr size_t kMaxBytes = size_t{16} << 20;

  explicit DiscardedMarks(size_t max_bytes = kMaxBytes) : max_bytes_(max_bytes) {}

  void add_key(std::string_view key, int64_t time_ms);
  void add_all_keys(int64_t time_ms);
  void remove_expired_filters(int64_t now_ms);
  // Returns 0 if the key has had no such mark.
  int64_t find_latest_time_ms(std::string_view key) const;
  size_t get_memory_bytes() const;

 private:
  struct Filter {
    std::vector<uint64_t> words;  // A key sets bits in one of them. The size is a power of two.
    size_t key_count = 0;
    int64_t latest_ms = 0;
  };

  size_t max_bytes_;
  std::deque<Filter> filters_;  // Oldest first.
  int64_t unfiltered_ms_ = 0;
};

}  // namespace zonestore::lsm
