#pragma once

#include <array>
#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

namespace zonestore {

// Writes the lines of a log on its own thread, so that a slow, full or broken destination never blocks a caller. Lines
// that cannot be queued or written are dropped and counted. Thread-safe.
class BackgroundWriter {
 public:
  // Receives whole lines, and returns whether it wrote them. It may outlive the BackgroundWriter.
  using WriteFunction = std::function<bool(std::string_view)>;

  struct Options {
    std::string dropped_lines_metric;
    size_t max_pending_bytes = 0;
    std::chrono::milliseconds min_write_interval{};
  };

  BackgroundWriter(Options options, WriteFunction write_lines);
  BackgroundWriter(const BackgroundWriter&) = delete;
  // Calls flush_lines().
  ~BackgroundWriter();

  // `line` ends with a line feed.
  void add_line(std::string_view line);
  // Waits for the queued lines to be written, but for at most a second.
  void flush_lines();
  // Returns the lines whose write has not returned, in two parts. It takes no lock, so it also works in a process that
  // shares this memory after a crash.
  std::array<std::string_view, 2> get_unwritten_text() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace zonestore
