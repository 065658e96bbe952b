#include "range/writable_time.h"

#include <algorithm>
#include <utility>

#include "protocol/keys.h"

namespace zonestore {
namespace {

constexpr size_t kMaxIntervalCount = 64;
// They take 14 KiB of a manifest. In production, a range has about 200 open trips.
constexpr size_t kMaxRefusalCount = 1024;
// Rounding and the drift of clocks leave such gaps between consecutive intervals.
constexpr int64_t kMaxClockDriftMs = 20;

}  // namespace

void WritableTime::add_interval(int64_t start_ms, int64_t end_ms, int64_t retained_ms) {
  if (!intervals_.empty() && start_ms <= intervals_.back().end_ms + kMaxClockDriftMs) {
    intervals_.back().end_ms = std::max(intervals_.back().end_ms, end_ms);
  } else {
    intervals_.push_back({.start_ms = start_ms, .end_ms = end_ms});
  }
  if (const std::optional<int64_t> cutoff_ms = find_cutoff_ms(retained_ms)) {
    std::erase_if(intervals_, [&](const Interval& interval) { return interval.end_ms <= *cutoff_ms; });
    std::erase_if(refusal_times_ms_, [&](const auto& entry) { return entry.second <= *cutoff_ms; });
  }
  while (intervals_.size() > kMaxIntervalCount) close_smallest_gap();
}

void WritableTime::record_refusal(std::string_view key, int64_t time_ms, bool is_storable) {
  stores_refusals_ = is_storable;
  put_refusal(KeyHash()(key), time_ms);
}

void WritableTime::put_refusal(uint64_t key_hash, int64_t time_ms) {
  if (intervals_.empty()) return;
  int64_t& stored_ms = refusal_times_ms_[key_hash];
  stored_ms = std::max(stored_ms, time_ms);
  if (refusal_times_ms_.size() <= kMaxRefusalCount) return;
  // This restarts the idle time of every trip.
  refusal_times_ms_.clear();
  intervals_.clear();
}

int64_t WritableTime::get_refusal_time_ms(std::string_view key) const {
  const auto entry = refusal_times_ms_.find(KeyHash()(key));
  return entry == refusal_times_ms_.end() ? 0 : entry->second;
}

// The later interval moves to an earlier time, which adds to the idle time of no trip.
void WritableTime::close_smallest_gap() {
  const auto get_gap_ms = [&](size_t index) { return intervals_[index].start_ms - intervals_[index - 1].end_ms; };
  size_t later_index = 1;
  for (size_t index = 2; index < intervals_.size(); ++index) {
    if (get_gap_ms(index) < get_gap_ms(later_index)) later_index = index;
  }
  intervals_[later_index - 1].end_ms += intervals_[later_index].end_ms - intervals_[later_index].start_ms;
  intervals_.erase(intervals_.begin() + static_cast<ptrdiff_t>(later_index));
}

std::optional<int64_t> WritableTime::find_cutoff_ms(int64_t duration_ms) const {
  for (size_t count = intervals_.size(); count > 0; --count) {
    const auto [start_ms, end_ms] = intervals_[count - 1];
    if (end_ms - start_ms >= duration_ms) return end_ms - duration_ms;
    duration_ms -= end_ms - start_ms;
  }
  return std::nullopt;
}

void WritableTime::load_message(const pb::WritableTime& message) {
  const std::vector<Interval> earlier =
      std::exchange(is_loaded_, true) ? intervals_ : std::vector<Interval>{{.start_ms = 0, .end_ms = INT64_MAX}};
  intervals_.clear();
  for (int index = 0; index < std::min(message.start_ms_size(), message.end_ms_size()); ++index) {
    for (const Interval& other : earlier) {
      const Interval common{.start_ms = std::max(message.start_ms(index), other.start_ms),
                            .end_ms = std::min(message.end_ms(index), other.end_ms)};
      if (common.start_ms < common.end_ms) intervals_.push_back(common);
    }
  }
  for (int index = 0; index < std::min(message.refused_key_hashes_size(), message.refusal_times_ms_size()); ++index)
    put_refusal(message.refused_key_hashes(index), message.refusal_times_ms(index));
}

pb::WritableTime WritableTime::to_message() const {
  pb::WritableTime message;
  if (!stores_refusals_ && !refusal_times_ms_.empty()) return message;
  for (const auto [key_hash, time_ms] : refusal_times_ms_) {
    message.add_refused_key_hashes(key_hash);
    message.add_refusal_times_ms(time_ms);
  }
  for (const auto [start_ms, end_ms] : intervals_) {
    message.add_start_ms(start_ms);
    message.add_end_ms(end_ms);
  }
  return message;
}

}  // namespace zonestore
