#pragma once

#include <optional>
#include <vector>

#include "format/zone_summary.h"

// A footer is a ZoneSummary stored as the last records of a zone, its parts.
namespace zonestore {

// What the envelope of the last part says about its footer.
struct FooterInfo {
  uint32_t start_offset = 0;
  uint32_t end_offset = 0;
  uint32_t record_limit = 0;
  bool is_damaged = false;
  bool has_torn_tail = false;
  bool has_recovered_gap = false;
};

// The limit for the sum of get_record_footprint() at which the header and the footer still fit in the zone.
uint64_t get_replica_capacity(uint64_t zone_capacity_bytes, uint32_t block_size);

// Returns one append per part. They must be written one at a time, so that they are contiguous and in order.
std::vector<BufferChain> encode_footer(const ZoneSummary& summary, const ZoneFormat& format, uint32_t durable_count);

// Returns a value if `envelope`, found at `offset`, is that of a last part.
std::optional<FooterInfo> decode_footer_info(const RecordEnvelope& envelope, uint64_t offset, uint32_t block_size);

// Finds the footer below `write_pointer`, which may be the capacity of a Full zone, in O(log(write_pointer)) reads.
// Holes or damage can make it miss a footer that a scan finds.
Task<Result<std::optional<FooterInfo>>> locate_footer(ZoneReadFunction read, ZoneFormat format, uint64_t write_pointer);

// Errors: kCorruption, and those of `read`.
Task<Result<ZoneSummary>> read_footer(ZoneReadFunction read, ZoneFormat format, FooterInfo footer);

}  // namespace zonestore
