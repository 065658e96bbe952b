#pragma once

#include <optional>

#include "base/crc.h"
#include "protocol/object.pb.h"

namespace zonestore {

// Returns nothing for an algorithm that is not a CRC.
std::optional<CrcAlgorithm> get_crc_algorithm(pb::ChecksumAlgorithm algorithm);

uint64_t get_crc_value(const pb::Checksum& checksum);
pb::Checksum make_crc_checksum(pb::ChecksumAlgorithm algorithm, uint64_t crc);

// Returns the checksum of a concatenation, or no checksum unless both are full CRCs of one algorithm.
pb::Checksum combine_checksums(const pb::Checksum& first, const pb::Checksum& second, uint64_t second_size);

}  // namespace zonestore
