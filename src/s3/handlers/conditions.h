#pragma once

#include <optional>
#include <string_view>

#include "protocol/cluster_version.h"
#include "s3/s3_request.h"

// Conditional and range requests (RFC 9110, sections 13 and 14).
namespace zonestore {

std::string quote_etag(std::string_view etag);
std::string_view unquote_etag(std::string_view text);
// Adds the owner's forms of a client's ETag to a list of WriteConditions.
void add_etag(const ObjectName& name, std::string_view text, google::protobuf::RepeatedPtrField<std::string>& etags);

struct ReadConditions {
  std::optional<std::string_view> if_match;
  std::optional<std::string_view> if_none_match;
  std::optional<std::string_view> if_modified_since;
  std::optional<std::string_view> if_unmodified_since;
  // If set, `if_match` may name an earlier size of the same version, so that an open trip can be downloaded in ranges.
  std::optional<uint64_t> range_start_offset;
};

// Returns false for 304 Not Modified. Errors: PreconditionFailed.
Result<bool> evaluate_read_conditions(const ReadConditions& conditions, const ObjectName& name,
                                      const pb::ObjectInfo& object, const ClusterVersion& cluster_version);
bool matches_if_range(std::string_view validator, const ObjectName& name, const pb::ObjectInfo& object,
                      const ClusterVersion& cluster_version);

// Precedes the response of a copy of `object`, which was read from `source`. If the copy lacks appends, a deletion of
// `source` then keeps it or fails. Errors: kObjectChanged; kNoSpace.
Task<Result<void>> record_copy(S3Request& request, ObjectName source, const pb::ObjectInfo& object,
                               pb::CopiedExtent extent);
// For a download by `aws s3 mv`. Errors: those of check_movable() and record_copy().
Task<Result<void>> prepare_move(S3Request& request, ObjectName source, const pb::ObjectInfo& object);

// Adds the request's If-Match and If-None-Match to `conditions`.
void add_write_conditions(const S3Request& request, pb::WriteConditions& conditions);
// Whether a PUT or a completed upload must set WriteConditions.may_be_copy.
bool may_be_copy_of_own_key(const S3Request& request);
// Returns the request's conditions, for WriteRequest.
std::string serialize_write_conditions(const S3Request& request);
// Whether the request has a condition on the generation that differs from the one which the key's owner has reported.
bool names_other_generation(const S3Request& request, bool is_append);

// Returns nothing for a malformed header or several ranges, which S3 ignores.
std::optional<ByteRange> parse_range(std::string_view header);
// Returns the offsets of `range` in an object of `size` bytes, or nothing if it selects no byte.
std::optional<ByteRange> resolve_range(const ByteRange& range, uint64_t size);

}  // namespace zonestore
