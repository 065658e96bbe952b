#pragma once

#include <optional>
#include <set>

#include "format/zone.pb.h"
#include "format/zone_footer.h"

namespace zonestore {

struct ZoneScan {
  ZoneSummary summary;  // The records whose envelope, metadata and payload are intact.
  std::optional<FooterInfo> footer;
  uint32_t durable_count = 0;  // The highest in any envelope.
  // Of intact envelopes that do not belong to the replica: earlier uses of the zone.
  std::set<uint64_t> other_replica_ids;
};

// Reads the zone up to `write_pointer`, continuing past holes and damage. Unless `start_offset` is 0, the summary's
// flags are meaningless. Errors: those of `read`.
Task<Result<ZoneScan>> scan_zone(ZoneReadFunction read, ZoneFormat format, uint64_t write_pointer,
                                 uint64_t start_offset = 0);

struct ZoneImage {
  pb::ZoneHeader header;
  ZoneSummary summary;
};

// Scans the written bytes of a zone. Errors: those of decode_zone_header().
Result<ZoneImage> scan_zone_image(std::string_view bytes, uint32_t block_size);

}  // namespace zonestore
