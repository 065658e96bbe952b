#pragma once

#include <sys/types.h>

#include "base/buffer.h"

namespace zonestore {

struct SendOutcome {
  size_t offered_bytes = 0;
  ssize_t sent_bytes = 0;  // If it is -1, errno has the cause.
};

// Like writev() on a non-blocking socket. With `by_reference`, the kernel refers to the pages of `bytes` instead of
// copying them. They must then not change until the peer has read them, a short write does not show that the socket is
// full, and SIGPIPE must be blocked or ignored.
SendOutcome send_buffers(int socket, const BufferChain& bytes, bool by_reference);

}  // namespace zonestore
