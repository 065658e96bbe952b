#pragma once

#include "gateway/bucket_catalog.h"
#include "gateway/bucket_order_guard.h"
#include "gateway/predecessor_backlogs.h"
#include "gateway/range_client.h"
#include "gateway/webhook_registry.h"
#include "segment/target_monitor.h"

namespace zonestore {

// Creates, changes and deletes buckets, in etcd and in the ranges that hold their keys.
class BucketManager {
 public:
  BucketManager(NodeEnvironment environment, ClusterView& view, BucketCatalog& catalog, RangeClient& ranges,
                Incarnation& incarnation, const TargetMonitor& targets, WebhookRegistry& webhooks, RecordStore& records)
      : environment_(environment),
        view_(view),
        catalog_(catalog),
        ranges_(ranges),
        incarnation_(incarnation),
        targets_(targets),
        webhooks_(webhooks),
        predecessors_(records, {environment.transport, view}) {}

  Task<Result<void>> create_bucket(std::string name, pb::BucketSettings settings, const Caller* caller);
  // Returns only settings that a rebuild of etcd would restore.
  Task<Result<BucketCatalog::BucketPointer>> get_bucket(std::string name);
  // After a success, the earlier lifecycle rules delete nothing. See state_token.h for `state_token`.
  Task<Result<void>> update_bucket(std::string name, std::function<void(pb::BucketSettings&)> modify,
                                   const Caller* caller, std::optional<uint64_t> state_token = {});
  Task<Result<void>> delete_bucket(std::string name, const Caller* caller);

  // Refreshes the catalog's cache, and logs the definitions that an interrupted request did not. Runs until cancelled.
  Task<> refresh_buckets(Duration interval);

 private:
  // Precedes a change that needs space, because a definition that etcd has committed must be logged on a full cluster
  // too. It asks the range of `bucket_id`, whose reserved zones the change must then use. Errors: those of
  // WriteAdmission::admit_write().
  Task<Result<void>> admit_definition(uint64_t bucket_id, size_t byte_count);
  // Holds, and then refuses, a change that no range could log. It would stop the reads that depend on it.
  // Errors: kUnavailable.
  Task<Result<void>> check_failure_domains(uint64_t bucket_id);
  // Logs the definition, first cancelling a deletion that has closed the bucket. Errors: kNoSuchBucket, kUnavailable.
  Task<Result<void>> record_bucket(BucketCatalog::BucketPointer bucket);
  // Precedes the closing of a bucket's ranges, because reopening them needs etcd. Errors: kBucketNotEmpty.
  Task<Result<void>> check_bucket_is_empty(const pb::Bucket& bucket);
  // Tells all ranges of removed buckets to free their tombstones, which an interrupted delete_bucket() has not done.
  Task<Result<void>> finish_deletions();
  // Ends the expirations that earlier settings caused, in every range of the bucket, and stores its
  // pb::BucketPolicy there.
  Task<Result<void>> fence_expirations(BucketCatalog::BucketPointer bucket);
  // Sends `request` to every range that overlaps `interval`, in key order. Errors: kBucketNotEmpty if it lists a key.
  Task<Result<void>> send_to_ranges(pb::KeyInterval interval, pb::RangeRequest request);
  bool owns_definition(uint64_t bucket_id) const;

  NodeEnvironment environment_;
  ClusterView& view_;
  BucketCatalog& catalog_;
  RangeClient& ranges_;
  Incarnation& incarnation_;
  const TargetMonitor& targets_;
  WebhookRegistry& webhooks_;
  PredecessorBacklogs predecessors_;
  BucketOrderGuard order_guard_{environment_.runtime, view_};
};

}  // namespace zonestore
