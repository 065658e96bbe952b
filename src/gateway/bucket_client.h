#pragma once

#include "gateway/bucket_catalog.h"
#include "gateway/range_client.h"
#include "runtime/ready_or_task.h"

namespace zonestore {

// Sends the requests of one operation to one bucket. Once a request has succeeded, later ones never reach another
// bucket of the same name.
class BucketClient {
 public:
  BucketClient(BucketCatalog& catalog, RangeClient& ranges, std::string name, const Caller* caller,
               uint64_t* generation = nullptr)
      : catalog_(&catalog),
        ranges_(&ranges),
        caller_(caller),
        generation_(generation),
        name_(std::move(name)),
        bucket_(catalog.find_cached_bucket(name_)) {}

  // Both set the key and the bucket generation of `request`.
  Task<Result<pb::RangeResponse>> send_request(std::string_view object_key, pb::RangeRequest& request);
  Task<Result<WriteResponse>> send_request(std::string_view object_key, WriteRequest& request);
  // The first attempt of send_request(), without its coroutine. After kBucketClosed, which a bucket that is not cached
  // or recorded also causes, call send_request(). After a success, call bind_to_bucket().
  ReadyOrTask<Result<void>> try_send_write(std::string_view object_key, WriteRequest& request, WriteResponse& response);
  void bind_to_bucket() { is_bound_ = true; }
  void stop_reporting_generation() { generation_ = nullptr; }
  // See RangeClient::request_grant().
  Task<Result<void>> request_grant(std::string_view object_key);
  // See RangeClient::stage_copies(). It sets the key and the bucket generation. Requires: a request has succeeded.
  Task<Result<pb::StageCopiesResponse>> stage_copies(std::string_view object_key, pb::StageCopiesRequest& request);
  bool can_stage_copies() const { return ranges_->can_stage_copies(); }
  bool can_stage_pieces() const { return ranges_->can_stage_pieces(); }

 private:
  template <typename Response, typename Request>
  Task<Result<Response>> send_to_bucket(std::string_view object_key, Request& request, bool is_read);
  Task<Result<void>> send_call(const pb::Bucket& bucket, RangeCall call);
  bool depends_on_predecessors(const pb::Bucket& bucket, const WriteRequest& request) const;
  // Compares a first append with the deleted trips of the bucket's predecessors too.
  Task<Result<void>> send_guarded_write(const pb::Bucket& bucket, WriteRequest& request, WriteResponse& response);

  BucketCatalog* catalog_;
  RangeClient* ranges_;
  const Caller* caller_;
  uint64_t* generation_;
  std::string name_;
  BucketCatalog::BucketPointer bucket_;
  bool is_bound_ = false;
};

}  // namespace zonestore
