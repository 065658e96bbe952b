#include "index/encoding.h"

#include "base/crc.h"

namespace zonestore::lsm {
namespace {

constexpr uint8_t kFormatVersion = 1;

}  // namespace

void append_trailer(std::string& bytes) {
  append_element(bytes, kFormatVersion);
  append_element(bytes, compute_crc32c(bytes));
}

Result<std::string_view> verify_trailer(std::string_view bytes) {
  const std::string_view covered = bytes.substr(0, bytes.size() - sizeof(uint32_t));
  if (bytes.size() <= sizeof(uint32_t) ||
      compute_crc32c(covered) != load_element<uint32_t>(bytes.substr(covered.size()), 0)) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch in index data of size={}", bytes.size());
  }
  if (const auto version = static_cast<uint8_t>(covered.back()); version != kFormatVersion) {
    return make_error(ErrorCode::kCorruption, "index data has format_version={}, expected {}: upgrade this gateway",
                      version, kFormatVersion);
  }
  return covered.substr(0, covered.size() - 1);
}

}  // namespace zonestore::lsm
