#pragma once

#include "gateway/system_records.h"
#include "rpc/rpc.h"
#include "runtime/task_scope.h"
#include "s3/auth/key_registry.h"
#include "s3/auth/session_token.pb.h"

namespace zonestore {

// Succeeds without `is_in_progress` once etcd and the drives both hold every durable record that either held before the
// call, and the loss of those from etcd would halt the cluster. With `is_summarized`, the drives have only their
// summary.
inline constexpr RpcMethod<pb::SynchronizeKeysRequest, pb::SynchronizeKeysResponse> kSynchronizeKeys{401,
                                                                                                     RpcLane::kBulk};

// Keeps a copy of the KeyRegistry's durable records on the drives, and restores those that etcd has lost. Records never
// change, and only those that a cutoff replaces are removed, so the union of both copies is right whichever is older.
//
// On the thread that owns the first range, it also synchronizes after each change that a command left unfinished, and
// periodically prunes expired revocations.
class KeyRecorder {
 public:
  // `get_client_time_s` returns a client's recent Unix time, or 0. Nothing that expires later is pruned.
  KeyRecorder(Runtime& runtime, KeyRegistry registry, RecordStore& records, std::function<int64_t()> get_client_time_s);

  // Answers kSynchronizeKeys. It waits a few seconds at most, and the work continues afterwards.
  Task<Result<pb::SynchronizeKeysResponse>> request_synchronization(pb::SynchronizeKeysRequest request = {});

 private:
  // Ids of revocations.
  struct PendingWork {
    std::vector<std::string> unrecorded_ids;
    std::vector<std::string> replaced_drive_ids;
    std::vector<std::string> replaced_stored_ids;
  };

  Task<> run_synchronizations();
  // Returns whether the drives have only a RevocationSummary of some records.
  Task<Result<bool>> synchronize_records(bool compares_all_revocations);
  // These restore what etcd lacks, and return what remains to be done.
  Task<Result<std::vector<std::string>>> restore_secrets();
  Task<Result<PendingWork>> restore_all_revocations();
  // Returns false if they exceed the limit of a full cluster, and the cluster version permits a summary.
  Task<Result<bool>> add_records(std::vector<std::string> revoked_ids, std::vector<std::string> secret_records);
  Task<Result<void>> apply_to_records(Task<Result<void>> (RecordStore::*operation)(std::string),
                                      std::vector<std::string> revoked_ids);

  Runtime& runtime_;
  KeyRegistry registry_;
  RecordStore& records_;
  std::function<int64_t()> get_client_time_s_;
  uint64_t request_count_ = 0;
  uint64_t answered_request_count_ = 0;
  // The requests up to this number preceded a complete restore, whatever the result of the writes to the drives.
  uint64_t restored_request_count_ = 0;
  uint64_t round_count_ = 0;  // Of the synchronizations that have ended.
  Result<bool> last_result_ = false;
  Condition requested_;
  Condition answered_;
  TaskScope tasks_;
};

}  // namespace zonestore
