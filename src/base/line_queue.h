#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"

namespace zonestore {

// A ring buffer of log lines that is consistent at every instant, so another process can write it out after a crash.
// One thread at a time may add lines while another removes them.
class LineQueue {
 public:
  // The queue is in the memory of this process.
  explicit LineQueue(size_t capacity);
  // Appends the lines that dead processes have queued for `log_path` to that file. The new queue is a file in
  // `queue_directory`, which must be a tmpfs, or after a warning in the memory of this process.
  LineQueue(size_t capacity, const std::string& log_path, const std::string& queue_directory = "/dev/shm");
  LineQueue(const LineQueue&) = delete;
  ~LineQueue();

  // `line` ends with a line feed. Returns false if it does not fit.
  bool try_add_line(std::string_view line);
  // Returns whole lines, in two parts.
  std::array<std::string_view, 2> get_text() const;
  void remove_text(size_t size) { header_->removed_bytes += size; }
  uint64_t get_added_bytes() const { return header_->added_bytes; }
  uint64_t get_removed_bytes() const { return header_->removed_bytes; }
  bool empty() const { return get_added_bytes() == get_removed_bytes(); }

  // Both require that no line is added afterwards, and make only raw system calls.
  void remove_file_if_empty() const;
  void move_lines_to_log();

 private:
  // The ring follows it. A change of the layout needs another kFilePrefix.
  struct Header {
    std::atomic<uint64_t> removed_bytes;
    std::atomic<uint64_t> added_bytes;
  };

  size_t get_mapping_size() const { return sizeof(Header) + capacity_; }
  char* get_ring() const { return reinterpret_cast<char*>(header_ + 1); }
  bool has_valid_lines() const;
  bool try_move_to_file(std::string path_template);
  void recover_file(const std::string& path, bool is_for_same_log) const;

  const size_t capacity_;
  Header* header_;
  std::string log_path_;
  std::string file_path_;
  FileDescriptor locked_file_;
};

}  // namespace zonestore
