#include "production_rig/aged_range.h"

#include "bulk_load/bulk_loader.h"
#include "bulk_load/range_writer.h"
#include "cluster/admin_client.h"
#include "format/zone_footer.h"
#include "protocol/keys.h"

namespace zonestore::bench {
namespace {

constexpr int64_t kAppendIntervalMs = 5000;

struct AgedRangeBuilder {
  Task<Result<pb::RangeRoot>> build_root(SegmentServices& services) {
    const AgedDatasetOptions& options = dataset.get_options();
    RangeWriter writer(services, bucket, dataset.get_range_interval(range_index));
    for (uint64_t index = 0; index < options.segments_per_range; ++index) {
      ZS_CO_ASSIGN(const pb::Segment segment, make_segment((range_index * options.segments_per_range) + index));
      writer.add_segment(segment);
    }
    const uint64_t first_vehicle = range_index * options.vehicles_per_range;
    co_return co_await writer.write_checkpoint(
        {.count = options.vehicles_per_range,
         .entries_per_group = get_lsn_limit() / options.vehicles_per_range,
         .get_prefix = [&](uint64_t index) { return AgedDataset::make_vehicle_prefix(first_vehicle + index); },
         .add_entries = [&](ObjectIndex& objects, uint64_t index) { add_trips(objects, first_vehicle + index); }},
        get_lsn_limit() - 1);
  }

  uint64_t get_lsn_limit() const { return dataset.get_lsn_limit(dataset.get_options().segments_per_range - 1); }

  int64_t get_time_ms(uint64_t lsn) const {
    return bucket.created_ms() -
           (static_cast<int64_t>((get_lsn_limit() - lsn) / dataset.get_options().vehicles_per_range) *
            kAppendIntervalMs);
  }

  Result<pb::Segment> make_segment(uint64_t segment_index) const {
    const DriveGeometry& geometry = dataset.get_options().geometry;
    pb::Segment segment;
    for (uint32_t index = dataset.get_first_target_index(segment_index); segment.replicas_size() < kReplicaCount;
         ++index) {
      const auto target =
          std::ranges::find(status.nodes(), AgedDataset::make_target_name(index), &pb::ClusterStatus::Node::name);
      if (target == status.nodes().end() || std::cmp_less(target->drives_size(), dataset.get_options().drive_count))
        return make_error(ErrorCode::kUnavailable, "target_index={} has not reported its drives", index);
      const pb::ReplicaHeader header = dataset.make_replica_header(segment_index, index);
      segment.set_segment_id(header.segment_id());
      segment.set_epoch(header.segment_epoch());
      *segment.mutable_interval() = header.interval();
      pb::Replica& replica = *segment.add_replicas();
      replica.set_replica_id(header.replica_id());
      replica.set_target_id(target->node_id());
      replica.set_drive_id(target->drives(static_cast<int>(dataset.get_drive_index(segment_index))).drive_id());
      replica.set_boot_id(AgedDataset::kBootId);
    }
    segment.set_capacity_bytes(get_replica_capacity(geometry.zone_capacity_bytes, geometry.block_size));
    segment.set_block_size(geometry.block_size);
    segment.set_data_time_ms(get_time_ms(dataset.get_lsn_limit(segment_index)));
    segment.set_record_limit(dataset.get_records_per_segment());
    return segment;
  }

  void add_trips(ObjectIndex& index, uint64_t vehicle) const {
    for (const AgedTrip& trip : dataset.list_trips(vehicle)) {
      if (trip.is_deleted) continue;
      const std::string key = make_index_key(AgedDataset::kBucketId, trip.key);
      pb::ObjectInfo object;
      object.set_version(dataset.get_lsn(trip, 0));
      object.set_size(trip.chunk_count * AgedDataset::kChunkBytes);
      object.set_modified_ms(get_time_ms(dataset.get_lsn(trip, trip.chunk_count - 1)));
      object.set_is_appended(true);
      index.put_object(key, object);
      for (uint64_t chunk_index = 0; chunk_index < trip.chunk_count; ++chunk_index)
        index.put_chunk(key, {.version = object.version()}, chunk_index * AgedDataset::kChunkBytes,
                        dataset.get_location(trip, chunk_index));
    }
  }

  const AgedDataset& dataset;
  const pb::ClusterStatus& status;
  const pb::Bucket& bucket;
  uint64_t range_index;
};

}  // namespace

Task<Result<void>> load_aged_ranges(NodeEnvironment environment, AgedDataset dataset, uint64_t part_index,
                                    uint64_t part_count) {
  ZS_CO_ASSIGN(const pb::ClusterStatus status, co_await AdminClient(environment).get_status());
  const auto build_range = [&](SegmentServices& services, const pb::Bucket& bucket,
                               uint64_t range_index) -> Task<Result<pb::RangeRoot>> {
    co_return co_await AgedRangeBuilder{dataset, status, bucket, range_index}.build_root(services);
  };
  co_return co_await load_ranges(
      environment, {AgedDataset::kBucket, AgedDataset::kBucketId, dataset.get_options().range_count, build_range},
      part_index, part_count);
}

}  // namespace zonestore::bench
