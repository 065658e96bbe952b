#include "base/log.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdlib>

namespace zonestore {

static_assert(static_cast<int>(LogLevel::kDebug) == spdlog::level::debug);
static_assert(static_cast<int>(LogLevel::kError) == spdlog::level::err);

void write_log(LogLevel level, fmt::string_view format, fmt::format_args args) {
  const auto spdlog_level = static_cast<spdlog::level::level_enum>(level);
  spdlog::logger* logger = spdlog::default_logger_raw();
  if (logger->should_log(spdlog_level)) logger->log(spdlog_level, absl::Utf8SafeCHexEscape(fmt::vformat(format, args)));
}

void fail_check(const char* file, int line, const char* condition, std::string_view message) {
  alarm(3);  // Ends the process if standard error blocks.
  spdlog::default_logger_raw()->flush();
  fmt::print(stderr, "{}:{}: check failed: {} {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace zonestore
