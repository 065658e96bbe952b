#include "s3/transfer_metrics.h"

namespace zonestore {
namespace {

// Each of production's 768 threads has its own series, and none is ever removed.
constexpr size_t kMaxBucketLabelCount = 100;
constexpr std::string_view kOtherBucketsLabel = "_other";  // No bucket name has an underscore.

}  // namespace

TransferMetrics::Series& TransferMetrics::get_series(std::string_view bucket) {
  if (const auto entry = series_.find(bucket); entry != series_.end()) return entry->second;
  if (series_.size() >= kMaxBucketLabelCount && bucket != kOtherBucketsLabel) return get_series(kOtherBucketsLabel);
  const prometheus::Labels labels{{"bucket", std::string(bucket)}};
  const Series series{
      get_counter("zonestore_s3_written_bytes_total",
                  "Bodies of successful PUTs, appends and parts, without retried appends and copies.", labels),
      get_counter("zonestore_s3_read_bytes_total", "Object bytes that GETs have sent.", labels)};
  return series_.emplace(bucket, series).first->second;
}

}  // namespace zonestore
