#include "protocol/preceding_key.h"

#include <cstdint>

#include "protocol/keys.h"

namespace zonestore {
namespace {

constexpr size_t kMaxIndexKeySize = kBucketIdSize + 1024;
constexpr uint32_t kFirstSurrogate = 0xD800;
constexpr uint32_t kSurrogateCount = 0x800;
constexpr uint32_t kCharacterCount = 0x110000 - kSurrogateCount;

// Both the size and the byte order of the result increase with `index`.
std::string encode_character(uint32_t index) {
  uint32_t code_point = index < kFirstSurrogate ? index : index + kSurrogateCount;
  if (code_point < 0x80) return {static_cast<char>(code_point)};
  std::string bytes;
  uint32_t lead_limit = 0x40;
  for (; code_point >= lead_limit; code_point >>= 6, lead_limit >>= 1)
    bytes.insert(0, 1, static_cast<char>(0x80 | (code_point & 0x3F)));
  return static_cast<char>((0x100 - (2 * lead_limit)) | code_point) + bytes;
}

}  // namespace

std::string find_preceding_key(std::string_view key) {
  size_t size = key.size() - 1;
  while (size > kBucketIdSize && (static_cast<uint8_t>(key[size]) & 0xC0) == 0x80) --size;
  std::string preceding(key.substr(0, size));
  while (true) {
    uint32_t fitting_count = 0;
    for (uint32_t end = kCharacterCount; fitting_count < end;) {
      const uint32_t middle = (fitting_count + end) / 2;
      const std::string candidate = preceding + encode_character(middle);
      if (candidate.size() <= kMaxIndexKeySize && candidate < key) {
        fitting_count = middle + 1;
      } else {
        end = middle;
      }
    }
    if (fitting_count == 0) return preceding;
    preceding += encode_character(fitting_count - 1);
  }
}

}  // namespace zonestore
