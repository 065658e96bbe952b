#include "protocol/checksum.h"

#include <boost/endian/arithmetic.hpp>

namespace zonestore {

uint64_t get_crc_value(const Checksum& checksum) {
  uint64_t crc = 0;
  for (const char byte : checksum.value.view()) crc = (crc << 8) | static_cast<uint8_t>(byte);
  return crc;
}

std::optional<CrcAlgorithm> get_crc_algorithm(pb::ChecksumAlgorithm algorithm) {
  if (algorithm == pb::CHECKSUM_CRC32) return CrcAlgorithm::kCrc32;
  if (algorithm == pb::CHECKSUM_CRC32C) return CrcAlgorithm::kCrc32c;
  if (algorithm == pb::CHECKSUM_CRC64NVME) return CrcAlgorithm::kCrc64Nvme;
  return std::nullopt;
}

Checksum make_crc_checksum(pb::ChecksumAlgorithm algorithm, uint64_t crc) {
  const boost::endian::big_uint64_t big_endian = crc;
  const std::string_view bytes(reinterpret_cast<const char*>(big_endian.data()), sizeof(crc));
  if (algorithm == pb::CHECKSUM_CRC64NVME) return {algorithm, bytes};
  return {algorithm, bytes.substr(sizeof(uint32_t))};
}

Checksum combine_checksums(const Checksum& first, const Checksum& second, uint64_t second_size) {
  const std::optional<CrcAlgorithm> algorithm = get_crc_algorithm(first.get_algorithm());
  if (!algorithm || first.get_algorithm() != second.get_algorithm() || first.is_composite || second.is_composite)
    return {};
  return make_crc_checksum(first.get_algorithm(),
                           combine_crcs(*algorithm, get_crc_value(first), get_crc_value(second), second_size));
}

}  // namespace zonestore
