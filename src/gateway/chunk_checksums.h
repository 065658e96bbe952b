#pragma once

#include "base/buffer.h"
#include "base/result.h"
#include "protocol/range_call.h"

namespace zonestore {

void add_chunk_checksums(WriteRequest& write);

// Targets refuse a damaged record, and an LSN is never abandoned, so an owner checks a forwarded payload first.
// Errors: kUnavailable, after which the sender repeats the request.
Result<void> verify_chunk_checksums(const WriteRequest& write);

}  // namespace zonestore
