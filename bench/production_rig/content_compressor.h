#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <string>
#include <string_view>

#include "bench/content.h"

namespace zonestore::bench {

// A lossless compressor whose dictionary is a ContentPool and one block of padding. A record with a generated chunk
// shrinks to its envelope, metadata and stamp. Thread-safe.
class ContentCompressor {
 public:
  explicit ContentCompressor(const ContentPool& pool);

  // Appends to `compressed`.
  void compress_bytes(std::string_view bytes, std::string& compressed) const;
  // Writes the original bytes from `offset` to `output`, until either ends. Returns the count.
  size_t decompress_bytes(std::string_view compressed, size_t offset, std::span<char> output) const;

 private:
  std::string dictionary_;
  boost::unordered_flat_map<uint64_t, uint32_t> offsets_;  // In the dictionary, by the first 8 bytes.
};

}  // namespace zonestore::bench
