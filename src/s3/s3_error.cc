#include "s3/s3_error.h"

#include <array>

namespace zonestore {
namespace {

struct ErrorDefinition {
  std::string_view name;
  int http_status;
};

constexpr std::array kDefinitions = {
#define ZS_DEFINE_S3_ERROR(error_name, status) ErrorDefinition{.name = #error_name, .http_status = (status)},
    ZS_S3_ERRORS(ZS_DEFINE_S3_ERROR)
#undef ZS_DEFINE_S3_ERROR
};

}  // namespace

S3Error to_s3_error(const Error& error) {
  switch (error.code) {
    case ErrorCode::kInvalidArgument:
      return error.detail < kDefinitions.size() ? static_cast<S3Error>(error.detail) : S3Error::kInvalidArgument;
    case ErrorCode::kAlreadyExists:
      return S3Error::kBucketAlreadyOwnedByYou;
    case ErrorCode::kPermissionDenied:
      return S3Error::kAccessDenied;
    case ErrorCode::kNotImplemented:
      return S3Error::kNotImplemented;
    case ErrorCode::kNoSpace:
      return S3Error::kInsufficientStorage;
    case ErrorCode::kNoSuchBucket:
      return S3Error::kNoSuchBucket;
    case ErrorCode::kBucketNotEmpty:
      return S3Error::kBucketNotEmpty;
    case ErrorCode::kNoSuchKey:
      return S3Error::kNoSuchKey;
    case ErrorCode::kNoSuchUpload:
      return S3Error::kNoSuchUpload;
    case ErrorCode::kInvalidPart:
      return S3Error::kInvalidPart;
    case ErrorCode::kPreconditionFailed:
      return S3Error::kPreconditionFailed;
    case ErrorCode::kOffsetGap:
    case ErrorCode::kOffsetOverlap:
    case ErrorCode::kOffsetConflict:
      return S3Error::kInvalidWriteOffset;
    case ErrorCode::kObjectFinal:
      return S3Error::kObjectNotAppendable;
    case ErrorCode::kBadDigest:
      return S3Error::kBadDigest;
    case ErrorCode::kIncompleteBody:
      return S3Error::kIncompleteBody;
    case ErrorCode::kTooLarge:
      return S3Error::kEntityTooLarge;
    case ErrorCode::kQuotaExceeded:
      return S3Error::kQuotaExceeded;
    case ErrorCode::kInternal:
    case ErrorCode::kNotFound:
    case ErrorCode::kCorruption:
    case ErrorCode::kIoError:
      return S3Error::kInternalError;
    default:  // Failover, overload and unknown outcomes. SDKs retry SlowDown longer than any other error.
      return S3Error::kSlowDown;
  }
}

std::string_view get_error_name(S3Error code) { return kDefinitions.at(static_cast<size_t>(code)).name; }

int get_http_status(S3Error code) { return kDefinitions.at(static_cast<size_t>(code)).http_status; }

}  // namespace zonestore
