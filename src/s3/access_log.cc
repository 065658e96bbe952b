#include "s3/access_log.h"

#include <fmt/compile.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/rotating_file_sink.h>

#include "base/metrics.h"
#include "s3/text.h"
#include "s3/timestamp.h"

namespace zonestore {
namespace {

constexpr size_t kMaxPendingBytes = size_t{16} << 20;
constexpr size_t kTypicalLineBytes = 320;
// Waking the writer for each line would cost as much as a HEAD request.
constexpr std::chrono::milliseconds kWriteInterval{50};
constexpr size_t kMaxFileSize = size_t{256} << 20;
constexpr size_t kRotatedFileCount = 7;

void append_field(std::string& line, std::string_view name, std::string_view value) {
  ((line += ' ') += name) += '=';
  append_percent_encoded(line, value, /*keep_slashes=*/true);
}

}  // namespace

Result<std::shared_ptr<AccessLog>> AccessLog::open_file(const std::string& path) {
  try {
    auto sink = std::make_shared<spdlog::sinks::rotating_file_sink_st>(path, kMaxFileSize, kRotatedFileCount);
    auto logger = std::make_shared<spdlog::logger>("access", std::move(sink));
    logger->set_pattern("%v");
    return std::make_shared<AccessLog>(std::move(logger));
  } catch (const spdlog::spdlog_ex& exception) {
    return make_error(ErrorCode::kIoError, "cannot open the access log: {}", exception.what());
  }
}

AccessLog::AccessLog(std::shared_ptr<spdlog::logger> logger)
    : logger_(std::move(logger)),
      dropped_lines_(
          get_gauge("zonestore_s3_access_log_dropped_lines", "Access log lines that this process has dropped.")),
      writer_([this](const std::stop_token& stop_token) { write_pending_lines(stop_token); }) {}

void AccessLog::write_record(const AccessRecord& record) {
  std::string line;
  line.reserve(kTypicalLineBytes);
  append_iso_time(line += "time=", record.unix_time_ms);
  append_field(line, "request_id", record.request_id);
  append_field(line, "access_key_id", record.access_key_id);
  append_field(line, "operation", record.operation);
  append_field(line, "bucket", record.bucket);
  append_field(line, "key", record.key);
  fmt::format_to(std::back_inserter(line), FMT_COMPILE(" status={} sent_bytes={} client={}\n"), record.status,
                 record.sent_bytes, record.client_address);
  const std::scoped_lock lock(mutex_);
  if (pending_lines_.size() < kMaxPendingBytes) {
    pending_lines_ += line;
  } else {
    dropped_lines_.Increment();
  }
}

void AccessLog::write_pending_lines(const std::stop_token& stop_token) {
  std::condition_variable_any stop_requested;
  std::string lines;
  for (bool is_last_write = false; !is_last_write; lines.clear()) {
    {
      std::unique_lock lock(mutex_);
      stop_requested.wait_for(lock, stop_token, kWriteInterval, [] { return false; });
      is_last_write = stop_token.stop_requested();
      lines.swap(pending_lines_);
    }
    if (lines.empty()) continue;
    lines.pop_back();  // The logger ends the last line.
    logger_->log(spdlog::level::info, spdlog::string_view_t(lines));
    logger_->flush();
  }
}

}  // namespace zonestore
