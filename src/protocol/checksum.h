#pragma once

#include <optional>

#include "base/crc.h"
#include "protocol/object_fields.h"

namespace zonestore {

// Returns nothing for an algorithm that is not a CRC.
std::optional<CrcAlgorithm> get_crc_algorithm(pb::ChecksumAlgorithm algorithm);

uint64_t get_crc_value(const Checksum& checksum);
Checksum make_crc_checksum(pb::ChecksumAlgorithm algorithm, uint64_t crc);

// Returns the checksum of a concatenation, or no checksum unless both are full CRCs of one algorithm.
Checksum combine_checksums(const Checksum& first, const Checksum& second, uint64_t second_size);

}  // namespace zonestore
