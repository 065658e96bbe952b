#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <span>

namespace zonestore {

// Like writev() on a non-blocking socket, but the kernel refers to the pages of `vectors` instead of copying them. The
// bytes must not change until the peer has read them. A short write does not show that the socket is full.
// Requires: SIGPIPE is blocked or ignored.
ssize_t splice_pages(int socket, std::span<const iovec> vectors);

}  // namespace zonestore
