#pragma once

#include <spdlog/fwd.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"

namespace spdlog::details {
class thread_pool;  // NOLINT(readability-identifier-naming)
}  // namespace spdlog::details

namespace zonestore {

struct AccessRecord {
  int64_t unix_time_ms = 0;
  std::string_view request_id;
  std::string_view client_address;
  std::string_view access_key_id;
  std::string_view operation;
  std::string_view bucket;
  std::string_view key;
  int status = 0;
  uint64_t sent_bytes = 0;
};

// A rotating file of one line per request, written by a background thread. Thread-safe. If the disk falls behind,
// the oldest queued lines are dropped and counted.
class AccessLog {
 public:
  static Result<std::shared_ptr<AccessLog>> open_file(const std::string& path);
  void write_record(const AccessRecord& record);

 private:
  std::shared_ptr<spdlog::logger> logger_;
  std::shared_ptr<spdlog::details::thread_pool> thread_pool_;  // Joined before `logger_` is destroyed.
};

}  // namespace zonestore
