#include "s3/access_log.h"

#include <fcntl.h>
#include <fmt/compile.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <unistd.h>

#include <filesystem>
#include <utility>

#include "base/file_descriptor.h"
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
constexpr const char* kExcessFileSuffix = ".unauthenticated";
// Well below kMaxPendingBytes, so that a burst makes the writer drop no other line.
constexpr int64_t kMaxUnauthenticatedBurstBytes = int64_t{8} << 20;

void append_field(std::string& line, std::string_view name, std::string_view value) {
  ((line += ' ') += name) += '=';
  append_percent_encoded(line, value, /*keep_slashes=*/true);
}

// Otherwise a power loss would take the lines of about 30 s. A destination such as a pipe cannot be synchronized.
bool synchronize_file(int descriptor) { return fdatasync(descriptor) == 0 || errno == EINVAL || errno == EROFS; }

// It throws spdlog_ex.
BackgroundWriter::WriteFunction open_rotating_file(const std::string& path, size_t rotated_file_count) {
  const auto descriptor = std::make_shared<int>(-1);
  spdlog::file_event_handlers handlers;
  handlers.after_open = [descriptor](const std::filesystem::path& opened_path, std::FILE* file) {
    *descriptor = fileno(file);
    const FileDescriptor directory(open((opened_path.parent_path() / ".").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (directory.is_open()) std::ignore = fsync(directory.get());
  };
  auto sink = std::make_shared<spdlog::sinks::rotating_file_sink_st>(path, kMaxFileSize, rotated_file_count,
                                                                     /*rotate_on_open=*/false, handlers);
  sink->set_pattern("%v");
  return [sink, descriptor, has_failed = false](std::string_view lines) mutable {
    try {
      lines.remove_suffix(1);  // The sink ends the last line.
      sink->log({"access", spdlog::level::info, spdlog::string_view_t(lines)});
      sink->flush();
      if (!synchronize_file(*descriptor)) throw spdlog::spdlog_ex("fdatasync", errno);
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

BackgroundWriter::Options make_writer_options(const std::string& path, const char* suffix) {
  return {.dropped_lines_metric = "zonestore_s3_access_log_dropped_lines",
          .queue = path.empty() ? std::make_unique<LineQueue>(kMaxPendingBytes)
                                : std::make_unique<LineQueue>(kMaxPendingBytes, path + suffix),
          .min_write_interval = kWriteInterval};
}

}  // namespace

Result<std::shared_ptr<AccessLog>> AccessLog::open_file(const std::string& path) {
  try {
    return std::make_shared<AccessLog>(open_rotating_file(path, kRotatedFileCount),
                                       open_excess_file_later(path + kExcessFileSuffix), path);
  } catch (const spdlog::spdlog_ex& exception) {
    return make_error(ErrorCode::kIoError, "cannot open the access log: {}", exception.what());
  }
}

AccessLog::AccessLog(BackgroundWriter::WriteFunction write_lines, BackgroundWriter::WriteFunction write_excess_lines,
                     const std::string& path)
    : writer_(make_writer_options(path, ""), std::move(write_lines)),
      excess_writer_(make_writer_options(path, kExcessFileSuffix), std::move(write_excess_lines)),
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
  if (!record.session_name.empty()) append_field(line, "session_name", record.session_name);
  for (const AccessField& field : record.fields) append_field(line, field.name, field.value);
  line += '\n';
  select_writer(record.is_authenticated, std::ssize(line)).add_line(line);
}

void AccessLog::write_lines_after_crash() const {
  writer_.write_lines_after_crash();
  excess_writer_.write_lines_after_crash();
}

}  // namespace zonestore
