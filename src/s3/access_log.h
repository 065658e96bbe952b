#pragma once

#include <spdlog/fwd.h>

#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <thread>

#include "base/metrics.h"
#include "base/result.h"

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
// new lines are dropped and counted.
class AccessLog {
 public:
  static Result<std::shared_ptr<AccessLog>> open_file(const std::string& path);
  explicit AccessLog(std::shared_ptr<spdlog::logger> logger);

  void write_record(const AccessRecord& record);

 private:
  void write_pending_lines(const std::stop_token& stop_token);

  std::shared_ptr<spdlog::logger> logger_;
  prometheus::Gauge& dropped_lines_;
  std::mutex mutex_;  // Guards pending_lines_.
  std::string pending_lines_;
  std::jthread writer_;
};

}  // namespace zonestore
