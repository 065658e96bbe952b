#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "protocol/range.pb.h"

namespace zonestore {

// Errors: kPreconditionFailed; kNoSuchKey if a condition needs an object and there is none.
Result<void> check_conditions(const pb::WriteConditions& conditions, const std::optional<pb::ObjectInfo>& current);

// Errors: kPermissionDenied, as `current` must not be deleted or replaced.
Result<void> check_no_legal_hold(const std::optional<pb::ObjectInfo>& current);

// Requires: `offset` is not below the object's size. Errors: kNoSuchKey, kObjectFinal, kOffsetGap.
Result<void> check_append_offset(uint64_t offset, const std::optional<pb::ObjectInfo>& current);

// Returns the checksum of an object after an append, or no checksum unless both are CRCs of one algorithm.
pb::Checksum append_checksum(const pb::ObjectInfo& object, const pb::Checksum& appended, uint64_t appended_size);

// Sorts the complete parts among `uploads` by part number, and keeps the latest of each number.
std::vector<pb::UploadInfo> select_current_parts(std::span<const pb::UploadInfo> uploads);

// Whether `request` adds to a body that an earlier request began.
bool continues_body(const pb::RangeRequest& request);

}  // namespace zonestore
