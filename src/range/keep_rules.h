#pragma once

#include <optional>
#include <string>

#include "index/object_index.h"
#include "protocol/range_call.h"
#include "range/keep_policy.h"

namespace zonestore {

// Returns the entry that keeps the object of `state`, which `call` deletes or replaces, or nothing if its chunks are to
// be dropped. `lsn` and `now_ms` are those of the mutation.
std::optional<pb::UploadInfo> make_kept_entry(const KeepPolicy& policy, const RangeCall& call, const KeyState& state,
                                              uint64_t lsn, int64_t now_ms);

// Returns about how many bytes the index gains if the object of `key` is deleted and kept, or 0 if the reserve of a
// full cluster could hold that for all of its objects.
uint64_t estimate_kept_entry_bytes(ObjectIndex& index, const std::string& key);

// Returns the entry that `restore` names, if it may replace the object of `state`.
// Errors: kNoSuchKey, kAlreadyExists, and those of check_no_legal_hold().
Result<pb::UploadInfo> find_restored_entry(ObjectIndex& index, const std::string& key,
                                           const pb::RestoreOperation& restore, const KeyState& state,
                                           int64_t min_now_ms);

// Where a scan of kept objects starts or continues.
struct KeptPosition {
  std::string key;
  uint64_t version = 0;
};

// Visits the kept objects from `start` to `end_key`, among at most `max_entry_count` entries of the upload section.
// Returns the position of the next entry, or nothing at the end. It is a lookup of `index`.
Result<std::optional<KeptPosition>> scan_kept_objects(
    ObjectIndex& index, const KeptPosition& start, std::string_view end_key, size_t max_entry_count,
    absl::FunctionRef<void(std::string_view key, const pb::UploadInfo&)> visit);

// Answers a ListOperation with `lists_kept_objects`, for the keys of `range`.
Result<pb::RangeResponse> list_kept_objects(ObjectIndex& index, const pb::KeyInterval& range,
                                            const pb::RangeRequest& request);

// Fails with kBucketNotEmpty if a bucket's setting keeps an object among `keys`. Otherwise returns the end of the keys
// that it has checked, which is earlier than that of `keys` if they have more than `max_entry_count` uploads.
Result<std::string> check_no_kept_objects(ObjectIndex& index, const pb::KeyInterval& keys, size_t max_entry_count,
                                          int64_t min_now_ms);

}  // namespace zonestore
