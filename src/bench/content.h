#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/buffer.h"

namespace zonestore::bench {

// Defines every byte of an object as a sequence of blocks of `block_bytes`.
struct Content {
  uint64_t id = 0;
  uint64_t block_bytes = 0;
};

struct Payload {
  BufferChain bytes;
  uint32_t crc32c = 0;
};

// Generates and verifies incompressible object contents without copying or storing them.
//
// A block is a slice of a pool of random bytes followed by a stamp, which holds the content id and the block index.
// The stamp also selects the slice, so bytes from another object or offset fail verification. The pool is the same in
// every process. Use one instance per thread, so that threads share no reference count.
class ContentPool {
 public:
  static constexpr uint64_t kMinBlockBytes = 16;
  static constexpr uint64_t kMaxBlockBytes = uint64_t{64} << 20;

  // The CRCs of blocks of `common_block_bytes` are computed in advance. With `is_zero`, only the stamps differ.
  ContentPool(uint64_t common_block_bytes, uint64_t max_block_bytes, bool is_zero = false);

  Payload make_payload(const Content& content, uint64_t first_block_index, uint64_t block_count = 1) const;
  // Returns whether `bytes` are the bytes of `content` at `offset`.
  bool verify_bytes(const Content& content, uint64_t offset, std::string_view bytes) const;
  // Returns the content id of an object of one block, or nothing if `object` is not such an object.
  std::optional<uint64_t> identify_content(std::string_view object) const;
  std::string_view get_bytes() const { return pool_.view(); }

 private:
  uint64_t common_block_bytes_;
  uint64_t max_block_bytes_;
  Buffer pool_;
  std::vector<uint32_t> slice_crcs_;
};

}  // namespace zonestore::bench
