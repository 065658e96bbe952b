#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "index/object_index.h"
#include "protocol/range.pb.h"

namespace zonestore {

// The Error::detail of a kPreconditionFailed that `if_none_match` has caused.
inline constexpr uint64_t kIfNoneMatchDetail = 1;

// Identifies the version, size, modification time, closed state and attributes of an object, without its CopyRecord.
// The value is stored.
uint64_t compute_state_fingerprint(const ObjectFields& object, std::string_view attributes);
// Identifies the tags in serialized `attributes`. The value is stored, and is not 0.
uint64_t compute_tag_fingerprint(std::string_view attributes);

// Errors: kPreconditionFailed; kNoSuchKey if `if_match` is set and there is no object; those of check_movable().
Result<void> check_conditions(const pb::WriteConditions& conditions, const KeyState& state);

// Errors: kInvalidArgument if `object` is an open trip, which may grow between a move's copy and its deletion.
Result<void> check_movable(const ObjectFields& object, std::string_view attributes);

// Errors: kInvalidArgument if a move has copied `parts` without the end of their source.
Result<void> check_moved_parts(std::span<const pb::UploadInfo* const> parts);

// Checks that completing `upload` with `parts`, some of which may be copies of the key's own object, discards no
// mutation that the client has not seen. Errors: kPreconditionFailed; kObjectFinal if it would extend a closed trip.
Result<void> check_self_copied_parts(const pb::UploadInfo& upload, std::span<const pb::UploadInfo* const> parts,
                                     const pb::WriteConditions& conditions, const KeyState& state);

// Errors: kPermissionDenied, as the object must not be deleted or replaced.
Result<void> check_no_legal_hold(const KeyState& state);

// Requires: `offset` is not below the object's size. Errors: kNoSuchKey, kObjectFinal, kOffsetGap.
Result<void> check_append_offset(uint64_t offset, const std::optional<ObjectFields>& current);

// Returns the checksum of an object after an append, or no checksum unless both are CRCs of one algorithm.
Checksum append_checksum(const ObjectFields& object, const Checksum& appended, uint64_t appended_size);

// Sorts the complete parts among `uploads` by part number, and keeps the latest of each number.
std::vector<pb::UploadInfo> select_current_parts(std::span<const pb::UploadInfo> uploads);

}  // namespace zonestore
