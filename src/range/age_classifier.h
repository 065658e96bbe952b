#pragma once

#include <algorithm>
#include <cstdint>

#include "format/record_limits.h"

namespace zonestore {

// Which records a log segment is meant for. Any segment may hold any record.
enum class AgeClass : uint8_t { kAny, kYoung, kOld };

// Divides a range's appends at a moving median of their offsets. An old trip is closed sooner than a young one.
class AgeClassifier {
 public:
  AgeClass classify_append(uint64_t offset) {
    constexpr double kMedianStep = 1.005;
    const bool is_old = static_cast<double>(offset) > median_offset_;
    median_offset_ = std::max(1.0, median_offset_ * (is_old ? kMedianStep : 1 / kMedianStep));
    return is_old ? AgeClass::kOld : AgeClass::kYoung;
  }

 private:
  double median_offset_ = kMaxRecordPayloadSize;
};

}  // namespace zonestore
