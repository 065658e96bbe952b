#pragma once

#include "gateway/system_records.h"
#include "rpc/rpc.h"
#include "s3/auth/key_registry.h"
#include "s3/auth/session_token.pb.h"

namespace zonestore {

// Succeeds once etcd and the drives both hold every durable record that either held before the call.
inline constexpr RpcMethod<pb::SynchronizeKeysRequest, pb::SynchronizeKeysResponse> kSynchronizeKeys{401,
                                                                                                     RpcLane::kBulk};

// Keeps a copy of the KeyRegistry's durable records on the drives, and restores those that etcd has lost. Records never
// change, and only expired ones are removed, so the union of both copies is right whichever is older.
//
// Answers kSynchronizeKeys. The returned task also synchronizes after each change that a command left unfinished, and
// runs until it is cancelled. `records` must outlive `dispatcher`.
Task<> run_key_recorder(Runtime& runtime, RpcDispatcher& dispatcher, KeyRegistry registry, SystemRecords& records);

}  // namespace zonestore
