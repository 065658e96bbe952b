#include "runtime/page_splicer.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/file_descriptor.h"
#include "base/log.h"

namespace zonestore {
namespace {

constexpr int kPipeBytes = 1 << 20;

// Empty between calls, so that the sockets of a thread can share it.
struct Pipe {
  bool try_open() {
    if (read_end.is_open()) return true;
    null_device = FileDescriptor(open("/dev/null", O_WRONLY | O_CLOEXEC));
    std::array<int, 2> ends{};
    if (!null_device.is_open() || pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC) != 0) return false;
    read_end = FileDescriptor(ends[0]);
    write_end = FileDescriptor(ends[1]);
    fcntl(write_end.get(), F_SETPIPE_SZ, kPipeBytes);  // A smaller pipe only needs more calls.
    return true;
  }

  FileDescriptor read_end;
  FileDescriptor write_end;
  FileDescriptor null_device;
};

}  // namespace

ssize_t splice_pages(int socket, std::span<const iovec> vectors) {
  thread_local Pipe pipe;
  if (!pipe.try_open()) return -1;
  const ssize_t piped_bytes = vmsplice(pipe.write_end.get(), vectors.data(), vectors.size(), SPLICE_F_NONBLOCK);
  if (piped_bytes < 0) return -1;
  const ssize_t sent_bytes = splice(pipe.read_end.get(), nullptr, socket, nullptr, piped_bytes, SPLICE_F_NONBLOCK);
  if (const ssize_t unsent_bytes = piped_bytes - std::max<ssize_t>(sent_bytes, 0); unsent_bytes > 0) {
    ZS_CHECK(splice(pipe.read_end.get(), nullptr, pipe.null_device.get(), nullptr, unsent_bytes, 0) == unsent_bytes,
             "cannot discard unsent_bytes={}: {}", unsent_bytes, describe_errno());
  }
  return sent_bytes;
}

}  // namespace zonestore
