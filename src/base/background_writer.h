#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/line_queue.h"

namespace zonestore {

// Writes the lines of a log on its own thread, so that a slow, full or broken destination never blocks a caller. Lines
// that cannot be queued or written are dropped and counted. Thread-safe.
class BackgroundWriter {
 public:
  // Receives whole lines, and returns whether it wrote them. It may outlive the BackgroundWriter.
  using WriteFunction = std::function<bool(std::string_view)>;

  struct Options {
    std::string dropped_lines_metric;
    std::unique_ptr<LineQueue> queue;
    std::chrono::milliseconds min_write_interval{};
  };

  BackgroundWriter(Options options, WriteFunction write_lines);
  BackgroundWriter(const BackgroundWriter&) = delete;
  // Calls flush_lines(). The queue's file stays if lines remain.
  ~BackgroundWriter();

  // `line` ends with a line feed.
  void add_line(std::string_view line);
  // Waits for the queued lines to be written, but for at most a second.
  void flush_lines();
  // See LineQueue::move_lines_to_log(). It takes no lock. Requires: the threads that used this object are dead.
  void write_lines_after_crash() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace zonestore
