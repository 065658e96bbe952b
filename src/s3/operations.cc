#include "s3/operations.h"

#include <algorithm>
#include <array>

#include "s3/handlers/handlers.h"

namespace zonestore {
namespace {

using enum Resource;
using namespace s3_handlers;  // NOLINT(google-build-using-namespace)

constexpr uint32_t kAnyAction = ~uint32_t{0};

// The first match wins, so an operation with a selector header precedes the one without. Frequent ones come first.
// NOLINTBEGIN(modernize-use-designated-initializers)
constexpr auto kOperations = std::to_array<Operation>({
    {"CopyObject", "PUT", kObject, "", kCopySourceHeader, kActionWrite, copy_object, WriteSource::kCopy},
    {"AppendObject", "PUT", kObject, "", kWriteOffsetHeader, kActionAppend | kActionWrite, append_object},
    {"PutObject", "PUT", kObject, "", "", kActionWrite, put_object},
    {"GetObject", "GET", kObject, "", "", kActionRead, get_object},
    {"HeadObject", "HEAD", kObject, "", "", kActionRead | kActionAppend, get_object},
    {"DeleteObject", "DELETE", kObject, "", "", kActionDelete, delete_object},
    {"ListObjectsV2", "GET", kListing, "list-type", "", kActionList, list_objects_v2},
    {"ListObjects", "GET", kListing, "", "", kActionList, list_objects},
    {"ListObjectVersions", "GET", kListing, "versions", "", kActionList, list_object_versions},
    {"DeleteObjects", "POST", kBucket, "delete", "", kActionDelete, delete_objects},
    {"PostObject", "POST", kForm, "", "", kActionWrite, post_object, WriteSource::kForm},
    {"GetObjectAttributes", "GET", kObject, "attributes", "", kActionRead, get_object_attributes},
    {"GetObjectTagging", "GET", kObject, "tagging", "", kActionRead, get_object_tagging},
    {"PutObjectTagging", "PUT", kObject, "tagging", "", kActionWrite, put_object_tagging},
    {"DeleteObjectTagging", "DELETE", kObject, "tagging", "", kActionWrite, delete_object_tagging},
    {"GetObjectLegalHold", "GET", kObject, "legal-hold", "", kActionRead | kActionHold, get_object_legal_hold},
    {"PutObjectLegalHold", "PUT", kObject, "legal-hold", "", kActionHold, put_object_legal_hold},
    {"CreateMultipartUpload", "POST", kObject, "uploads", "", kActionWrite, create_multipart_upload},
    {"UploadPartCopy", "PUT", kObject, "uploadId", kCopySourceHeader, kActionWrite, upload_part_copy},
    {"UploadPart", "PUT", kObject, "uploadId", "", kActionWrite, upload_part},
    {"CompleteMultipartUpload", "POST", kObject, "uploadId", "", kActionWrite, complete_multipart_upload},
    {"AbortMultipartUpload", "DELETE", kObject, "uploadId", "", kActionWrite, abort_multipart_upload},
    {"ListParts", "GET", kObject, "uploadId", "", kActionWrite | kActionList, list_parts},
    {"ListMultipartUploads", "GET", kListing, "uploads", "", kActionList, list_multipart_uploads},
    {"ListBuckets", "GET", kService, "", "", 0, list_buckets},
    {"AssumeRole", "POST", kSts, "", "", 0, assume_role},
    {"CreateBucket", "PUT", kBucket, "", "", 0, create_bucket},
    {"HeadBucket", "HEAD", kBucket, "", "", kAnyAction, head_bucket},
    {"DeleteBucket", "DELETE", kBucket, "", "", 0, delete_bucket},
    {"GetBucketLocation", "GET", kBucket, "location", "", kAnyAction, get_bucket_location},
    {"GetBucketVersioning", "GET", kBucket, "versioning", "", kAnyAction, get_bucket_versioning},
    {"GetBucketCors", "GET", kBucket, "cors", "", 0, get_bucket_cors},
    {"PutBucketCors", "PUT", kBucket, "cors", "", 0, put_bucket_cors},
    {"DeleteBucketCors", "DELETE", kBucket, "cors", "", 0, delete_bucket_cors},
    {"GetBucketLifecycle", "GET", kBucket, "lifecycle", "", 0, get_bucket_lifecycle},
    {"PutBucketLifecycle", "PUT", kBucket, "lifecycle", "", 0, put_bucket_lifecycle},
    {"DeleteBucketLifecycle", "DELETE", kBucket, "lifecycle", "", 0, delete_bucket_lifecycle},
    {"GetBucketNotificationConfiguration", "GET", kBucket, "notification", "", 0, get_bucket_notification},
    {"PutBucketNotificationConfiguration", "PUT", kBucket, "notification", "", 0, put_bucket_notification},
    {"GetBucketTagging", "GET", kBucket, "tagging", "", 0, get_bucket_tagging},
    {"PutBucketTagging", "PUT", kBucket, "tagging", "", 0, put_bucket_tagging},
    {"DeleteBucketTagging", "DELETE", kBucket, "tagging", "", 0, delete_bucket_tagging},
    // Matches every OPTIONS request to a bucket or an object, and needs no signature.
    {"Preflight", "OPTIONS", kBucket, "", "", 0, answer_preflight},
});
// NOLINTEND(modernize-use-designated-initializers)

bool is_one_of(std::string_view value, std::initializer_list<std::string_view> values) {
  return std::ranges::find(values, value) != values.end();
}

// S3 names a subresource by a parameter without a value. Treating every such parameter as one keeps a request like
// DELETE /bucket?policy from deleting the bucket, including for subresources that S3 adds later.
bool is_subresource(std::string_view name, std::string_view value) {
  if (!value.empty()) {
    return is_one_of(name, {"acl", "policy", "append"}) ||
           std::ranges::find(kOperations, name, &Operation::subresource) != kOperations.end();
  }
  return !name.starts_with("response-") && !equals_ignoring_case(name.substr(0, 2), "x-") &&
         !name.ends_with("marker") && !name.starts_with("max-") &&
         !is_one_of(name, {"prefix", "delimiter", "start-after", "continuation-token", "encoding-type", "fetch-owner",
                           "versionId", "partNumber"});
}

bool has_bucket(Resource resource) { return resource != kService && resource != kSts; }

bool matches_resource(Resource resource, const ObjectName& name) {
  if (!name.key.empty()) return resource == kObject;
  return name.bucket.empty() ? !has_bucket(resource) : has_bucket(resource) && resource != kObject;
}

Result<void> check_header_support(std::string_view name, std::string_view value) {
  if (name == "x-amz-storage-class" && value != "STANDARD") {
    const bool is_known = is_one_of(value, {"REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING",
                                            "GLACIER", "GLACIER_IR", "DEEP_ARCHIVE", "EXPRESS_ONEZONE"});
    return make_error(is_known ? S3Error::kNotImplemented : S3Error::kInvalidStorageClass,
                      "storage class {} is not supported; use STANDARD", value);
  }
  if (name.ends_with("-expected-bucket-owner") && value != kAccountId) {
    return make_error(S3Error::kAccessDenied, "{}={} is not the bucket's owner, {}", name, value, kAccountId);
  }
  if (name.starts_with("x-amz-server-side-encryption") || name.starts_with("x-amz-copy-source-server-side") ||
      name.starts_with("x-amz-grant-") || (name.starts_with("x-amz-object-lock-") && name != kLegalHoldHeader) ||
      (name == "x-amz-bucket-object-lock-enabled" && !equals_ignoring_case(value, "false")) ||
      (name == "x-amz-acl" && !is_one_of(value, {"", "private", "bucket-owner-read", "bucket-owner-full-control"}))) {
    return make_error(
        S3Error::kNotImplemented,
        "the header {} is not implemented: there are no ACLs, retention periods or server-side encryption", name);
  }
  return {};
}

// Returns whether `operation` applies the header `name`, or nothing if that header does not restrict it.
std::optional<bool> is_restriction_applied(std::string_view name, const Operation& operation) {
  const auto is_operation = [&](std::initializer_list<std::string_view> names) {
    return is_one_of(operation.name, names);
  };
  // Browsers add conditions to any read, and a complete response satisfies them.
  if (operation.method == "GET" || operation.method == "HEAD" || operation.method == "OPTIONS") return std::nullopt;
  if (name == "if-match" || name == "if-none-match") {
    return is_operation(
        {"AppendObject", "PutObject", "CopyObject", "PostObject", "CompleteMultipartUpload", "DeleteObject"});
  }
  if (name == kIfGenerationHeader) {
    return is_operation({"AppendObject", "PutObject", "CopyObject", "PostObject", "CompleteMultipartUpload",
                         "DeleteObject", "PutObjectTagging", "DeleteObjectTagging", "PutObjectLegalHold"});
  }
  if (name == "x-amz-if-match-size" || name == "x-amz-if-match-last-modified-time")
    return is_operation({"DeleteObject"});
  if (name == "x-amz-copy-source-range") return is_operation({"UploadPartCopy"});
  if (is_one_of(name, {kCopySourceHeader, "x-amz-copy-source-if-match", "x-amz-copy-source-if-none-match",
                       "x-amz-copy-source-if-modified-since", "x-amz-copy-source-if-unmodified-since"})) {
    return is_operation({"CopyObject", "UploadPartCopy"});
  }
  if (name.starts_with("if-") || name.starts_with("x-amz-if-") || name.starts_with("x-amz-copy-source-if-") ||
      name == "range" || name == "content-range") {
    return false;
  }
  return std::nullopt;
}

// A handler reads only the first header of a name.
Result<void> check_restriction(const S3Request& request, const HttpHeader& header, const Operation& operation) {
  const std::optional<bool> is_applied = is_restriction_applied(header.name, operation);
  if (is_applied == false)
    return make_error(S3Error::kNotImplemented, "the header {} is not implemented in {}", header.name, operation.name);
  if ((is_applied || header.name.starts_with("if-")) && request.find_header(header.name) != header.value)
    return make_error(S3Error::kInvalidArgument, "the header {} is repeated with another value", header.name);
  return {};
}

}  // namespace

Result<const Operation*> find_operation(const S3Request& request) {
  const std::string_view method = request.http.method;
  if (method == "OPTIONS" && !request.name.bucket.empty()) return &kOperations.back();
  std::string_view subresource;
  for (const auto& [name, value] : request.parameters) {
    if (!is_subresource(name, value)) continue;
    if (!subresource.empty()) {
      return make_error(S3Error::kNotImplemented, "?{} together with ?{} is not implemented", subresource, name);
    }
    subresource = name;
  }
  for (const Operation& operation : kOperations) {
    if (operation.method == method && operation.subresource == subresource &&
        matches_resource(operation.resource, request.name) &&
        (operation.selector_header.empty() || request.find_header(operation.selector_header))) {
      return &operation;
    }
  }
  if (!subresource.empty())
    return make_error(S3Error::kNotImplemented, "{} ?{} is not implemented", method, subresource);
  return make_error(S3Error::kMethodNotAllowed, "the method {} is not allowed on this resource", method);
}

Result<void> authorize_operation(const S3Request& request, const Operation& operation) {
  const auto& scope = request.authentication.identity->scope;
  if (!scope) return {};
  std::string_view key = request.name.key;
  if (operation.resource == kBucket) key = scope->prefix;
  if (operation.resource == kListing) key = request.find_parameter("prefix").value_or("");
  return request.authorize_access(operation.actions, request.name.bucket, key);
}

Result<void> validate_request(const S3Request& request, const Operation& operation) {
  if (has_bucket(operation.resource) && !is_valid_bucket_name(request.name.bucket)) {
    return make_error(operation.handler == create_bucket ? S3Error::kInvalidBucketName : S3Error::kNoSuchBucket,
                      "a bucket name has 3 to 63 lowercase letters, digits, dots and hyphens, and is a DNS name");
  }
  for (const auto& [name, value] : request.get_headers()) {
    ZS_TRY(check_restriction(request, {.name = name, .value = value}, operation));
    if (!name.starts_with("x-")) continue;
    // Without that condition, a final append that lacks its offset would replace its trip.
    if (name == kFinalHeader && operation.handler == put_object && request.find_header("if-none-match") == "*")
      continue;
    if ((name == kWriteOffsetHeader || name == kFinalHeader) && operation.handler != append_object) {
      return make_error(S3Error::kInvalidRequest, "{} is valid only in an append, not in {}", name, operation.name);
    }
    if (name == kLegalHoldHeader && !is_one_of(operation.name, {"PutObject", "AppendObject", "CopyObject", "PostObject",
                                                                "CreateMultipartUpload"})) {
      return make_error(S3Error::kInvalidRequest, "{} is not valid in {}", name, operation.name);
    }
    if (name == kIfGenerationHeader)
      ZS_TRY(check_feature_enabled(request.objects.get_cluster_version(), Feature::kKeyMarks));
    ZS_TRY(check_header_support(name, value));
  }
  if ((operation.method == "PUT" || operation.method == "DELETE") && operation.subresource.empty() &&
      request.find_parameter("partNumber")) {
    return make_error(S3Error::kInvalidArgument, "partNumber needs an uploadId");
  }
  return validate_version_id(request.find_parameter("versionId"));
}

}  // namespace zonestore
