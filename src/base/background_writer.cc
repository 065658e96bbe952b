#include "base/background_writer.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/metrics.h"

namespace zonestore {

struct BackgroundWriter::State {
  void write_pending_lines() {
    for (std::string lines;; lines.clear()) {
      std::unique_lock lock(mutex);
      changed.wait(lock, [this] { return finished_bytes < added_bytes || is_closed; });
      if (finished_bytes == added_bytes) return;
      lock.unlock();
      for (const std::string_view part : get_unwritten_text()) lines += part;
      if (!write_lines(lines)) dropped_lines.Increment(static_cast<double>(std::ranges::count(lines, '\n')));
      finished_bytes += lines.size();
      lock.lock();
      changed.notify_all();
      lock.unlock();
      std::this_thread::sleep_for(options.min_write_interval);
    }
  }

  std::array<std::string_view, 2> get_unwritten_text() const {
    const uint64_t start_offset = finished_bytes;
    const uint64_t size = added_bytes - start_offset;
    const std::string_view bytes(ring.get(), options.max_pending_bytes);
    const std::string_view first_part = bytes.substr(start_offset % bytes.size(), size);
    return {first_part, bytes.substr(0, size - first_part.size())};
  }

  const Options options;
  const WriteFunction write_lines;
  prometheus::Gauge& dropped_lines =
      get_gauge(options.dropped_lines_metric, "Log lines that this process has dropped.");
  // At every instant, the ring has whole lines from `finished_bytes` to `added_bytes`.
  const std::unique_ptr<char[]> ring = std::make_unique_for_overwrite<char[]>(options.max_pending_bytes);
  std::atomic<uint64_t> finished_bytes = 0;
  std::mutex mutex;  // Guards changes of the members below.
  std::condition_variable changed;
  std::atomic<uint64_t> added_bytes = 0;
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
  const size_t capacity = state_->options.max_pending_bytes;
  const uint64_t pending_bytes = state_->added_bytes - state_->finished_bytes;
  if (pending_bytes + line.size() > capacity) {
    state_->dropped_lines.Increment();
    return;
  }
  if (pending_bytes == 0) state_->changed.notify_all();
  const size_t offset = state_->added_bytes % capacity;
  const size_t first_size = line.copy(state_->ring.get() + offset, capacity - offset);
  line.copy(state_->ring.get(), capacity, first_size);
  state_->added_bytes += line.size();
}

std::array<std::string_view, 2> BackgroundWriter::get_unwritten_text() const { return state_->get_unwritten_text(); }

void BackgroundWriter::flush_lines() {
  std::unique_lock lock(state_->mutex);
  const uint64_t end_offset = state_->added_bytes;
  state_->changed.wait_for(lock, std::chrono::seconds(1), [&] { return state_->finished_bytes >= end_offset; });
}

}  // namespace zonestore
