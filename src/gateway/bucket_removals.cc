#include "gateway/bucket_removals.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <ranges>

namespace zonestore {

// Each line is `TIME_MS NAME`.
BucketRemovals::BucketRemovals(std::string_view value) {
  for (const auto characters : std::views::split(value, '\n')) {
    const std::string_view line(characters.begin(), characters.end());
    int64_t time_ms = 0;
    const auto [end, error] = std::from_chars(line.begin(), line.end(), time_ms);
    if (error == std::errc()) removals_.push_back({time_ms, end == line.end() ? "" : std::string(end + 1, line.end())});
  }
}

std::string BucketRemovals::format_value() const {
  std::string value;
  for (const Removal& removal : removals_) value += fmt::format("{} {}\n", removal.time_ms, removal.name);
  return value;
}

void BucketRemovals::add_removal(std::string name, int64_t time_ms) {
  std::erase_if(removals_, [&](const Removal& removal) { return removal.name == name; });
  removals_.push_back({time_ms, std::move(name)});
  std::ranges::sort(removals_, std::greater(), &Removal::time_ms);
  if (removals_.size() <= kMaxRemovalCount) return;
  removals_.resize(kMaxRemovalCount);
  removals_.back().name.clear();
}

int64_t BucketRemovals::find_latest_time_ms() const { return removals_.empty() ? 0 : removals_.front().time_ms; }

int64_t BucketRemovals::find_time_ms(std::string_view name) const {
  for (const Removal& removal : removals_) {
    if (removal.name.empty() || removal.name == name) return removal.time_ms;
  }
  return 0;
}

}  // namespace zonestore
