#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <expected>
#include <string>
#include <string_view>
#include <utility>

namespace zonestore {

// The numeric values are part of the RPC protocol: add new codes at the end of a group.
enum class ErrorCode : uint8_t {
  kInternal = 1,
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kPermissionDenied,
  kNotImplemented,
  kCorruption,
  kIoError,

  // The request did not execute, and may be sent again.
  kUnreachable = 20,  // It was never written to a connection.
  kUnavailable,
  kOverloaded,
  kNotOwner,
  kConflict,         // A compare-and-swap found another revision.
  kRecentlyChanged,  // See MutationGuard::may_be_abandoned().
  kPossiblyLate,     // Its client must sign it again. See range/late_request_rule.h.

  // The request may have executed, or may execute later.
  kTimeout = 30,
  kConnectionLost,
  kUnknownOutcome,

  // Drives and targets.
  kZoneFull = 40,
  kZoneReadOnly,
  kZoneOffline,
  kTooManyActiveZones,
  kFenced,
  kNoSpace,

  // Buckets and objects.
  kNoSuchBucket = 60,
  kBucketNotEmpty,
  kBucketClosed,
  kNoSuchKey,
  kNoSuchUpload,
  kInvalidPart,
  kPreconditionFailed,
  kOffsetGap,  // For the three offset errors, Error::detail is the object size.
  kOffsetOverlap,
  kOffsetConflict,
  kObjectFinal,
  kObjectChanged,  // The version being read was overwritten or deleted.
  kBadDigest,
  kIncompleteBody,
  kTooLarge,
  kQuotaExceeded,
};

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  std::string message;
  uint64_t detail = 0;

  bool is_outcome_unknown() const { return code >= ErrorCode::kTimeout && code <= ErrorCode::kUnknownOutcome; }
};

template <typename T>
using Result = std::expected<T, Error>;

template <typename... Args>
[[gnu::cold, gnu::noinline]] std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Args...> format,
                                                               Args&&... args) {
  return std::unexpected(Error{.code = code, .message = fmt::format(format, std::forward<Args>(args)...)});
}

template <typename T>
bool has_error(const Result<T>& result, ErrorCode code) {
  return !result.has_value() && result.error().code == code;
}

}  // namespace zonestore

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are declarations and keywords.
#define ZS_CONCAT_TOKENS(left, right) left##right
#define ZS_CONCAT(left, right) ZS_CONCAT_TOKENS(left, right)
#define ZS_PROPAGATE(return_keyword, result, ...) \
  auto result = (__VA_ARGS__);                    \
  if (!result.has_value()) [[unlikely]]           \
  return_keyword std::unexpected(std::move(result).error())

// Return the error of a Result expression to the caller. The ZS_CO_ forms are for coroutines.
#define ZS_TRY(...)                               \
  do {                                            \
    ZS_PROPAGATE(return, zs_result, __VA_ARGS__); \
  } while (false)
#define ZS_CO_TRY(...)                               \
  do {                                               \
    ZS_PROPAGATE(co_return, zs_result, __VA_ARGS__); \
  } while (false)

// The same, and assign the value: ZS_CO_ASSIGN(const auto size, co_await read_size());
#define ZS_ASSIGN(target, ...)                                        \
  ZS_PROPAGATE(return, ZS_CONCAT(zs_result_, __LINE__), __VA_ARGS__); \
  target = *std::move(ZS_CONCAT(zs_result_, __LINE__))
#define ZS_CO_ASSIGN(target, ...)                                        \
  ZS_PROPAGATE(co_return, ZS_CONCAT(zs_result_, __LINE__), __VA_ARGS__); \
  target = *std::move(ZS_CONCAT(zs_result_, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)
