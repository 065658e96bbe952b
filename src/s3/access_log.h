#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/background_writer.h"
#include "base/result.h"

namespace zonestore {

struct AccessField {
  std::string_view name;
  std::string value;
};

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
  bool is_authenticated = false;
  std::string_view session_name;        // Empty unless the credentials have one.
  std::span<const AccessField> fields;  // Those of the operation.
};

// A rotating file of one line per request, written by a BackgroundWriter. Thread-safe.
//
// Requests without valid credentials must not rotate the history away. Beyond a burst, their lines get as many bytes
// as the other lines, and the excess goes to a second file.
class AccessLog {
 public:
  static Result<std::shared_ptr<AccessLog>> open_file(const std::string& path);
  // With the `path` of the log, the queued lines outlast the process.
  AccessLog(BackgroundWriter::WriteFunction write_lines, BackgroundWriter::WriteFunction write_excess_lines,
            const std::string& path = {});

  void write_record(const AccessRecord& record);
  // Appends the queued lines to the log. Requires: the threads that used this object are dead. It makes only
  // raw system calls.
  void write_lines_after_crash() const;

 private:
  BackgroundWriter& select_writer(bool is_authenticated, int64_t line_bytes);

  BackgroundWriter writer_;
  BackgroundWriter excess_writer_;
  std::atomic<int64_t> unauthenticated_budget_bytes_;
};

}  // namespace zonestore
