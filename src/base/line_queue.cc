#include "base/line_queue.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <xxhash.h>

#include <algorithm>
#include <filesystem>

#include "base/log.h"

namespace zonestore {
namespace {

// A hash of the log's path and a random suffix follow it.
constexpr std::string_view kFilePrefix = "zonestore-log-";

// Returns whether it has written all of `text`. It makes only raw system calls.
bool append_to_file(const char* path, const std::array<std::string_view, 2>& text) {
  const int64_t descriptor = syscall(SYS_open, path, O_RDWR | O_APPEND | O_CREAT | O_CLOEXEC, 0666);
  // A crash may have interrupted a write within a line.
  char last_byte = '\n';
  syscall(SYS_pread64, descriptor, &last_byte, size_t{1}, syscall(SYS_lseek, descriptor, off_t{-1}, SEEK_END));
  const std::string_view separator = last_byte == '\n' ? "" : "\n";
  const auto make_iovec = [](std::string_view part) { return iovec{const_cast<char*>(part.data()), part.size()}; };
  const std::array parts = {make_iovec(separator), make_iovec(text[0]), make_iovec(text[1])};
  const int64_t size = syscall(SYS_writev, descriptor, parts.data(), parts.size());
  syscall(SYS_close, descriptor);
  return std::cmp_equal(size, separator.size() + text[0].size() + text[1].size());
}

}  // namespace

LineQueue::LineQueue(size_t capacity)
    : capacity_(capacity),
      header_(static_cast<Header*>(
          mmap(nullptr, get_mapping_size(), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0))) {
  ZS_CHECK(header_ != MAP_FAILED, "cannot allocate a queue of capacity={}: {}", capacity, describe_errno());
}

LineQueue::LineQueue(size_t capacity, const std::string& log_path, const std::string& queue_directory)
    : LineQueue(capacity) {
  std::error_code error;
  log_path_ = std::filesystem::absolute(log_path, error);
  const std::string prefix = fmt::format("{}{:016x}-", kFilePrefix, XXH3_64bits(log_path_.data(), log_path_.size()));
  for (std::filesystem::directory_iterator entry(queue_directory, error), end; entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.starts_with(kFilePrefix)) recover_file(entry->path(), name.starts_with(prefix));
  }
  if (try_move_to_file(fmt::format("{}/{}XXXXXX", queue_directory, prefix))) return;
  log_warning("a kill may lose the last lines of {}, because a file of size={} cannot be created in {}: {}", log_path_,
              get_mapping_size(), queue_directory, describe_errno());
  remove_file_if_empty();
  file_path_.clear();
  locked_file_ = {};
}

LineQueue::~LineQueue() { munmap(header_, get_mapping_size()); }

bool LineQueue::try_add_line(std::string_view line) {
  if (get_added_bytes() - get_removed_bytes() + line.size() > capacity_) return false;
  const size_t offset = get_added_bytes() % capacity_;
  const size_t first_size = line.copy(get_ring() + offset, capacity_ - offset);
  line.copy(get_ring(), capacity_, first_size);
  header_->added_bytes += line.size();
  return true;
}

std::array<std::string_view, 2> LineQueue::get_text() const {
  const uint64_t start_offset = get_removed_bytes();
  const uint64_t size = get_added_bytes() - start_offset;
  const std::string_view bytes(get_ring(), capacity_);
  const std::string_view first_part = bytes.substr(start_offset % capacity_, size);
  return {first_part, bytes.substr(0, size - first_part.size())};
}

void LineQueue::remove_file_if_empty() const {
  if (empty() && !file_path_.empty()) syscall(SYS_unlink, file_path_.c_str());
}

void LineQueue::move_lines_to_log() {
  if (!empty() && append_to_file(log_path_.c_str(), get_text())) header_->removed_bytes = get_added_bytes();
  remove_file_if_empty();
}

bool LineQueue::has_valid_lines() const {
  const auto is_ascii_text = [](std::string_view part) {
    return std::ranges::all_of(part, [](char byte) { return byte == '\n' || (byte >= ' ' && byte <= '~'); });
  };
  return get_added_bytes() - get_removed_bytes() <= capacity_ && std::ranges::all_of(get_text(), is_ascii_text) &&
         get_ring()[(get_added_bytes() - 1) % capacity_] == '\n';
}

// Requires: the queue is empty. After a failure, errno has its cause.
bool LineQueue::try_move_to_file(std::string path_template) {
  locked_file_ = FileDescriptor(mkostemp(path_template.data(), O_CLOEXEC));
  if (!locked_file_.is_open()) return false;
  file_path_ = std::move(path_template);
  // Without the allocation, a full file system would raise SIGBUS in a request.
  if (flock(locked_file_.get(), LOCK_EX) != 0 ||
      fallocate(locked_file_.get(), 0, 0, static_cast<off_t>(get_mapping_size())) != 0) {
    return false;
  }
  // A mapping of `locked_file_` would keep the lock until the memory of the dead process is freed.
  const FileDescriptor file(open(file_path_.c_str(), O_RDWR | O_CLOEXEC));
  void* mapping = mmap(nullptr, get_mapping_size(), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (mapping == MAP_FAILED) return false;
  munmap(std::exchange(header_, static_cast<Header*>(mapping)), get_mapping_size());
  return true;
}

// The file of another log is removed only if it has no lines.
void LineQueue::recover_file(const std::string& path, bool is_for_same_log) const {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  struct stat status{};
  // Every user can create files in the directory. A queue has a size only once it is locked.
  if (fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_uid != geteuid() ||
      status.st_size == 0 || flock(file.get(), LOCK_SH | LOCK_NB) != 0) {
    return;
  }
  LineQueue queue(capacity_);
  queue.log_path_ = log_path_;
  queue.file_path_ = path;
  const auto read_prefix = [&](size_t size) { return std::cmp_equal(pread(file.get(), queue.header_, size, 0), size); };
  if (read_prefix(sizeof(Header))) queue.remove_file_if_empty();
  if (!is_for_same_log || (queue.empty() && std::cmp_equal(status.st_size, get_mapping_size()))) return;
  if (!read_prefix(get_mapping_size()) || !queue.has_valid_lines()) {
    log_error("the last lines of {} are lost, because their queue {} is damaged", log_path_, path);
    unlink(path.c_str());
    return;
  }
  queue.move_lines_to_log();
  if (!queue.empty()) log_error("cannot append the queue {} to {}; the next start retries", path, log_path_);
}

}  // namespace zonestore
