#include "protocol/checksum.h"

namespace zonestore {

uint64_t get_crc_value(const pb::Checksum& checksum) {
  uint64_t crc = 0;
  for (const char byte : checksum.value()) crc = (crc << 8) | static_cast<uint8_t>(byte);
  return crc;
}

std::optional<CrcAlgorithm> get_crc_algorithm(pb::ChecksumAlgorithm algorithm) {
  if (algorithm == pb::CHECKSUM_CRC32) return CrcAlgorithm::kCrc32;
  if (algorithm == pb::CHECKSUM_CRC32C) return CrcAlgorithm::kCrc32c;
  if (algorithm == pb::CHECKSUM_CRC64NVME) return CrcAlgorithm::kCrc64Nvme;
  return std::nullopt;
}

pb::Checksum make_crc_checksum(pb::ChecksumAlgorithm algorithm, uint64_t crc) {
  pb::Checksum checksum;
  checksum.set_algorithm(algorithm);
  for (int shift = algorithm == pb::CHECKSUM_CRC64NVME ? 56 : 24; shift >= 0; shift -= 8) {
    checksum.mutable_value()->push_back(static_cast<char>(crc >> shift));
  }
  return checksum;
}

pb::Checksum combine_checksums(const pb::Checksum& first, const pb::Checksum& second, uint64_t second_size) {
  const std::optional<CrcAlgorithm> algorithm = get_crc_algorithm(first.algorithm());
  if (!algorithm || first.algorithm() != second.algorithm() || first.is_composite() || second.is_composite()) return {};
  return make_crc_checksum(first.algorithm(),
                           combine_crcs(*algorithm, get_crc_value(first), get_crc_value(second), second_size));
}

}  // namespace zonestore
