#pragma once

#include <map>

#include "protocol/range_call.h"
#include "range/checkpointer.h"
#include "range/range_operation.h"
#include "segment/root_store.h"

namespace zonestore {

// Errors: kBucketClosed.
Result<void> check_bucket_is_open(const CommittedState& state, const RangeCall& call);

// Executes the requests that concern all of a bucket's keys in one range: its deletion, and changes of its settings.
class BucketExecutor {
 public:
  BucketExecutor(Runtime& runtime, const pb::KeyInterval& interval, CommittedState& state, Checkpointer& checkpointer,
                 RangeLog& log, const RootStore& root_store)
      : runtime_(runtime),
        interval_(interval),
        state_(state),
        checkpointer_(checkpointer),
        log_(log),
        root_store_(root_store) {}

  static bool is_bucket_request(const pb::RangeRequest& request) {
    return request.has_close_bucket() || request.has_forget_bucket() || request.has_fence_expirations();
  }
  // Requires: is_bucket_request().
  Task<> execute_operation(RangeOperation& operation);
  // Errors: kConflict if `call` is an expiration under rules that have been replaced.
  Result<void> check_expiration_fence(const RangeCall& call) const;

 private:
  // A success has confirmed the ownership; an error has not.
  Task<Result<pb::RangeResponse>> execute_request(const pb::RangeRequest& request);
  Task<Result<pb::RangeResponse>> close_bucket(const pb::RangeRequest& request);
  Task<Result<pb::RangeResponse>> forget_bucket(const pb::RangeRequest& request);
  Task<Result<pb::RangeResponse>> fence_expirations(const pb::RangeRequest& request);
  // Fails with kBucketNotEmpty at the first object. Returns the end of the keys that it has checked, which precedes
  // that of `keys` if they include more than `max_skipped_count` deleted ones.
  Task<Result<std::string>> check_bucket_is_empty(const pb::KeyInterval& keys, size_t max_skipped_count);
  pb::KeyInterval get_bucket_keys(const pb::RangeRequest& request, pb::RangeResponse& response) const;

  Runtime& runtime_;
  const pb::KeyInterval& interval_;
  CommittedState& state_;
  Checkpointer& checkpointer_;
  RangeLog& log_;
  const RootStore& root_store_;
  std::map<uint64_t, uint64_t> min_settings_versions_;  // Of expirations, by bucket id.
};

}  // namespace zonestore
