#pragma once

#include "protocol/range.pb.h"
#include "range/committed_state.h"

namespace zonestore {

// Deleted trips stay in the index for 8 days. After this many, about 0.3 ms, a scan continues in another request.
inline constexpr size_t kMaxSkippedKeyCount = 4096;

// Returns the start and end offsets that `read` selects in an object.
std::pair<uint64_t, uint64_t> clamp_read_range(const pb::ReadOperation& read, uint64_t object_size);

// Answers a request that changes nothing from the committed state. It is a lookup in the sense of
// CommittedState::read_index(), and the answer is valid only once a read barrier has passed.
Result<pb::RangeResponse> answer_query(CommittedState& state, const pb::KeyInterval& interval,
                                       const pb::RangeRequest& request);

// Returns the part of [start, end_key) that is in `range`, and sets next_key if more follows in the next range.
pb::KeyInterval narrow_to_range(const pb::KeyInterval& range, const std::string& start, const std::string& end_key,
                                pb::RangeResponse& response);

// Returns the multipart upload, then the other upload entries of its version. Errors: kNoSuchUpload.
Result<std::vector<pb::UploadInfo>> list_multipart_entries(ObjectIndex& index, const std::string& key,
                                                           uint64_t multipart_id);
// Whether a scan of loaded blocks shows that listing the upload's parts costs about as much as a page of keys, or less.
bool has_few_parts(ObjectIndex& index, const std::string& key, uint64_t multipart_id);
Result<pb::UploadInfo> find_multipart_upload(ObjectIndex& index, const std::string& key, uint64_t multipart_id);

}  // namespace zonestore
