#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace zonestore {

// The error codes of S3 and STS, and their HTTP status codes.
#define ZS_S3_ERRORS(X)                     \
  X(InvalidArgument, 400)                   \
  X(AccessDenied, 403)                      \
  X(AccessForbidden, 403)                   \
  X(AuthorizationHeaderMalformed, 400)      \
  X(AuthorizationQueryParametersError, 400) \
  X(BadDigest, 400)                         \
  X(BadRequest, 400)                        \
  X(BucketAlreadyOwnedByYou, 409)           \
  X(BucketNotEmpty, 409)                    \
  X(ConditionalRequestConflict, 409)        \
  X(EntityTooLarge, 400)                    \
  X(EntityTooSmall, 400)                    \
  X(ExpiredToken, 400)                      \
  X(IncompleteBody, 400)                    \
  X(InsufficientStorage, 507)               \
  X(InternalError, 500)                     \
  X(InvalidAccessKeyId, 403)                \
  X(InvalidAction, 400)                     \
  X(InvalidBucketName, 400)                 \
  X(InvalidDigest, 400)                     \
  X(InvalidPart, 400)                       \
  X(InvalidPartOrder, 400)                  \
  X(InvalidPolicyDocument, 400)             \
  X(InvalidRange, 416)                      \
  X(InvalidRequest, 400)                    \
  X(InvalidStorageClass, 400)               \
  X(InvalidTag, 400)                        \
  X(InvalidToken, 400)                      \
  X(InvalidURI, 400)                        \
  X(InvalidWriteOffset, 400)                \
  X(KeyTooLongError, 400)                   \
  X(MalformedPOSTRequest, 400)              \
  X(MalformedPolicyDocument, 400)           \
  X(MalformedTrailerError, 400)             \
  X(MalformedXML, 400)                      \
  X(MaxMessageLengthExceeded, 400)          \
  X(MaxPostPreDataLengthExceededError, 400) \
  X(MetadataTooLarge, 400)                  \
  X(MethodNotAllowed, 405)                  \
  X(MissingContentLength, 411)              \
  X(NoSuchBucket, 404)                      \
  X(NoSuchCORSConfiguration, 404)           \
  X(NoSuchKey, 404)                         \
  X(NoSuchLifecycleConfiguration, 404)      \
  X(NoSuchTagSet, 404)                      \
  X(NoSuchUpload, 404)                      \
  X(NoSuchVersion, 404)                     \
  X(NotImplemented, 501)                    \
  X(ObjectNotAppendable, 409)               \
  X(PreconditionFailed, 412)                \
  X(QuotaExceeded, 403)                     \
  X(RequestHeaderSectionTooLarge, 400)      \
  X(RequestTimeTooSkewed, 403)              \
  X(RequestTimeout, 400)                    \
  X(SignatureDoesNotMatch, 403)             \
  X(SlowDown, 503)                          \
  X(ValidationError, 400)                   \
  X(XAmzContentSHA256Mismatch, 400)

enum class S3Error : uint8_t {
#define ZS_DECLARE_S3_ERROR(name, status) k##name,
  ZS_S3_ERRORS(ZS_DECLARE_S3_ERROR)
#undef ZS_DECLARE_S3_ERROR
};

// An S3 error is a kInvalidArgument whose `detail` is the S3Error, so it passes through the layers below unchanged.
template <typename... Args>
std::unexpected<Error> make_error(S3Error code, fmt::format_string<Args...> format, Args&&... args) {
  return std::unexpected(Error{.code = ErrorCode::kInvalidArgument,
                               .message = fmt::format(format, std::forward<Args>(args)...),
                               .detail = static_cast<uint64_t>(code)});
}

S3Error to_s3_error(const Error& error);
std::string_view get_error_name(S3Error code);
int get_http_status(S3Error code);

}  // namespace zonestore
