#include "cli/node_log.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <mutex>

#include "base/background_writer.h"

namespace zonestore {
namespace {

// A blocked fwrite() would hold the lock of stderr, for which exit() may wait.
bool write_to_standard_error(std::string_view text) {
  while (!text.empty()) {
    const ssize_t size = write(STDERR_FILENO, text.data(), text.size());
    if (size <= 0) return false;
    text.remove_prefix(size);
  }
  return true;
}

class BackgroundSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    writer_.add_line({line.data(), line.size()});
  }
  void flush_() override { writer_.flush_lines(); }

  BackgroundWriter writer_{{.dropped_lines_metric = "zonestore_node_log_dropped_lines",
                            .queue = std::make_unique<LineQueue>(size_t{1} << 20)},
                           write_to_standard_error};
};

}  // namespace

void start_node_log(const std::string& node_name, const std::string& log_level) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(node_name, std::make_shared<BackgroundSink>()));
  spdlog::set_level(spdlog::level::from_str(log_level));
}

}  // namespace zonestore
