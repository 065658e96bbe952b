#pragma once

#include "gateway/bucket_client.h"
#include "gateway/bucket_manager.h"
#include "protocol/kept_objects.pb.h"

namespace zonestore {

// Lists, restores and purges the kept versions of deleted objects, for administrators. Every request may be repeated.
// Errors of all methods: kNoSuchBucket; kNotImplemented before the upgrade is finalized.
class KeptObjectService {
 public:
  KeptObjectService(Runtime& runtime, const ClusterView& view, BucketCatalog& catalog, BucketManager& buckets,
                    RangeClient& ranges)
      : runtime_(runtime), view_(view), catalog_(catalog), buckets_(buckets), ranges_(ranges) {}

  void register_handlers(RpcDispatcher& dispatcher);

  Task<Result<pb::ListKeptObjectsResponse>> list_objects(pb::ListKeptObjectsRequest request);
  // Errors: those of find_restored_entry().
  Task<Result<pb::RestoreObjectResponse>> restore_object(pb::RestoreObjectRequest request, const Caller* caller);
  // Succeeds for objects that are no longer kept.
  Task<Result<pb::PurgeObjectsResponse>> purge_objects(pb::PurgeObjectsRequest request);
  // After a success, every owner applies the settings.
  Task<Result<pb::SetBucketResponse>> set_bucket(pb::SetBucketRequest request);

 private:
  Result<void> check_version() const;
  Task<Result<void>> purge_object(std::string bucket, const pb::KeptObjectSummary& object, Semaphore& slots);

  Runtime& runtime_;
  const ClusterView& view_;
  BucketCatalog& catalog_;
  BucketManager& buckets_;
  RangeClient& ranges_;
};

}  // namespace zonestore
