#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/metrics.h"

namespace zonestore {

// Counts one thread's object bytes by bucket. Call it only for buckets that exist, so that clients cannot invent
// labels.
class TransferMetrics {
 public:
  void count_written_bytes(std::string_view bucket, uint64_t byte_count) {
    get_series(bucket).written_bytes.Increment(static_cast<double>(byte_count));
  }
  void count_read_bytes(std::string_view bucket, uint64_t byte_count) {
    get_series(bucket).read_bytes.Increment(static_cast<double>(byte_count));
  }

 private:
  struct Series {
    prometheus::Counter& written_bytes;
    prometheus::Counter& read_bytes;
  };

  Series& get_series(std::string_view bucket);

  std::map<std::string, Series, std::less<>> series_;
};

}  // namespace zonestore
