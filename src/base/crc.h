#pragma once

#include <cstdint>
#include <string_view>

#include "base/buffer.h"

namespace zonestore {

enum class CrcAlgorithm : uint8_t { kCrc32, kCrc32c, kCrc64Nvme };

// `previous` is the CRC of the preceding bytes. The CRC of no bytes is 0.
uint32_t compute_crc32c(std::string_view bytes, uint32_t previous = 0);
uint32_t compute_crc32c(const BufferChain& bytes, uint32_t previous = 0);
// Copies `bytes` to `destination` in the pass that computes their CRC. Like a device's DMA, a long copy neither reads
// `destination` nor evicts other data from the caches for it.
uint32_t copy_with_crc32c(std::string_view bytes, char* destination, uint32_t previous = 0);
uint64_t compute_crc(CrcAlgorithm algorithm, std::string_view bytes, uint64_t previous = 0);

// Returns the CRC of a concatenation from the CRCs of its two parts.
uint64_t combine_crcs(CrcAlgorithm algorithm, uint64_t first_crc, uint64_t second_crc, uint64_t second_length);

}  // namespace zonestore
