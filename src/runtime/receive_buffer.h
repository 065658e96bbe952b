#pragma once

#include <span>

#include "base/buffer.h"

namespace zonestore {

// All streams of a thread read into one block, so an idle connection holds no buffer. A reader fills a prefix of
// get_receive_space() and calls take_received_bytes() before it suspends.

// The space has room for at least a 64 KiB payload and its headers.
std::span<char> get_receive_space();
Buffer take_received_bytes(size_t size);

}  // namespace zonestore
