#pragma once

#include <functional>
#include <optional>
#include <string>

#include "s3/s3_request.h"

// The XML documents in pb::BucketSettings, each named after its subresource.
namespace zonestore {

std::optional<std::string_view> find_bucket_document(const pb::Bucket& bucket, std::string_view name);

// Stores `document`, or deletes it if it is empty. `modify_settings` makes further changes in the same update.
Task<Result<void>> store_bucket_document(S3Request& request, std::string_view name, std::string document,
                                         std::function<void(pb::BucketSettings&)> modify_settings = {});

// Responds with the current document, or returns `missing_error`.
Task<Result<void>> send_bucket_document(S3Request& request, std::string_view name, std::string_view root_name,
                                        S3Error missing_error);

}  // namespace zonestore
