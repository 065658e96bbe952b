#include "s3/timestamp.h"

#include <absl/time/time.h>

#include <chrono>

#include "s3/text.h"

// The functions that run for every request use <chrono>, as Abseil's take about a microsecond.
namespace zonestore {
namespace {

struct CalendarTime {
  explicit CalendarTime(int64_t unix_time_s) {
    const std::chrono::sys_seconds time{std::chrono::seconds(unix_time_s)};
    const auto midnight = std::chrono::floor<std::chrono::days>(time);
    const std::chrono::year_month_day date(midnight);
    const auto second_of_day = static_cast<unsigned>((time - midnight).count());
    year = static_cast<int>(date.year());
    month = static_cast<unsigned>(date.month());
    day = static_cast<unsigned>(date.day());
    weekday = std::chrono::weekday(midnight).c_encoding();
    hour = second_of_day / 3600;
    minute = second_of_day / 60 % 60;
    second = second_of_day % 60;
  }

  unsigned year, month, day, weekday, hour, minute, second;
};

// Writes `values`, two digits each, over the `##` placeholders of `text` from `index` on.
void fill_digit_pairs(std::string& text, size_t index, std::initializer_list<unsigned> values) {
  for (const unsigned value : values) {
    while (text[index] != '#') ++index;
    text[index++] = static_cast<char>('0' + (value / 10 % 10));
    text[index++] = static_cast<char>('0' + (value % 10));
  }
}

std::optional<int64_t> parse_time(const char* format, std::string_view text) {
  absl::Time time;
  if (!absl::ParseTime(format, {text.data(), text.size()}, &time, nullptr)) return std::nullopt;
  const auto year = absl::ToCivilYear(time, absl::UTCTimeZone()).year();
  return year >= 0 && year <= 9999 ? std::optional(absl::ToUnixSeconds(time)) : std::nullopt;
}

void append_numeric_time(std::string& output, std::string_view pattern, const CalendarTime& time) {
  output += pattern;
  fill_digit_pairs(output, output.size() - pattern.size(),
                   {time.year / 100, time.year, time.month, time.day, time.hour, time.minute, time.second});
}

}  // namespace

void append_iso_time(std::string& output, int64_t unix_time_ms) {
  append_numeric_time(output, "####-##-##T##:##:##.000Z", CalendarTime(unix_time_ms / 1000));
}

std::string format_amz_time(int64_t unix_time_s) {
  std::string text;
  append_numeric_time(text, "########T######Z", CalendarTime(unix_time_s));
  return text;
}

std::string format_http_time(int64_t unix_time_s) {
  constexpr std::string_view kWeekdays = "SunMonTueWedThuFriSat";
  constexpr std::string_view kMonths = "JanFebMarAprMayJunJulAugSepOctNovDec";
  const CalendarTime time(unix_time_s);
  std::string text = "www, ## mmm #### ##:##:## GMT";
  kWeekdays.copy(text.data(), 3, size_t{3} * time.weekday);
  kMonths.copy(text.data() + 8, 3, size_t{3} * (time.month - 1));
  fill_digit_pairs(text, 0, {time.day, time.year / 100, time.year, time.hour, time.minute, time.second});
  return text;
}

std::optional<int64_t> parse_iso_time(std::string_view text) { return parse_time(absl::RFC3339_full, text); }

std::optional<int64_t> parse_http_time(std::string_view text) {
  for (const char* format :
       {"%a, %d %b %Y %H:%M:%S GMT", "%a, %d %b %Y %H:%M:%S %z", "%A, %d-%b-%y %H:%M:%S GMT", "%a %b %e %H:%M:%S %Y"}) {
    if (const auto time = parse_time(format, text)) return time;
  }
  return std::nullopt;
}

std::optional<int64_t> parse_amz_time(std::string_view text) {
  if (text.size() != 16 || text[8] != 'T' || text[15] != 'Z') return std::nullopt;
  const auto date = parse_integer<unsigned>(text.substr(0, 8));
  const auto clock = parse_integer<unsigned>(text.substr(9, 6));
  if (!date || !clock) return std::nullopt;
  const std::chrono::year_month_day day{std::chrono::year(static_cast<int>(*date / 10000)),
                                        std::chrono::month(*date / 100 % 100), std::chrono::day(*date % 100)};
  const std::chrono::hours hour(*clock / 10000);
  const std::chrono::minutes minute(*clock / 100 % 100);
  const std::chrono::seconds second(*clock % 100);
  if (!day.ok() || hour.count() > 23 || minute.count() > 59 || second.count() > 60) return std::nullopt;
  return (std::chrono::sys_days(day) + hour + minute + second).time_since_epoch().count();
}

}  // namespace zonestore
