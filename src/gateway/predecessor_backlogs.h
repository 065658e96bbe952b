#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "events/backlog_poller.h"
#include "gateway/system_records.h"
#include "protocol/object.pb.h"

namespace zonestore {

// Records the buckets that are deleted with undelivered events, so that a successor of the same name delivers its own
// after them. It has no effect before Feature::kPredecessorBacklogs.
class PredecessorBacklogs {
 public:
  PredecessorBacklogs(RecordStore& records, BacklogPoller poller) : records_(records), poller_(poller) {}

  // Precedes the removal of `closed` from etcd. Requires: every range has closed it.
  Task<Result<void>> record_backlog(const pb::Bucket& closed);
  // Returns the recorded buckets of that name that may still have a backlog, and removes the records of the others.
  Task<Result<std::vector<uint64_t>>> list_bucket_ids(std::string bucket_name);

 private:
  bool is_enabled() const { return is_feature_enabled(records_.get_cluster_version(), Feature::kPredecessorBacklogs); }

  RecordStore& records_;
  BacklogPoller poller_;
};

}  // namespace zonestore
