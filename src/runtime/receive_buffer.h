#pragma once

#include <span>

#include "base/buffer.h"

namespace zonestore {

// All streams of a thread read into one block, so an idle connection holds no buffer. A reader fills a prefix of
// get_receive_space() and calls take_received_bytes() before it suspends.

// The space has room for at least a 64 KiB payload and its headers.
std::span<char> get_receive_space();
Buffer take_received_bytes(size_t size);

// Makes the blocks that `thread_count` threads usually need resident. Call it before the first read. In a virtual
// machine, the first access to a huge page can stall an event loop for 9 ms (journal/overload.md).
void prefault_receive_buffers(size_t thread_count);

}  // namespace zonestore
