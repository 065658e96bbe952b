#pragma once

#include <span>
#include <string>

#include "gateway/system_records.h"
#include "s3/auth/key_registry.h"
#include "s3/auth/session_token.pb.h"

namespace zonestore {

// One record of constant size on the drives, which stands for the revocations that a full cluster cannot record
// individually. It has no effect while etcd holds them. After a rebuild it becomes a LostRevocations, which invalidates
// a superset of their credentials. See journal/bugs/full-cluster-refuses-revocations.md.
//
// An instance serves one synchronization, which calls load_summary() before it reads the change log. The record is
// replaced by compare-and-swap, so a synchronization cannot discard the summary of a revocation that it has not seen.
class RevocationSummary {
 public:
  RevocationSummary(KeyRegistry& registry, RecordStore& records) : registry_(registry), records_(records) {}

  // If etcd was rebuilt since the summary was stored, it also adds the corresponding revocations to etcd.
  Task<Result<void>> load_summary();
  // Requires: the drives have every revocation up to `log_position` except `unrecorded_ids`.
  // Errors: kConflict if the summary or etcd has been replaced since load_summary().
  Task<Result<void>> store_summary(std::span<const std::string> unrecorded_ids, uint64_t log_position);

 private:
  bool is_empty() const { return stored_.last_expiration_unix_s() == 0 && !stored_.has_key_removal(); }

  KeyRegistry& registry_;
  RecordStore& records_;
  pb::RevocationSummary stored_;
  uint64_t version_ = 0;
  uint64_t rebuild_id_ = 0;  // Of etcd, at load_summary().
};

}  // namespace zonestore
