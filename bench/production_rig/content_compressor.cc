#include "production_rig/content_compressor.h"

#include <algorithm>

#include "format/binary_layout.h"

namespace zonestore::bench {
namespace {

constexpr size_t kMatchAlignment = 64;  // That of the pool's slices.
constexpr size_t kPaddingSize = 4096;
// After this many bytes without a match, the input is probably an index block or a footer, and is searched only
// sparsely.
constexpr size_t kMaxDenseSearchLength = 1024;

// It is followed by its literal bytes.
struct Token {
  uint32_t literal_length = 0;
  uint32_t match_offset = 0;
  uint32_t match_length = 0;
};

size_t get_common_prefix_length(std::string_view left, std::string_view right) {
  size_t length = 0;
  for (const size_t step : {4096, 64, 1}) {
    while (length + step <= std::min(left.size(), right.size()) &&
           left.substr(length, step) == right.substr(length, step))
      length += step;
  }
  return length;
}

}  // namespace

ContentCompressor::ContentCompressor(const ContentPool& pool) : dictionary_(kPaddingSize, '\0') {
  dictionary_ += pool.get_bytes();
  for (size_t offset = 0; offset < dictionary_.size(); offset += kMatchAlignment) {
    if (const auto key = load_struct<uint64_t>(std::string_view(dictionary_).substr(offset)))
      offsets_.emplace(*key, offset);
  }
}

void ContentCompressor::compress_bytes(std::string_view bytes, std::string& compressed) const {
  while (!bytes.empty()) {
    Token token{.literal_length = static_cast<uint32_t>(bytes.size())};
    for (size_t index = 0; index + sizeof(uint64_t) <= bytes.size();
         index += index < kMaxDenseSearchLength ? 1 : kMatchAlignment - 1) {
      const auto match = offsets_.find(load_struct<uint64_t>(bytes.substr(index)).value_or(0));
      if (match == offsets_.end()) continue;
      const size_t length =
          get_common_prefix_length(bytes.substr(index), std::string_view(dictionary_).substr(match->second));
      if (length < kMatchAlignment) continue;
      token = {static_cast<uint32_t>(index), match->second, static_cast<uint32_t>(length)};
      break;
    }
    compressed.append(view_bytes(token)).append(bytes.substr(0, token.literal_length));
    bytes.remove_prefix(token.literal_length + token.match_length);
  }
}

size_t ContentCompressor::decompress_bytes(std::string_view compressed, size_t offset, std::span<char> output) const {
  size_t size = 0;
  while (const std::optional<Token> token = load_struct<Token>(compressed)) {
    for (const std::string_view bytes :
         {compressed.substr(sizeof(Token), token->literal_length),
          std::string_view(dictionary_).substr(token->match_offset, token->match_length)}) {
      const size_t skipped_length = std::min(offset, bytes.size());
      offset -= skipped_length;
      size += bytes.copy(output.data() + size, output.size() - size, skipped_length);
    }
    compressed.remove_prefix(sizeof(Token) + token->literal_length);
  }
  return size;
}

}  // namespace zonestore::bench
