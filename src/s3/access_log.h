#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/background_writer.h"
#include "base/result.h"

namespace zonestore {

struct AccessRecord {
  int64_t unix_time_ms = 0;
  std::string_view request_id;
  std::string_view client_address;
  std::string_view forwarded_address;  // Empty unless the client is a trusted proxy.
  std::string_view access_key_id;
  std::string_view operation;
  std::string_view bucket;
  std::string_view key;
  int status = 0;
  uint64_t sent_bytes = 0;
};

// A rotating file of one line per request, written by a BackgroundWriter. Thread-safe.
class AccessLog {
 public:
  static Result<std::shared_ptr<AccessLog>> open_file(const std::string& path);
  explicit AccessLog(BackgroundWriter::WriteFunction write_lines);

  void write_record(const AccessRecord& record);

 private:
  BackgroundWriter writer_;
};

}  // namespace zonestore
