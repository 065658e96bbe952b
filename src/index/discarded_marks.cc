#include "index/discarded_marks.h"

#include <algorithm>
#include <bit>

#include "protocol/key_mark.h"
#include "protocol/keys.h"

namespace zonestore::lsm {
namespace {

// A full filter then matches about one other key in 1,500.
constexpr size_t kKeysPerWord = 2;
constexpr int kBitsPerKey = 6;
constexpr int kBitIndexWidth = 6;
constexpr size_t kMinWordCount = 1024;
constexpr size_t kLargestFilterCount = 4;  // That fit in the limit.
static_assert(DiscardedMarks::kMaxBytes / sizeof(uint64_t) <= uint64_t{1} << (64 - (kBitsPerKey * kBitIndexWidth)));

uint64_t compute_mask(uint64_t hash) {
  uint64_t mask = 0;
  for (int index = 0; index < kBitsPerKey; ++index) mask |= uint64_t{1} << ((hash >> (index * kBitIndexWidth)) % 64);
  return mask;
}

size_t compute_word_index(uint64_t hash, size_t word_count) {
  return (hash >> (kBitsPerKey * kBitIndexWidth)) % word_count;
}

}  // namespace

// The filters double in size, so a lookup reads at most 14 words.
void DiscardedMarks::add_key(std::string_view key, int64_t time_ms) {
  if (filters_.empty() || filters_.back().key_count == filters_.back().words.size() * kKeysPerWord) {
    const size_t byte_count = std::min(std::bit_ceil(get_memory_bytes() + 1), max_bytes_ / kLargestFilterCount);
    filters_.push_back({.words = std::vector<uint64_t>(std::max(byte_count / sizeof(uint64_t), kMinWordCount))});
    for (; filters_.size() > 1 && get_memory_bytes() > max_bytes_; filters_.pop_front())
      add_all_keys(filters_.front().latest_ms);
  }
  Filter& filter = filters_.back();
  const uint64_t hash = KeyHash()(key);
  filter.words[compute_word_index(hash, filter.words.size())] |= compute_mask(hash);
  ++filter.key_count;
  filter.latest_ms = std::max(filter.latest_ms, time_ms);
}

void DiscardedMarks::add_all_keys(int64_t time_ms) { unfiltered_ms_ = std::max(unfiltered_ms_, time_ms); }

void DiscardedMarks::remove_expired_filters(int64_t now_ms) {
  for (; !filters_.empty() && !is_within_mark_lifetime(filters_.front().latest_ms, now_ms); filters_.pop_front())
    add_all_keys(filters_.front().latest_ms);
}

int64_t DiscardedMarks::find_latest_time_ms(std::string_view key) const {
  int64_t latest_ms = unfiltered_ms_;
  if (filters_.empty()) return latest_ms;
  const uint64_t hash = KeyHash()(key);
  const uint64_t mask = compute_mask(hash);
  for (const Filter& filter : filters_) {
    if ((filter.words[compute_word_index(hash, filter.words.size())] & mask) == mask)
      latest_ms = std::max(latest_ms, filter.latest_ms);
  }
  return latest_ms;
}

size_t DiscardedMarks::get_memory_bytes() const {
  size_t word_count = 0;
  for (const Filter& filter : filters_) word_count += filter.words.size();
  return word_count * sizeof(uint64_t);
}

}  // namespace zonestore::lsm
