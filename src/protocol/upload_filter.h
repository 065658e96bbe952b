#pragma once

#include <chrono>
#include <cstdint>

#include "base/result.h"
#include "protocol/object_fields.h"

namespace zonestore {

// No signature from before a deletion outlasts it: a presigned URL is valid for 7 days, and clocks may differ.
inline constexpr std::chrono::days kDeletedTripRetention{8};

inline bool prevents_recreation(int64_t deleted_ms, int64_t now_ms) {
  return deleted_ms != 0 && std::chrono::milliseconds(now_ms - deleted_ms) < std::chrono::days(1);
}

inline std::unexpected<Error> make_recreation_error() {
  return make_error(ErrorCode::kPermissionDenied,
                    "an append-only credential cannot recreate a trip that was deleted in the last day");
}

// A Bloom filter of the MD5s of the uploads with which a key's trips began. Its value is stored.
class UploadFilter {
 public:
  // The unused flags of a tombstone.
  static constexpr int kValueBitCount = 60;

  // The value 0 means that the uploads are unknown, as after version 0.2.0 has replaced or deleted a trip.
  explicit UploadFilter(uint64_t value = kIsKnown) : value_(value) {}

  // Returns the filter of the trips that preceded `object`.
  static UploadFilter read_attributes(const ObjectFields& object, const pb::ObjectAttributes& attributes) {
    if (!object.replaces_trip) return UploadFilter();
    return UploadFilter(attributes.upload_filter_version() == object.version ? attributes.upload_filter() : 0);
  }

  uint64_t get_value() const { return value_; }
  void add_upload(const Md5Digest& md5) {
    if (value_ != 0) value_ |= compute_bits(md5);
  }
  bool may_contain(const Md5Digest& md5) const { return value_ == 0 || (compute_bits(md5) & ~value_) == 0; }

 private:
  static constexpr uint64_t kIsKnown = 1;
  static constexpr int kFilterBitCount = kValueBitCount - 1;
  static constexpr int kBitsPerUpload = 4;

  static uint64_t compute_bits(const Md5Digest& md5) {
    uint64_t hash = 0;
    for (const char byte : md5.view()) hash = (hash << 8) | static_cast<uint8_t>(byte);
    uint64_t bits = 0;
    for (int count = 0; count < kBitsPerUpload; ++count, hash /= kFilterBitCount)
      bits |= uint64_t{2} << (hash % kFilterBitCount);
    return bits;
  }

  uint64_t value_;
};

}  // namespace zonestore
