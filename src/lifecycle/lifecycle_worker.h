#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "lifecycle/expiration_clock.h"
#include "lifecycle/lifecycle_config.h"
#include "lifecycle/lifecycle_rules.h"
#include "range/range.h"

namespace zonestore {

// Deletes one range's expired objects, and aborts its expired multipart uploads, replaced parts, abandoned request
// bodies and expired kept objects.
class LifecycleWorker {
 public:
  LifecycleWorker(Runtime& runtime, const LifecycleConfig& config, Range& range, LifecycleRuleCache& rules,
                  const ExpirationClock& clock)
      : runtime_(runtime), config_(config), range_(range), rules_(rules), clock_(clock) {}

  // Never ends.
  Task<> run();

 private:
  struct BodyProgress {
    uint64_t staged_bytes = 0;
    TimePoint change_time;
    int64_t refreshed_ms = 0;  // The upload's created_ms, which an empty piece advances too.
  };
  using BodyProgressMap = std::map<std::pair<std::string, StreamId>, BodyProgress>;
  using UploadList = std::vector<std::pair<std::string, pb::UploadInfo>>;  // With their keys.

  LifecycleTime get_time() const { return {clock_.get_time_ms(), config_.day_length}; }
  Task<> repeat_pass(Task<Result<void>> (LifecycleWorker::*run_pass)());
  Task<Result<void>> expire_objects();
  Task<Result<void>> expire_interval(uint64_t bucket_id, pb::KeyInterval interval);
  Task<Result<void>> abort_uploads();
  // Requires: the parts among `uploads` have been replaced. `existing_ids` has the buckets that this pass has found in
  // etcd, because one whose deletion was refused may have millions of kept objects.
  Task<Result<void>> abort_due_uploads(const UploadList& uploads, BodyProgressMap& body_progress,
                                       std::set<uint64_t>& existing_ids);
  bool is_body_idle(const std::string& key, const pb::UploadInfo& upload, BodyProgressMap& current) const;
  // Whether a rule of `bucket` calls for `request`, which deletes an object or aborts a multipart upload.
  bool is_due(const pb::Bucket& bucket, const pb::RangeRequest& request) const;
  Task<Result<void>> execute_expirations(const pb::Bucket& cached, std::vector<pb::RangeRequest> candidates);
  Task<> execute_requests(std::vector<pb::RangeRequest> requests, std::string bucket_name = {});

  Runtime& runtime_;
  const LifecycleConfig& config_;
  Range& range_;
  LifecycleRuleCache& rules_;
  const ExpirationClock& clock_;
  BodyProgressMap body_progress_;  // As of the previous pass.
};

}  // namespace zonestore
