#include "base/background_writer.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/metrics.h"

namespace zonestore {

struct BackgroundWriter::State {
  void write_pending_lines() {
    for (std::string lines;; lines.clear()) {
      std::unique_lock lock(mutex);
      changed.wait(lock, [this] { return !pending_lines.empty() || is_closed; });
      if (pending_lines.empty()) return;
      lines.swap(pending_lines);
      lock.unlock();
      if (!write_lines(lines)) dropped_lines.Increment(static_cast<double>(std::ranges::count(lines, '\n')));
      lock.lock();
      finished_bytes += lines.size();
      changed.notify_all();
      lock.unlock();
      std::this_thread::sleep_for(options.min_write_interval);
    }
  }

  const Options options;
  const WriteFunction write_lines;
  prometheus::Gauge& dropped_lines =
      get_gauge(options.dropped_lines_metric, "Log lines that this process has dropped.");
  std::mutex mutex;  // Guards the members below.
  std::condition_variable changed;
  std::string pending_lines;
  uint64_t added_bytes = 0;
  uint64_t finished_bytes = 0;
  bool is_closed = false;
};

BackgroundWriter::BackgroundWriter(Options options, WriteFunction write_lines)
    : state_(std::make_shared<State>(std::move(options), std::move(write_lines))) {
  // Detached, because a write may never return.
  std::thread([state = state_] { state->write_pending_lines(); }).detach();
}

BackgroundWriter::~BackgroundWriter() {
  flush_lines();
  const std::scoped_lock lock(state_->mutex);
  state_->is_closed = true;
  state_->changed.notify_all();
}

void BackgroundWriter::add_line(std::string_view line) {
  const std::scoped_lock lock(state_->mutex);
  if (state_->pending_lines.size() >= state_->options.max_pending_bytes) {
    state_->dropped_lines.Increment();
    return;
  }
  if (state_->pending_lines.empty()) state_->changed.notify_all();
  state_->pending_lines += line;
  state_->added_bytes += line.size();
}

void BackgroundWriter::flush_lines() {
  std::unique_lock lock(state_->mutex);
  const uint64_t end_offset = state_->added_bytes;
  state_->changed.wait_for(lock, std::chrono::seconds(1), [&] { return state_->finished_bytes >= end_offset; });
}

}  // namespace zonestore
