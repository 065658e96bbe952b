#pragma once

#include <cstddef>
#include <cstdint>

// The limits of the S3 API, as listed in docs/s3-api.md.
namespace zonestore {

inline constexpr size_t kMaxKeyLength = 1024;
inline constexpr uint64_t kMaxBodySize = uint64_t{5} << 30;  // Of one PUT, append, part or copy.
inline constexpr uint64_t kMinPartSize = uint64_t{5} << 20;  // Of every part but the last.
inline constexpr uint32_t kMaxPartNumber = 10000;
inline constexpr size_t kMaxPartChecksumsSize = 8192;  // A completed upload keeps its part checksums if they fit.
inline constexpr uint32_t kMaxPageEntryCount = 1000;   // Also the number of keys in DeleteObjects.
inline constexpr size_t kMaxHeaderCount = 512;
inline constexpr size_t kMaxUserMetadataSize = 2048;
inline constexpr size_t kMaxStoredHeadersSize = 8192;
inline constexpr size_t kMaxObjectTagCount = 10;
inline constexpr size_t kMaxBucketTagCount = 50;
inline constexpr size_t kMaxXmlBodySize = size_t{4} << 20;         // DeleteObjects and CompleteMultipartUpload.
inline constexpr size_t kMaxConfigurationSize = size_t{64} << 10;  // Any other XML body; all settings of a bucket.
inline constexpr size_t kMaxFormFieldsSize = size_t{20} << 10;     // All that precedes the content of a form's file.
inline constexpr size_t kMaxStsBodySize = size_t{20} << 10;
inline constexpr int64_t kMaxSessionSeconds = int64_t{30} * 86400;
inline constexpr int64_t kMaxClockSkewSeconds = 900;
inline constexpr int64_t kMaxPresignedLifetimeSeconds = 604800;

}  // namespace zonestore
