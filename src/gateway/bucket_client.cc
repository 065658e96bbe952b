#include "gateway/bucket_client.h"

#include "gateway/bucket_predecessors.h"
#include "policy/deleted_trips.h"
#include "protocol/keys.h"

namespace zonestore {
namespace {

void set_index_key(pb::RangeRequest& request, const pb::Bucket& bucket, std::string_view object_key) {
  request.set_key(make_index_key(bucket.bucket_id(), object_key));
  request.set_bucket_generation(bucket.generation());
}

void set_index_key(WriteRequest& request, const pb::Bucket& bucket, std::string_view object_key) {
  request.key = make_index_key(bucket.bucket_id(), object_key);
  request.bucket_generation = bucket.generation();
}

}  // namespace

template <typename Response, typename Request>
Task<Result<Response>> BucketClient::send_to_bucket(std::string_view object_key, Request& request, bool is_read) {
  if (!bucket_) {
    ZS_CO_ASSIGN(bucket_, co_await catalog_->load_bucket(name_, /*is_hint=*/true));
  }
  while (true) {
    const BucketCatalog::BucketPointer bucket = bucket_;
    set_index_key(request, *bucket, object_key);
    if (!is_read && !catalog_->is_recorded(*bucket)) ZS_CO_TRY(co_await catalog_->ensure_recorded(bucket));
    Result<Response> response;
    Result<void> status;
    if constexpr (std::is_same_v<Request, WriteRequest>) {
      status = co_await send_guarded_write(*bucket, request, *response);
    } else {
      status = co_await send_call(*bucket, {request, *response});
    }
    if (!status) response = std::unexpected(std::move(status).error());
    // An object proves that its bucket is recorded, so reading one does not depend on the bucket's first range.
    if (is_read && has_error(response, ErrorCode::kNoSuchKey)) ZS_CO_TRY(co_await catalog_->ensure_recorded(bucket));
    is_bound_ |= response.has_value();
    if (!has_error(response, ErrorCode::kBucketClosed)) co_return response;

    ZS_CO_ASSIGN(const BucketCatalog::BucketPointer current, co_await catalog_->reopen_bucket(bucket));
    if (is_bound_ && current->bucket_id() != bucket->bucket_id()) {
      co_return make_error(ErrorCode::kNoSuchBucket, "bucket {} was deleted during the request", name_);
    }
    bucket_ = current;
  }
}

Task<Result<pb::RangeResponse>> BucketClient::send_request(std::string_view object_key, pb::RangeRequest& request) {
  return send_to_bucket<pb::RangeResponse>(object_key, request, request.has_read());
}

Task<Result<WriteResponse>> BucketClient::send_request(std::string_view object_key, WriteRequest& request) {
  return send_to_bucket<WriteResponse>(object_key, request, /*is_read=*/false);
}

ReadyOrTask<Result<void>> BucketClient::try_send_write(std::string_view object_key, WriteRequest& request,
                                                       WriteResponse& response) {
  if (!bucket_ || !catalog_->is_recorded(*bucket_) || depends_on_predecessors(*bucket_, request))
    return make_error(ErrorCode::kBucketClosed, "bucket {} is not known to be open", name_);
  set_index_key(request, *bucket_, object_key);
  return send_call(*bucket_, {request, response});
}

Task<Result<void>> BucketClient::send_call(const pb::Bucket& bucket, RangeCall call) {
  if (bucket.predecessor_removed_ms() != 0)
    call.origin.bucket_created_s = static_cast<uint32_t>(bucket.created_ms() / 1000);
  if (caller_ != nullptr && call.write != nullptr && !call.write->is_append)
    call.origin.write_source = caller_->get_write_source();
  call.generation = generation_;
  return ranges_->send_call(call, caller_);
}

bool BucketClient::depends_on_predecessors(const pb::Bucket& bucket, const WriteRequest& request) const {
  return request.is_append && request.append_offset == 0 &&
         prevents_recreation(bucket.predecessor_removed_ms(), catalog_->get_min_unix_time_ms());
}

Task<Result<void>> BucketClient::send_guarded_write(const pb::Bucket& bucket, WriteRequest& request,
                                                    WriteResponse& response) {
  pb::WriteConditions conditions;
  if (!depends_on_predecessors(bucket, request) || !conditions.ParseFromString(request.conditions) ||
      !conditions.if_match().empty())
    co_return co_await send_call(bucket, {request, response});
  const int64_t now_ms = catalog_->get_min_unix_time_ms();
  ZS_CO_ASSIGN(const DeletedTrip trip,
               co_await find_deleted_trip(*ranges_, bucket, get_object_key(request.key), now_ms));
  const Result<void> recreation = request.forbids_recreation ? check_recreation(trip, now_ms) : Result<void>();
  // Another credential may have created the object.
  if (!recreation) conditions.add_if_match("*");
  conditions.set_predecessor_append_stamp(trip.append_stamp);
  WriteRequest guarded = request;
  guarded.conditions = conditions.SerializeAsString();
  Result<void> status = co_await send_call(bucket, {guarded, response});
  if (!recreation && has_error(status, ErrorCode::kNoSuchKey)) status = recreation;
  co_return status;
}

Task<Result<pb::StageCopiesResponse>> BucketClient::stage_copies(std::string_view object_key,
                                                                 pb::StageCopiesRequest& request) {
  request.set_key(make_index_key(bucket_->bucket_id(), object_key));
  request.set_bucket_generation(bucket_->generation());
  if (caller_ != nullptr) request.set_credential_hash(caller_->get_credential_hash());
  return ranges_->stage_copies(request, caller_);
}

Task<Result<void>> BucketClient::request_grant(std::string_view object_key) {
  if (!bucket_) co_return {};
  co_return co_await ranges_->request_grant(make_index_key(bucket_->bucket_id(), object_key), caller_);
}

}  // namespace zonestore
