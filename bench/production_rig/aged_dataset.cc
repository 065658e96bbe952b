#include "production_rig/aged_dataset.h"

#include <xxhash.h>

#include "bulk_load/range_writer.h"
#include "format/zone_footer.h"
#include "protocol/keys.h"

namespace zonestore::bench {
namespace {

constexpr uint64_t kBackgroundRangeCount = 2300;
constexpr uint64_t kFirstLsn = 2;  // LSN 1 is the bucket's.
constexpr uint64_t kDeletedFirstTripPercent = 50;
constexpr uint64_t kDeletedLaterTripPercent = 7;

uint64_t hash_pair(uint64_t first, uint64_t second) { return XXH3_64bits_withSeed(&first, sizeof(first), second); }

}  // namespace

AgedDataset::AgedDataset(const AgedDatasetOptions& options) : options_(options) {
  // A restart reads the last footer part of every zone, so that part should be cheap to generate.
  uint64_t min_last_part_size = UINT64_MAX;
  for (uint32_t size = 112; size < 176; ++size) {
    const uint32_t count = get_replica_capacity(options.geometry.zone_capacity_bytes, options.geometry.block_size) /
                           get_record_footprint(size, kChunkBytes, options.geometry.block_size);
    const uint64_t last_part_size = ((count * (kStoredFooterEntrySize + size)) - 1) % kMaxRecordContentSize;
    if (last_part_size >= min_last_part_size) continue;
    min_last_part_size = last_part_size;
    records_per_segment_ = count;
    metadata_size_ = size;
  }
}

std::string AgedDataset::make_target_name(uint32_t target_index) { return fmt::format("target-{}", target_index); }

std::string AgedDataset::make_vehicle_prefix(uint64_t vehicle) { return fmt::format("vehicle-{:07}/", vehicle); }

pb::KeyInterval AgedDataset::get_range_interval(uint64_t range_index) const {
  const auto get_boundary = [&](uint64_t index) {
    return make_index_key(kBucketId, make_vehicle_prefix(index * options_.vehicles_per_range));
  };
  const bool has_background =
      get_segment_index(0, 0, options_.aged_zone_count) > options_.range_count * options_.segments_per_range;
  return make_interval(range_index == 0 ? "" : get_boundary(range_index),
                       range_index + 1 == options_.range_count && !has_background ? "" : get_boundary(range_index + 1));
}

uint64_t AgedDataset::get_segment_index(uint32_t target_index, uint32_t drive_index, uint32_t aged_index) const {
  return (((uint64_t{aged_index} * options_.drive_count) + drive_index) * get_triple_count()) +
         (target_index / kReplicaCount);
}

uint32_t AgedDataset::get_first_target_index(uint64_t segment_index) const {
  return segment_index % get_triple_count() * kReplicaCount;
}

uint32_t AgedDataset::get_drive_index(uint64_t segment_index) const {
  return segment_index / get_triple_count() % options_.drive_count;
}

SegmentId AgedDataset::get_segment_id(uint64_t segment_index) const {
  return (((segment_index / options_.segments_per_range) + 1) << 32) + (segment_index % options_.segments_per_range);
}

pb::ReplicaHeader AgedDataset::make_replica_header(uint64_t segment_index, uint32_t target_index) const {
  uint64_t range_index = segment_index / options_.segments_per_range;
  if (range_index >= options_.range_count) range_index = options_.range_count + (segment_index % kBackgroundRangeCount);
  pb::ReplicaHeader header;
  header.set_segment_id(get_segment_id(segment_index));
  header.set_replica_id(hash_pair(segment_index, target_index));
  header.set_kind(pb::SEGMENT_KIND_LOG);
  *header.mutable_interval() = get_range_interval(range_index);
  header.set_segment_epoch(RangeWriter::kEpoch);
  header.set_creator_epoch(RangeWriter::kEpoch);
  return header;
}

uint64_t AgedDataset::get_round_count(uint64_t vehicle) const {
  const uint64_t last_position = (options_.segments_per_range * records_per_segment_) - 1;
  return ((last_position - (vehicle % options_.vehicles_per_range)) / options_.vehicles_per_range) + 1;
}

AgedTrip AgedDataset::make_trip(uint64_t vehicle, uint64_t round) const {
  const uint64_t phase = hash_pair(vehicle, 0) % options_.chunks_per_trip;
  const uint64_t number = (round + phase) / options_.chunks_per_trip;
  const uint64_t end_round = std::min(((number + 1) * options_.chunks_per_trip) - phase, get_round_count(vehicle));
  AgedTrip trip{.key = fmt::format("{}trips/{:04}/video.bin", make_vehicle_prefix(vehicle), number),
                .content = {hash_pair(vehicle, number + 1) | 1, kChunkBytes},
                .vehicle = vehicle,
                .first_round = std::max(number * options_.chunks_per_trip, phase) - phase};
  trip.chunk_count = end_round - trip.first_round;
  trip.is_deleted = end_round < get_round_count(vehicle) &&
                    trip.content.id / 2 % 100 < (number == 0 ? kDeletedFirstTripPercent : kDeletedLaterTripPercent);
  return trip;
}

std::vector<AgedTrip> AgedDataset::list_trips(uint64_t vehicle) const {
  std::vector<AgedTrip> trips;
  for (uint64_t round = 0; round < get_round_count(vehicle); round += trips.back().chunk_count)
    trips.push_back(make_trip(vehicle, round));
  return trips;
}

std::pair<AgedTrip, uint64_t> AgedDataset::find_chunk(uint64_t segment_index, uint32_t record_number) const {
  const uint64_t position = (segment_index % options_.segments_per_range * records_per_segment_) + record_number;
  const uint64_t first_vehicle = segment_index / options_.segments_per_range * options_.vehicles_per_range;
  const uint64_t round = position / options_.vehicles_per_range;
  AgedTrip trip = make_trip(first_vehicle + (position % options_.vehicles_per_range), round);
  const uint64_t chunk_index = round - trip.first_round;
  return {std::move(trip), chunk_index};
}

uint64_t AgedDataset::get_lsn(const AgedTrip& trip, uint64_t chunk_index) const {
  return kFirstLsn + ((trip.first_round + chunk_index) * options_.vehicles_per_range) +
         (trip.vehicle % options_.vehicles_per_range);
}

uint64_t AgedDataset::get_lsn_limit(uint64_t segment_index) const {
  return kFirstLsn + (((segment_index % options_.segments_per_range) + 1) * records_per_segment_);
}

RecordLocation AgedDataset::get_location(const AgedTrip& trip, uint64_t chunk_index) const {
  const uint64_t position = get_lsn(trip, chunk_index) - kFirstLsn;
  const uint64_t first_segment_index = trip.vehicle / options_.vehicles_per_range * options_.segments_per_range;
  return {get_segment_id(first_segment_index + (position / records_per_segment_)),
          static_cast<uint32_t>(position % records_per_segment_), kChunkBytes};
}

}  // namespace zonestore::bench
