#pragma once

#include "s3/handlers/conditions.h"
#include "s3/s3_request.h"
#include "s3/xml.h"

// One function per S3 operation. The request is authenticated and authorized as operations.cc specifies. A handler
// sends the response, or returns an error for the caller to send.
namespace zonestore::s3_handlers {

// assume_role.cc
Task<Result<void>> assume_role(S3Request& request);

// buckets.cc
Task<Result<void>> list_buckets(S3Request& request);
Task<Result<void>> create_bucket(S3Request& request);
Task<Result<void>> head_bucket(S3Request& request);
Task<Result<void>> delete_bucket(S3Request& request);
Task<Result<void>> get_bucket_location(S3Request& request);
Task<Result<void>> get_bucket_versioning(S3Request& request);

// cors.cc
Task<Result<void>> put_bucket_cors(S3Request& request);
Task<Result<void>> get_bucket_cors(S3Request& request);
Task<Result<void>> delete_bucket_cors(S3Request& request);
Task<Result<void>> answer_preflight(S3Request& request);
// Adds to `request.common_headers` if a CORS rule matches the request's Origin.
void add_cors_headers(S3Request& request);

// lifecycle.cc
Task<Result<void>> put_bucket_lifecycle(S3Request& request);
Task<Result<void>> get_bucket_lifecycle(S3Request& request);
Task<Result<void>> delete_bucket_lifecycle(S3Request& request);
// Adds x-amz-expiration if a lifecycle rule will delete `object`.
void add_expiration_header(S3Request& request, const pb::ObjectInfo& object, HttpHeaders& headers);

// notification.cc
Task<Result<void>> put_bucket_notification(S3Request& request);
Task<Result<void>> get_bucket_notification(S3Request& request);

// tagging.cc
Task<Result<void>> put_bucket_tagging(S3Request& request);
Task<Result<void>> get_bucket_tagging(S3Request& request);
Task<Result<void>> delete_bucket_tagging(S3Request& request);
Task<Result<void>> put_object_tagging(S3Request& request);
Task<Result<void>> get_object_tagging(S3Request& request);
Task<Result<void>> delete_object_tagging(S3Request& request);

// legal_hold.cc
Task<Result<void>> put_object_legal_hold(S3Request& request);
Task<Result<void>> get_object_legal_hold(S3Request& request);

// listing.cc
Task<Result<void>> list_objects(S3Request& request);
Task<Result<void>> list_objects_v2(S3Request& request);
Task<Result<void>> list_object_versions(S3Request& request);
Task<Result<void>> list_multipart_uploads(S3Request& request);

// object_read.cc
// Returns the headers of GET and HEAD that do not depend on the range. With `earlier_etag`, they describe the object at
// the size of that ETag.
Result<HttpHeaders> make_content_headers(S3Request& request, const pb::ObjectInfo& object,
                                         std::optional<std::string_view> earlier_etag = std::nullopt);
ReadConditions parse_read_conditions(const S3Request& request);
// Returns InvalidRange, and adds the object's size and whether it is closed to the response.
std::unexpected<Error> make_range_error(S3Request& request, const pb::ObjectInfo& object);
// Errors: InvalidArgument; kNotImplemented before an upgrade's finalization.
Result<bool> is_follow_request(const S3Request& request);
Task<Result<void>> follow_object(S3Request& request);
Task<Result<void>> get_object(S3Request& request);  // And HeadObject.
Task<Result<void>> get_object_attributes(S3Request& request);

// object_write.cc
Task<Result<void>> put_object(S3Request& request);
Task<Result<void>> append_object(S3Request& request);
Task<Result<void>> upload_part(S3Request& request);

// object_post.cc
Task<Result<void>> post_object(S3Request& request);

// object_copy.cc
Task<Result<void>> copy_object(S3Request& request);
Task<Result<void>> upload_part_copy(S3Request& request);

// object_delete.cc
Task<Result<void>> delete_object(S3Request& request);
Task<Result<void>> delete_objects(S3Request& request);

// multipart.cc
Task<Result<void>> create_multipart_upload(S3Request& request);
Task<Result<void>> complete_multipart_upload(S3Request& request);
Task<Result<void>> abort_multipart_upload(S3Request& request);
Task<Result<void>> list_parts(S3Request& request);
std::string format_upload_id(uint64_t multipart_id);
void add_upload_elements(const pb::UploadInfo& upload, XmlWriter& xml);
// Parses the parameters uploadId and partNumber.
Result<WriteRequest> parse_part_target(const S3Request& request);
Result<uint32_t> parse_part_number(const S3Request& request);

}  // namespace zonestore::s3_handlers
