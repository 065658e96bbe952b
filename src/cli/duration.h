#pragma once

#include <charconv>
#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <string_view>

#include "base/result.h"

namespace zonestore {

// Parses a whole number with one of the units s, m, h and d. The unit is required, because `7` may mean days to its
// author.
inline Result<std::chrono::seconds> parse_duration(std::string_view text) {
  constexpr int64_t kMaxDayCount = 36'500;
  const std::map<std::string_view, int64_t> unit_seconds = {{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86'400}};
  int64_t count = 0;
  const char* end = std::to_address(text.end());
  const auto [unit_start, error] = std::from_chars(std::to_address(text.begin()), end, count);
  const auto unit = unit_seconds.find({unit_start, end});
  if (error != std::errc() || text.starts_with('-') || unit == unit_seconds.end() ||
      count > kMaxDayCount * unit_seconds.at("d") / unit->second) {
    return make_error(ErrorCode::kInvalidArgument, "expected a duration such as 90s, 30m, 12h or 7d, of at most {}d",
                      kMaxDayCount);
  }
  return std::chrono::seconds(count * unit->second);
}

}  // namespace zonestore
