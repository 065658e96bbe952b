#include "s3/access_log.h"

#include <fcntl.h>
#include <fmt/compile.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <utility>

#include "base/log.h"
#include "runtime/socket_address.h"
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
constexpr size_t kRotatedExcessFileCount = 1;
// Well below kMaxPendingBytes, so that a burst makes the writer drop no other line.
constexpr int64_t kMaxUnauthenticatedBurstBytes = int64_t{8} << 20;

void append_field(std::string& line, std::string_view name, std::string_view value) {
  ((line += ' ') += name) += '=';
  append_percent_encoded(line, value, /*keep_slashes=*/true);
}

// It throws spdlog_ex.
BackgroundWriter::WriteFunction open_rotating_file(const std::string& path, size_t rotated_file_count) {
  auto sink = std::make_shared<spdlog::sinks::rotating_file_sink_st>(path, kMaxFileSize, rotated_file_count);
  sink->set_pattern("%v");
  return [sink, has_failed = false](std::string_view lines) mutable {
    try {
      lines.remove_suffix(1);  // The sink ends the last line.
      sink->log({"access", spdlog::level::info, spdlog::string_view_t(lines)});
      sink->flush();
      has_failed = false;
    } catch (const spdlog::spdlog_ex& exception) {
      if (!std::exchange(has_failed, true)) log_error("cannot write the access log: {}", exception.what());
    }
    return !has_failed;
  };
}

// Creates the file with its first line, so that its existence signals a flood.
BackgroundWriter::WriteFunction open_excess_file_later(std::string path) {
  return [path = std::move(path), write_lines = BackgroundWriter::WriteFunction()](std::string_view lines) mutable {
    try {
      if (!write_lines) write_lines = open_rotating_file(path, kRotatedExcessFileCount);
    } catch (const spdlog::spdlog_ex&) {
      return false;  // The writer counts the lines as dropped, which raises an alert.
    }
    return write_lines(lines);
  };
}

BackgroundWriter::Options make_writer_options() {
  return {.dropped_lines_metric = "zonestore_s3_access_log_dropped_lines",
          .max_pending_bytes = kMaxPendingBytes,
          .min_write_interval = kWriteInterval};
}

}  // namespace

Result<std::shared_ptr<AccessLog>> AccessLog::open_file(const std::string& path) {
  try {
    return std::make_shared<AccessLog>(open_rotating_file(path, kRotatedFileCount),
                                       open_excess_file_later(path + ".unauthenticated"));
  } catch (const spdlog::spdlog_ex& exception) {
    return make_error(ErrorCode::kIoError, "cannot open the access log: {}", exception.what());
  }
}

AccessLog::AccessLog(BackgroundWriter::WriteFunction write_lines, BackgroundWriter::WriteFunction write_excess_lines)
    : writer_(make_writer_options(), std::move(write_lines)),
      excess_writer_(make_writer_options(), std::move(write_excess_lines)),
      unauthenticated_budget_bytes_(kMaxUnauthenticatedBurstBytes) {}

// Concurrent calls may move the budget beyond its limits by one line each.
BackgroundWriter& AccessLog::select_writer(bool is_authenticated, int64_t line_bytes) {
  if (is_authenticated) {
    if (unauthenticated_budget_bytes_ < kMaxUnauthenticatedBurstBytes) unauthenticated_budget_bytes_ += line_bytes;
    return writer_;
  }
  if (unauthenticated_budget_bytes_ < line_bytes) return excess_writer_;
  unauthenticated_budget_bytes_ -= line_bytes;
  return writer_;
}

void AccessLog::write_record(const AccessRecord& record) {
  std::string line;
  line.reserve(kTypicalLineBytes);
  append_iso_time(line += "time=", record.unix_time_ms);
  append_field(line, "request_id", record.request_id);
  append_field(line, "access_key_id", record.access_key_id);
  append_field(line, "operation", record.operation);
  append_field(line, "bucket", record.bucket);
  append_field(line, "key", record.key);
  fmt::format_to(std::back_inserter(line), FMT_COMPILE(" status={} sent_bytes={} client={}"), record.status,
                 record.sent_bytes, record.client_address);
  if (!record.forwarded_address.empty()) {
    const bool is_address = is_ip_address(std::string(record.forwarded_address));
    (line += " forwarded_for=") += is_address ? record.forwarded_address : "invalid";
  }
  line += '\n';
  select_writer(record.is_authenticated, std::ssize(line)).add_line(line);
}

void AccessLog::write_lines_after_crash(const char* path) const {
  const auto [first_part, second_part] = writer_.get_unwritten_text();
  if (first_part.empty()) return;
  const int64_t descriptor = syscall(SYS_open, path, O_RDWR | O_APPEND | O_CREAT, 0666);
  // The crash may have interrupted a write within a line.
  char last_byte = '\n';
  syscall(SYS_pread64, descriptor, &last_byte, size_t{1}, syscall(SYS_lseek, descriptor, off_t{-1}, SEEK_END));
  const auto make_iovec = [](std::string_view text) { return iovec{const_cast<char*>(text.data()), text.size()}; };
  const std::array parts = {make_iovec(last_byte == '\n' ? "" : "\n"), make_iovec(first_part), make_iovec(second_part)};
  syscall(SYS_writev, descriptor, parts.data(), parts.size());
  syscall(SYS_close, descriptor);
}

}  // namespace zonestore
