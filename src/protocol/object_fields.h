// The messages of object.proto that every write handles, as structs that need no allocation. They have no padding, so
// gateways exchange them as they are in memory.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "protocol/object.pb.h"

namespace zonestore {

// NOLINTBEGIN(google-explicit-constructor)
template <size_t kCapacity>
class InlineBytes {
 public:
  InlineBytes() = default;
  // Keeps only the first kCapacity bytes.
  explicit InlineBytes(std::string_view bytes) : size_(bytes.copy(bytes_.data(), kCapacity)) {}

  bool empty() const { return size_ == 0; }
  std::string_view view() const { return {bytes_.data(), std::min<size_t>(size_, kCapacity)}; }
  bool operator==(const InlineBytes&) const = default;

 private:
  std::array<char, kCapacity> bytes_{};
  uint8_t size_ = 0;
};

using Md5Digest = InlineBytes<16>;
using ChecksumValue = InlineBytes<32>;

struct Checksum {
  Checksum() = default;
  Checksum(pb::ChecksumAlgorithm algorithm, std::string_view bytes) : algorithm_number(algorithm), value(bytes) {}
  Checksum(const pb::Checksum& message);

  pb::ChecksumAlgorithm get_algorithm() const { return static_cast<pb::ChecksumAlgorithm>(algorithm_number); }
  bool has_algorithm() const { return algorithm_number != pb::CHECKSUM_NONE; }
  void fill_message(pb::Checksum& message) const;

  uint8_t algorithm_number = pb::CHECKSUM_NONE;
  bool is_composite = false;
  ChecksumValue value;
};

// A pb::ObjectInfo without its attributes.
struct ObjectFields {
  ObjectFields() = default;
  ObjectFields(const pb::ObjectInfo& message);

  // Requires: `message` is empty.
  void fill_message(std::string_view attributes, pb::ObjectInfo& message) const;
  pb::ObjectInfo to_message(std::string_view attributes) const;
  // Returns the Unix time that clients see.
  int64_t get_last_modified_s() const { return (modified_ms / 1000) - date_lag_s; }
  // Whether the key may have had another state at the Unix time `time_s`, or have changed later.
  bool is_modified_since(int64_t time_s) const {
    return time_s == get_last_modified_s() ? shares_modified_second : time_s < modified_ms / 1000;
  }
  // Whether the Unix time `time_s` is the Last-Modified of this state of the key, and of no earlier one.
  bool is_identified_by_time(int64_t time_s) const {
    return time_s == get_last_modified_s() && !shares_modified_second;
  }

  uint64_t version = 0;
  uint64_t size = 0;
  int64_t modified_ms = 0;
  uint64_t append_stamp = 0;
  uint32_t part_count = 0;
  bool is_appended = false;
  bool is_final = false;
  bool replaces_trip = false;
  Checksum checksum;
  Md5Digest md5;
  bool shares_modified_second = false;
  uint32_t date_lag_s = 0;
  uint64_t small_append_count = 0;  // Only the owner uses it, and a forwarded response omits it.
};
// NOLINTEND(google-explicit-constructor)

struct StreamId {
  uint64_t version = 0;
  uint64_t stream = 0;

  auto operator<=>(const StreamId&) const = default;
};

inline StreamId to_stream_id(const pb::StreamId& id) { return {.version = id.version(), .stream = id.stream()}; }

inline pb::StreamId make_stream_id(uint64_t version, uint64_t stream = 0) {
  pb::StreamId id;
  id.set_version(version);
  id.set_stream(stream);
  return id;
}

}  // namespace zonestore
