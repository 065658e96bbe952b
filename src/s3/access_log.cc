#include "s3/access_log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/rotating_file_sink.h>

#include "base/metrics.h"
#include "s3/text.h"
#include "s3/timestamp.h"

namespace zonestore {
namespace {

constexpr size_t kMaxQueuedLineCount = 16384;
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
    auto log = std::make_shared<AccessLog>();
    log->thread_pool_ = std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLineCount, 1);
    log->logger_ = std::make_shared<spdlog::async_logger>("access", std::move(sink), log->thread_pool_,
                                                          spdlog::async_overflow_policy::overrun_oldest);
    log->logger_->set_pattern("%v");
    log->logger_->flush_on(spdlog::level::info);
    return log;
  } catch (const spdlog::spdlog_ex& exception) {
    return make_error(ErrorCode::kIoError, "cannot open the access log: {}", exception.what());
  }
}

void AccessLog::write_record(const AccessRecord& record) {
  std::string line = "time=";
  append_iso_time(line, record.unix_time_ms);
  append_field(line, "request_id", record.request_id);
  append_field(line, "access_key_id", record.access_key_id);
  append_field(line, "operation", record.operation);
  append_field(line, "bucket", record.bucket);
  append_field(line, "key", record.key);
  logger_->info("{} status={} sent_bytes={} client={}", line, record.status, record.sent_bytes, record.client_address);
  thread_local prometheus::Gauge& dropped_lines =
      get_gauge("zonestore_s3_access_log_dropped_lines", "Access log lines that this process has dropped.");
  dropped_lines.Set(static_cast<double>(thread_pool_->overrun_counter()));
}

}  // namespace zonestore
