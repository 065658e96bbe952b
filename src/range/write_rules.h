#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "index/object_index.h"
#include "protocol/range.pb.h"

namespace zonestore {

// Errors: kPreconditionFailed; kNoSuchKey if a condition needs an object and there is none.
Result<void> check_conditions(const pb::WriteConditions& conditions, const KeyState& state);

// Errors: kPermissionDenied, as the object must not be deleted or replaced.
Result<void> check_no_legal_hold(const KeyState& state);

// Requires: `offset` is not below the object's size. Errors: kNoSuchKey, kObjectFinal, kOffsetGap.
Result<void> check_append_offset(uint64_t offset, const std::optional<ObjectFields>& current);

// Returns the checksum of an object after an append, or no checksum unless both are CRCs of one algorithm.
Checksum append_checksum(const ObjectFields& object, const Checksum& appended, uint64_t appended_size);

// Sorts the complete parts among `uploads` by part number, and keeps the latest of each number.
std::vector<pb::UploadInfo> select_current_parts(std::span<const pb::UploadInfo> uploads);

}  // namespace zonestore
