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
      changed.wait(lock, [this] { return !queue.empty() || is_closed; });
      if (queue.empty()) return;
      lock.unlock();
      for (const std::string_view part : queue.get_text()) lines += part;
      if (!write_lines(lines)) dropped_lines.Increment(static_cast<double>(std::ranges::count(lines, '\n')));
      queue.remove_text(lines.size());
      lock.lock();
      changed.notify_all();
      lock.unlock();
      std::this_thread::sleep_for(options.min_write_interval);
    }
  }

  const Options options;
  const WriteFunction write_lines;
  prometheus::Gauge& dropped_lines =
      get_gauge(options.dropped_lines_metric, "Log lines that this process has dropped.");
  LineQueue& queue = *options.queue;
  std::mutex mutex;  // Guards additions to `queue`, and `is_closed`.
  std::condition_variable changed;
  bool is_closed = false;
};

BackgroundWriter::BackgroundWriter(Options options, WriteFunction write_lines)
    : state_(std::make_shared<State>(std::move(options), std::move(write_lines))) {
  // Detached, because a write may never return.
  std::thread([state = state_] { state->write_pending_lines(); }).detach();
}

BackgroundWriter::~BackgroundWriter() {
  flush_lines();
  state_->queue.remove_file_if_empty();
  const std::scoped_lock lock(state_->mutex);
  state_->is_closed = true;
  state_->changed.notify_all();
}

void BackgroundWriter::add_line(std::string_view line) {
  const std::scoped_lock lock(state_->mutex);
  if (state_->queue.empty()) state_->changed.notify_all();
  if (!state_->queue.try_add_line(line)) state_->dropped_lines.Increment();
}

void BackgroundWriter::write_lines_after_crash() const { state_->queue.move_lines_to_log(); }

void BackgroundWriter::flush_lines() {
  std::unique_lock lock(state_->mutex);
  const uint64_t end_offset = state_->queue.get_added_bytes();
  state_->changed.wait_for(lock, std::chrono::seconds(1),
                           [&] { return state_->queue.get_removed_bytes() >= end_offset; });
}

}  // namespace zonestore
