#pragma once

#include "cluster/cluster_view.h"
#include "gateway/caller.h"
#include "protocol/object.pb.h"
#include "range/late_request_rule.h"

namespace zonestore {

// Applies the rule of late_request_rule.h to the changes of buckets, whose marks are part of their definitions.
// Each `caller` may be null.
class BucketOrderGuard {
 public:
  BucketOrderGuard(Runtime& runtime, const ClusterView& view) : runtime_(runtime), view_(view) {}

  // Returns Bucket.mark after a change by `caller`.
  std::string make_mark(std::string_view previous_mark, const Caller* caller) const;
  // Errors: kPossiblyLate.
  Result<void> check_order(const pb::Bucket& bucket, const Caller* caller);
  // Returns the client's error for any `error` of a change.
  Task<Result<void>> report_error(Error error, const Caller* caller);

 private:
  Runtime& runtime_;
  const ClusterView& view_;
  RefusalLog refusals_;
};

}  // namespace zonestore
