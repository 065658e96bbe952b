#pragma once

#include <string_view>

#include "base/buffer.h"
#include "base/result.h"
#include "format/zone.pb.h"

namespace zonestore {

// The version of the zone header and of everything after it in the zone. Lower versions are subsets of it.
// Only a header with a cluster_version or a coding has version 3, which makes release 0.3.0 refuse the whole drive.
inline constexpr uint32_t kZoneFormatVersion = 3;
// Holds two index keys of maximum length and a target name.
inline constexpr size_t kMaxZoneHeaderSize = 4096;

// Returns the first append of a zone, padded to `block_size`. Errors: kTooLarge.
Result<Buffer> encode_zone_header(const pb::ZoneHeader& header, uint32_t block_size);

// `bytes` starts at offset 0 of a zone. Errors: kCorruption, kNotImplemented (an intact header of another version).
Result<pb::ZoneHeader> decode_zone_header(std::string_view bytes);

// Returns the size, without padding, of the header at the start of `bytes`, or 0 if it is not intact.
size_t get_zone_header_size(std::string_view bytes);

}  // namespace zonestore
