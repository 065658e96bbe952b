#pragma once

#include "dataset.h"
#include "protocol/object.pb.h"
#include "segment/segment_services.h"

namespace zonestore::bench {

// Writes the sampled records, the index and the manifest of one range, and returns its closed root. Its epoch is above
// those of a new cluster, whose owners therefore do not collect the zones as orphans.
Task<Result<pb::RangeRoot>> build_range(SegmentServices& services, const Dataset& dataset, const pb::Bucket& bucket,
                                        uint64_t range_index);

}  // namespace zonestore::bench
