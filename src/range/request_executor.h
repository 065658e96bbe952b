#pragma once

#include "range/checkpointer.h"
#include "range/key_locks.h"
#include "range/mutation_guard.h"
#include "range/mutation_plan.h"
#include "range/rebuild_guard.h"
#include "range/replay_guard.h"
#include "range/write_admission.h"

namespace zonestore {

// Executes the requests of a serving range. Every answer either follows the commit of the request's own record or has
// passed the read barrier, so an owner that has been replaced gives none.
class RequestExecutor {
 public:
  RequestExecutor(Runtime& runtime, pb::KeyInterval interval, WriteAdmission& admission, CommittedState& state,
                  KeyLocks& locks, ReservedSpace& space, Checkpointer& checkpointer, RangeLog& log,
                  const RebuildGuard& rebuild_guard);

  Task<Result<pb::RangeResponse>> execute_request(const pb::RangeRequest& request, const BufferChain& payload,
                                                  MutationGuard* guard);

 private:
  // Passes the read barrier, unless `answer` is an error that says nothing about the range's objects.
  Task<Result<pb::RangeResponse>> confirm_answer(Result<pb::RangeResponse> answer);
  Result<void> check_bucket_is_open(const pb::RangeRequest& request) const;
  Task<Result<pb::RangeResponse>> execute_query(const pb::RangeRequest& request);
  Task<Result<pb::RangeResponse>> execute_mutation(const pb::RangeRequest& request, const BufferChain& payload,
                                                   MutationGuard* guard);
  Task<Result<pb::RangeResponse>> close_bucket(const pb::RangeRequest& request);
  Task<Result<pb::RangeResponse>> forget_bucket(const pb::RangeRequest& request);
  // Fails with kBucketNotEmpty at the first object. Returns the end of the keys that it has checked, which precedes
  // that of `keys` if they include more than `max_skipped_count` deleted ones.
  Task<Result<std::string>> check_bucket_is_empty(const pb::KeyInterval& keys, size_t max_skipped_count);
  pb::KeyInterval get_bucket_keys(const pb::RangeRequest& request, pb::RangeResponse& response) const;

  Runtime& runtime_;
  const pb::KeyInterval interval_;
  WriteAdmission& admission_;
  ReservedSpace& space_;
  Checkpointer& checkpointer_;
  CommittedState& state_;
  KeyLocks& locks_;
  RangeLog& log_;
  const RebuildGuard& rebuild_guard_;
  ReplayGuard replay_guard_;
};

}  // namespace zonestore
