#pragma once

#include <xxhash.h>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <string>
#include <string_view>

#include "protocol/segment.pb.h"

namespace zonestore {

// An index key is a big-endian bucket id followed by the object key.
inline constexpr size_t kBucketIdSize = sizeof(uint64_t);
// No bucket has this id. The settings_version of its definition is the version of the whole bucket catalog.
inline constexpr uint64_t kCatalogBucketId = 0;

struct KeyHash {
  using is_avalanching = void;  // NOLINT(readability-identifier-naming): Boost then uses the hash as it is.
  size_t operator()(std::string_view key) const { return XXH3_64bits(key.data(), key.size()); }
};

inline std::string make_index_key(uint64_t bucket_id, std::string_view object_key) {
  std::string key(kBucketIdSize + object_key.size(), '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(key.data()), bucket_id);
  object_key.copy(key.data() + kBucketIdSize, object_key.size());
  return key;
}

inline uint64_t get_bucket_id(std::string_view index_key) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(index_key.data()));
}

inline std::string_view get_object_key(std::string_view index_key) { return index_key.substr(kBucketIdSize); }

// Returns the lowest key above every key that starts with `prefix`, or an empty string (unbounded) if none exists.
inline std::string get_prefix_end(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (!end.empty()) end.back() = static_cast<char>(end.back() + 1);
  return end;
}

// Returns the lowest key above `key`.
inline std::string get_key_successor(std::string_view key) { return std::string(key) + '\0'; }

inline pb::KeyInterval make_interval(std::string_view start, std::string_view end) {
  pb::KeyInterval interval;
  interval.set_start(std::string(start));
  interval.set_end(std::string(end));
  return interval;
}

inline bool is_before_end(std::string_view key, std::string_view end) { return end.empty() || key < end; }

inline bool contains_key(const pb::KeyInterval& interval, std::string_view key) {
  return key >= interval.start() && is_before_end(key, interval.end());
}

inline bool contains_interval(const pb::KeyInterval& outer, const pb::KeyInterval& inner) {
  return inner.start() >= outer.start() &&
         (outer.end().empty() || (!inner.end().empty() && inner.end() <= outer.end()));
}

inline bool has_overlap(const pb::KeyInterval& left, const pb::KeyInterval& right) {
  return is_before_end(left.start(), right.end()) && is_before_end(right.start(), left.end());
}

// Requires: has_overlap(left, right).
inline pb::KeyInterval intersect_intervals(const pb::KeyInterval& left, const pb::KeyInterval& right) {
  const bool left_ends_first = !left.end().empty() && is_before_end(left.end(), right.end());
  return make_interval(std::max(left.start(), right.start()), left_ends_first ? left.end() : right.end());
}

}  // namespace zonestore
