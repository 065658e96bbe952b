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
// all its parts, or the one that starts at `first_record` if that is not null.
Task<Result<std::optional<FoundManifest>>> find_manifest(SegmentServices& services,
                                                         std::vector<const FoundSegment*> segments,
                                                         const pb::RecordAddress* first_record);

}  // namespace zonestore
