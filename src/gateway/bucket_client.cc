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
    Result<pb::RangeResponse> response;
    // The creation of the bucket may have been interrupted, and an object must not outlast its bucket's definition.
    if ((request.has_write() || request.has_create_multipart()) && !catalog_->is_recorded(*bucket)) [[unlikely]] {
      if (Result<void> recorded = co_await catalog_->record_bucket(bucket); !recorded) {
        if (recorded.error().is_outcome_unknown()) recorded.error().code = ErrorCode::kUnavailable;
        response = std::unexpected(recorded.error());
      }
    }
    if (response) response = co_await ranges_->send_request(request, payload);
    is_bound_ |= response.has_value();
    if (!has_error(response, ErrorCode::kBucketClosed)) co_return response;

    ZS_CO_ASSIGN(const BucketCatalog::BucketPointer current, co_await catalog_->reopen_bucket(bucket));
    if (is_bound_ && current->bucket_id() != bucket->bucket_id()) {
      co_return make_error(ErrorCode::kNoSuchBucket, "bucket {} was deleted during the request", name_);
    }
    bucket_ = current;
  }
}

}  // namespace zonestore
