#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string_view>

namespace zonestore {

enum class LogLevel : uint8_t { kDebug = 1, kInfo, kWarning, kError };

// Writes to spdlog's default logger. Control characters are escaped, so client text cannot forge a line.
void write_log(LogLevel level, fmt::string_view format, fmt::format_args args);

template <typename... Args>
void log_debug(fmt::format_string<const Args&...> format, const Args&... args) {
  write_log(LogLevel::kDebug, format, fmt::make_format_args(args...));
}
template <typename... Args>
void log_info(fmt::format_string<const Args&...> format, const Args&... args) {
  write_log(LogLevel::kInfo, format, fmt::make_format_args(args...));
}
template <typename... Args>
void log_warning(fmt::format_string<const Args&...> format, const Args&... args) {
  write_log(LogLevel::kWarning, format, fmt::make_format_args(args...));
}
template <typename... Args>
void log_error(fmt::format_string<const Args&...> format, const Args&... args) {
  write_log(LogLevel::kError, format, fmt::make_format_args(args...));
}

[[noreturn]] void fail_check(const char* file, int line, const char* condition, std::string_view message = {});

}  // namespace zonestore

// Aborts on a programmer error, in every build type. An optional format string and its arguments follow the condition.
#define ZS_CHECK(condition, ...) \
  ((condition) ? void()          \
               : ::zonestore::fail_check(__FILE__, __LINE__, #condition __VA_OPT__(, fmt::format(__VA_ARGS__))))
