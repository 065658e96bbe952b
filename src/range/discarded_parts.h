#pragma once

#include "index/object_index.h"
#include "protocol/range_call.h"

namespace zonestore {

// Whether `call` commits a part, or completes or aborts a multipart upload.
bool changes_multipart_upload(const RangeCall& call);

// Returns when the latest part was stored that `call` would replace with other bytes or discard, or 0 if there is none.
// It reads all parts of the upload. Requires: changes_multipart_upload(call). Errors: those of a lookup.
Result<int64_t> find_discarded_part_time_ms(ObjectIndex& index, const RangeCall& call);

}  // namespace zonestore
