#pragma once

#include <cstdint>
#include <fstream>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/result.h"

namespace zonestore::bench {

enum class Method : uint8_t { kAppend, kPut, kDelete, kGet, kHead, kList };

struct ListedObject {
  std::string key;
  uint64_t size = 0;
};

// One request of a client, with all its attempts, and the final response. Times are from the client's monotonic clock.
struct HistoryEvent {
  bool is_mutation() const { return method <= Method::kDelete; }
  bool is_success() const { return status / 100 == 2; }
  bool is_not_found() const { return status == 404; }
  bool is_answered() const { return status != 0; }

  Method method = Method::kGet;
  std::string key;          // The prefix of a LIST.
  uint64_t content_id = 0;  // The content that a write sent or a GET received.
  uint64_t offset = 0;
  uint64_t length = 0;  // The payload bytes that a write sent or a GET received.

  int64_t start_us = 0;
  int64_t last_attempt_start_us = 0;
  int64_t end_us = 0;
  int64_t wait_us = 0;                   // The longest time without a final response or response bytes.
  uint32_t abandoned_attempt_count = 0;  // Attempts that may have taken effect, or may still do so.

  std::string last_error;  // Why the latest unsuccessful attempt failed.
  int status = 0;          // The HTTP status, or 0 if the client stopped retrying.
  uint64_t object_size = 0;
  bool is_corrupt = false;  // The response was malformed, or its bytes were not written at that offset.
  std::vector<ListedObject> listing;
  bool is_truncated = false;
};

// Returns one line of JSON, without a line break.
std::string format_event(const HistoryEvent& event);

// Writes a history file, one event per line. Thread-safe.
class HistoryWriter {
 public:
  static Result<std::unique_ptr<HistoryWriter>> create_file(const std::string& path);

  void write_event(const HistoryEvent& event);
  // Fails if any write failed.
  Result<void> close_file();

 private:
  Result<void> check_stream() const;

  std::string path_;
  std::mutex mutex_;
  std::ofstream file_;
};

Result<std::vector<HistoryEvent>> read_history(const std::string& path);

}  // namespace zonestore::bench
