#include "runtime/page_splicer.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>

#include "base/file_descriptor.h"
#include "base/log.h"
#include "base/probe.h"

namespace zonestore {
namespace {

constexpr int kPipeBytes = 1 << 20;

// Empty between calls, so that the sockets of a thread can share it.
struct Pipe {
  Pipe() : null_device(open("/dev/null", O_WRONLY | O_CLOEXEC)) {
    std::array<int, 2> ends{};
    if (null_device.is_open() && pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC) == 0) {
      read_end = FileDescriptor(ends[0]);
      write_end = FileDescriptor(ends[1]);
      // Podman's default seccomp profile denies vmsplice(), and a user's pipes have a limited total size.
      is_usable = fcntl(ends[1], F_SETPIPE_SZ, kPipeBytes) > 0 && vmsplice(ends[1], nullptr, 0, 0) == 0;
    }
    if (is_usable) return;
    log_warning("large messages are copied, because splicing is unavailable: {}", describe_errno());
    ZS_PROBE("host.zero_copy_unavailable");
  }

  bool is_usable = false;
  FileDescriptor read_end;
  FileDescriptor write_end;
  FileDescriptor null_device;
};

ssize_t splice_pages(int socket, const msghdr& message) {
  thread_local Pipe pipe;
  if (!pipe.is_usable) return sendmsg(socket, &message, MSG_NOSIGNAL);
  const ssize_t piped_bytes = vmsplice(pipe.write_end.get(), message.msg_iov, message.msg_iovlen, SPLICE_F_NONBLOCK);
  if (piped_bytes < 0) return -1;
  const ssize_t sent_bytes = splice(pipe.read_end.get(), nullptr, socket, nullptr, piped_bytes, SPLICE_F_NONBLOCK);
  if (const ssize_t unsent_bytes = piped_bytes - std::max<ssize_t>(sent_bytes, 0); unsent_bytes > 0) {
    ZS_CHECK(splice(pipe.read_end.get(), nullptr, pipe.null_device.get(), nullptr, unsent_bytes, 0) == unsent_bytes,
             "cannot discard unsent_bytes={}: {}", unsent_bytes, describe_errno());
  }
  return sent_bytes;
}

}  // namespace

SendOutcome send_buffers(int socket, const BufferChain& bytes, bool by_reference) {
  std::array<iovec, IOV_MAX> vectors;
  msghdr message{.msg_iov = vectors.data()};
  size_t offered_bytes = 0;
  for (const Buffer& buffer : bytes) {
    if (message.msg_iovlen == vectors.size()) break;
    vectors[message.msg_iovlen++] = {.iov_base = const_cast<char*>(buffer.data()), .iov_len = buffer.size()};
    offered_bytes += buffer.size();
  }
  return {offered_bytes, by_reference ? splice_pages(socket, message) : sendmsg(socket, &message, MSG_NOSIGNAL)};
}

}  // namespace zonestore
