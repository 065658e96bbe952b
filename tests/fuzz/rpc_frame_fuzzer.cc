// The input is the byte stream of a connection. The first frame's prefix checksum is made valid.
#include <cstring>

#include "base/crc.h"
#include "fuzz/fuzz_target.h"
#include "rpc/frame.h"

namespace zonestore {

void fuzz_input(std::string_view input) {
  constexpr size_t kMaxMessageBytes = 1024;
  constexpr size_t kCrcOffset = kFramePrefixBytes - sizeof(uint32_t);
  std::ignore = parse_reply_frame({.type = FrameType::kError, .message = {.header = Buffer::copy_from(input)}});
  if (input.size() < kFramePrefixBytes) return;
  Buffer bytes = Buffer::copy_from(input);
  const uint32_t prefix_crc = compute_crc32c(input.substr(0, kCrcOffset));
  std::memcpy(bytes.mutable_data() + kCrcOffset, &prefix_crc, sizeof(prefix_crc));

  FrameDecoder decoder;
  ZS_CHECK(decoder.add_input(bytes));
  while (std::optional<Frame> frame = decoder.take_frame(kMaxMessageBytes).value_or(std::nullopt)) {
    ZS_CHECK(frame->get_size() <= kFramePrefixBytes + kMaxMessageBytes);
    std::ignore = parse_reply_frame(*std::move(frame));
  }
}

}  // namespace zonestore
