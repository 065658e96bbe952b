#pragma once

#include <string>
#include <vector>

#include "bench/content.h"
#include "drive/zoned_drive.h"
#include "format/record_limits.h"
#include "protocol/target.pb.h"

namespace zonestore::bench {

struct AgedDatasetOptions {
  uint32_t target_count = 3;  // A multiple of 3. Consecutive targets hold the same segments.
  uint32_t drive_count = 12;
  DriveGeometry geometry{.zone_count = 8000, .zone_capacity_bytes = uint64_t{1} << 30, .block_size = 4096};
  uint32_t aged_zone_count = 7800;  // Per drive.
  uint32_t active_zone_count = 0;   // The last aged zones of each drive, which are half written on average.
  uint64_t range_count = 8;
  uint64_t segments_per_range = 4360;
  uint64_t vehicles_per_range = 870;
  uint64_t chunks_per_trip = 23'000;
  uint32_t zone_format_version = 2;  // Version 1 has neither offset pages nor footer hints.
  bool has_zero_content = false;     // Only then can a synthetic drive compress parity.
};

struct AgedTrip {
  std::string key;
  Content content;
  uint64_t vehicle = 0;
  uint64_t first_round = 0;
  uint64_t chunk_count = 0;
  bool is_deleted = false;
};

// The contents of a cluster after days of the main job, as pure functions that define both the zones and the indexes.
//
// In each round, every vehicle of a range appends one chunk to that range's log. An eighth of the chunks belong to
// deleted trips, which are mostly old. Segments beyond those of the ranges are background: they belong to the ranges of
// production's other gateways, and lie above the cluster's key space.
class AgedDataset {
 public:
  static constexpr const char* kBucket = "production-rig";
  static constexpr uint64_t kBucketId = uint64_t{1} << 62;
  static constexpr uint32_t kChunkBytes = 65536;
  static constexpr uint64_t kBootId = 1;

  explicit AgedDataset(const AgedDatasetOptions& options);

  const AgedDatasetOptions& get_options() const { return options_; }
  uint32_t get_records_per_segment() const { return records_per_segment_; }
  uint32_t get_metadata_size() const { return metadata_size_; }
  uint64_t get_vehicle_count() const { return options_.range_count * options_.vehicles_per_range; }

  static std::string make_target_name(uint32_t target_index);
  static std::string make_vehicle_prefix(uint64_t vehicle);
  pb::KeyInterval get_range_interval(uint64_t range_index) const;

  // Segments are numbered through all ranges. `aged_index` counts the aged zones of a drive.
  uint64_t get_segment_index(uint32_t target_index, uint32_t drive_index, uint32_t aged_index) const;
  uint32_t get_first_target_index(uint64_t segment_index) const;
  uint32_t get_drive_index(uint64_t segment_index) const;
  pb::ReplicaHeader make_replica_header(uint64_t segment_index, uint32_t target_index) const;

  // The last trip is open.
  std::vector<AgedTrip> list_trips(uint64_t vehicle) const;
  // Returns the trip and the chunk index of a record.
  std::pair<AgedTrip, uint64_t> find_chunk(uint64_t segment_index, uint32_t record_number) const;
  // A trip's version is the LSN of its chunk 0.
  uint64_t get_lsn(const AgedTrip& trip, uint64_t chunk_index) const;
  // Above the LSN of each record of the segment.
  uint64_t get_lsn_limit(uint64_t segment_index) const;
  RecordLocation get_location(const AgedTrip& trip, uint64_t chunk_index) const;

 private:
  uint32_t get_triple_count() const { return options_.target_count / kReplicaCount; }
  SegmentId get_segment_id(uint64_t segment_index) const;
  uint64_t get_round_count(uint64_t vehicle) const;
  // Returns the trip to which the vehicle appends in `round`.
  AgedTrip make_trip(uint64_t vehicle, uint64_t round) const;

  AgedDatasetOptions options_;
  uint32_t records_per_segment_ = 0;
  uint32_t metadata_size_ = 0;
};

}  // namespace zonestore::bench
