#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>
#include <vector>

namespace zonestore::lsm {

inline uint64_t hash_name(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }

// A Bloom filter over the index keys of a resident block. It is never stored. A key costs 8 bits and sets 4 bits of one
// word, so a query reads one cache line.
class NameFilter {
 public:
  // Matches every key.
  NameFilter() = default;
  explicit NameFilter(const std::vector<uint64_t>& hashes) : words_((hashes.size() / sizeof(uint64_t)) + 1) {
    for (const uint64_t hash : hashes) words_[get_word_index(hash)] |= get_mask(hash);
  }

  bool may_contain(uint64_t hash) const {
    return words_.empty() || (~words_[get_word_index(hash)] & get_mask(hash)) == 0;
  }

 private:
  size_t get_word_index(uint64_t hash) const { return ((hash >> 32) * words_.size()) >> 32; }

  static uint64_t get_mask(uint64_t hash) {
    uint64_t mask = 0;
    for (int shift = 0; shift < 24; shift += 6) mask |= uint64_t{1} << ((hash >> shift) % 64);
    return mask;
  }

  std::vector<uint64_t> words_;
};

}  // namespace zonestore::lsm
