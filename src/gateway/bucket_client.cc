#include "gateway/bucket_client.h"

#include "protocol/keys.h"

namespace zonestore {

Task<Result<pb::RangeResponse>> BucketClient::send_request(std::string_view object_key, pb::RangeRequest& request,
                                                           const BufferChain& payload) {
  if (!bucket_) {
    ZS_CO_ASSIGN(bucket_, co_await catalog_->load_bucket(name_, /*is_hint=*/true));
  }
  while (true) {
    const BucketCatalog::BucketPointer bucket = bucket_;
    request.set_key(make_index_key(bucket->bucket_id(), object_key));
    request.set_bucket_generation(bucket->generation());
    if (!request.has_read() && !catalog_->is_recorded(*bucket)) ZS_CO_TRY(co_await catalog_->ensure_recorded(bucket));
    Result<pb::RangeResponse> response = co_await ranges_->send_request(request, payload, caller_);
    // An object proves that its bucket is recorded, so reading one does not depend on the bucket's first range.
    if (request.has_read() && has_error(response, ErrorCode::kNoSuchKey))
      ZS_CO_TRY(co_await catalog_->ensure_recorded(bucket));
    is_bound_ |= response.has_value();
    if (!has_error(response, ErrorCode::kBucketClosed)) co_return response;

    ZS_CO_ASSIGN(const BucketCatalog::BucketPointer current, co_await catalog_->reopen_bucket(bucket));
    if (is_bound_ && current->bucket_id() != bucket->bucket_id()) {
      co_return make_error(ErrorCode::kNoSuchBucket, "bucket {} was deleted during the request", name_);
    }
    bucket_ = current;
  }
}

Task<Result<void>> BucketClient::admit_body(std::string_view object_key) {
  if (!bucket_) co_return {};
  co_return co_await ranges_->admit_body(make_index_key(bucket_->bucket_id(), object_key), caller_);
}

}  // namespace zonestore
