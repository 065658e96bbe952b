#pragma once

#include <optional>
#include <string>

#include "index/object_index.h"
#include "protocol/range_call.h"
#include "range/keep_policy.h"

namespace zonestore {

// A mutation that deletes or replaces the object of `state`.
struct Removal {
  const RangeCall& call;
  const KeyState& state;
  uint64_t lsn = 0;
  int64_t now_ms = 0;
  bool is_self_copy = false;  // Such a mutation fails if it would discard an append.
};

// Returns the entry that keeps the removed object, or nothing if its chunks are to be dropped. Sets `recent_trip_size`
// if TripAdmission has decided.
std::optional<pb::UploadInfo> make_kept_entry(const KeepPolicy& policy, const Removal& removal,
                                              uint64_t& recent_trip_size);

// For a deletion at a cluster version that keeps nothing.
// Errors: kInvalidArgument if a copy lacks appends that the deletion would destroy.
Result<void> check_copies_are_complete(const pb::WriteConditions& conditions, const KeyState& state);

// Returns about how many bytes the index gains by a kept entry of `deletion` that cannot be evicted. Returns 0 if
// there is none, or if the reserve of a full cluster could hold such an entry for all of its objects.
uint64_t estimate_kept_entry_bytes(ObjectIndex& index, const pb::RangeRequest& deletion, bool does_bucket_keep_objects);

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

// Fails with kBucketNotEmpty if a bucket's setting or an incomplete copy keeps an object among `keys`. Otherwise
// returns the end of the keys that it has checked, which is earlier than that of `keys` if they have more than
// `max_entry_count` uploads.
Result<std::string> check_no_kept_objects(ObjectIndex& index, const pb::KeyInterval& keys, size_t max_entry_count,
                                          int64_t min_now_ms);

}  // namespace zonestore
