#pragma once

#include <optional>

#include "protocol/log.pb.h"
#include "rebuild/zone_inventory.h"

namespace zonestore {

struct FoundManifest {
  pb::ManifestReference reference;  // Its interval is that of the range that wrote it.
  uint64_t checkpoint_lsn = 0;
};

// Searches the checkpoint segments of one epoch of one range, which are in id order. Returns the last manifest that has
// all its parts and whose first record and checkpoint LSN satisfy `accept`.
using ManifestFilter = std::function<bool(RecordLocation, uint64_t)>;
Task<Result<std::optional<FoundManifest>>> find_manifest(SegmentServices& services,
                                                         std::vector<const FoundSegment*> segments,
                                                         ManifestFilter accept);

}  // namespace zonestore
