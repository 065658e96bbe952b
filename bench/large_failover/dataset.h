#pragma once

#include <fmt/core.h>
#include <xxhash.h>

#include <string>

#include "bench/content.h"
#include "protocol/keys.h"

namespace zonestore::bench {

// The contents of a bulk-loaded bucket. Each vehicle has one open trip and an equal share of the one-chunk objects.
//
// Every object and chunk is in the index. Only a sample has payload records on the targets: the first trip of each
// range, and every `sample_interval`-th small object of each vehicle. The other chunks name records that do not exist.
struct Dataset {
  uint64_t get_bucket_id() const { return XXH3_64bits(bucket.data(), bucket.size()); }
  uint64_t get_first_vehicle(uint64_t range_index) const { return range_index * trip_count / range_count; }
  // Rounded up, so that the bucket has at least `object_count` objects.
  uint64_t get_objects_per_vehicle() const { return (object_count + trip_count - 1) / trip_count; }
  uint64_t get_sample_count_per_vehicle() const {
    return (get_objects_per_vehicle() + sample_interval - 1) / sample_interval;
  }

  static std::string make_vehicle_prefix(uint64_t vehicle) { return fmt::format("vehicle-{:07}/", vehicle); }
  static std::string make_trip_key(uint64_t vehicle) {
    return make_vehicle_prefix(vehicle) + "trips/2027-01-08T06-00-00/video.bin";
  }
  // 50 bytes, of which 16 are random hexadecimal digits.
  static std::string make_object_key(uint64_t vehicle, uint64_t object_index) {
    return fmt::format("{}events/{:07}-{:016x}.pb", make_vehicle_prefix(vehicle), object_index,
                       XXH3_64bits_withSeed(&object_index, sizeof(object_index), vehicle));
  }

  Content get_content(std::string_view key) const { return {XXH3_64bits(key.data(), key.size()) | 1, chunk_bytes}; }

  pb::KeyInterval get_range_interval(uint64_t range_index) const {
    const auto get_boundary = [&](uint64_t index) {
      return index % range_count == 0 ? ""
                                      : make_index_key(get_bucket_id(), make_vehicle_prefix(get_first_vehicle(index)));
    };
    return make_interval(get_boundary(range_index), get_boundary(range_index + 1));
  }

  std::string bucket = "large-failover";
  uint64_t object_count = 3'000'000;
  uint64_t trip_count = 42'000;
  uint64_t chunks_per_trip = 120;
  uint64_t chunk_bytes = 64;
  uint64_t sample_interval = 1000;
  uint64_t range_count = 32;
  uint64_t segments_per_range = 16;  // Log segments, over which the chunks are spread.
};

}  // namespace zonestore::bench
