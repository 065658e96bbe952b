#include "range_builder.h"

#include <algorithm>

#include "bulk_load/range_writer.h"
#include "range/content_tag.h"

namespace zonestore::bench {
namespace {

constexpr size_t kMaxBatchBytes = size_t{1} << 20;
constexpr Duration kAppendTimeout = 30s;

class RangeBuilder {
 public:
  RangeBuilder(SegmentServices& services, const Dataset& dataset, const pb::Bucket& bucket, uint64_t range_index)
      : services_(services),
        dataset_(dataset),
        bucket_(bucket),
        first_vehicle_(dataset.get_first_vehicle(range_index)),
        vehicle_count_(dataset.get_first_vehicle(range_index + 1) - first_vehicle_),
        writer_(services, bucket, dataset.get_range_interval(range_index)) {}

  Task<Result<pb::RangeRoot>> build_root() {
    ZS_CO_TRY(co_await write_samples());
    const auto add_vehicle = [&](ObjectIndex& objects, uint64_t index) {
      add_small_objects(objects, first_vehicle_ + index);
      add_trip(objects, first_vehicle_ + index);
    };
    co_return co_await writer_.write_checkpoint(
        {.count = vehicle_count_,
         .entries_per_group = dataset_.chunks_per_trip + (2 * dataset_.get_objects_per_vehicle()),
         .get_prefix = [&](uint64_t index) { return Dataset::make_vehicle_prefix(first_vehicle_ + index); },
         .add_entries = add_vehicle},
        get_lsn(first_vehicle_, dataset_.chunks_per_trip + dataset_.get_objects_per_vehicle()));
  }

 private:
  struct Sample {
    std::string key;
    uint64_t version = 0;
    uint64_t lsn = 0;
    uint64_t chunk_index = 0;
  };

  // The vehicles write in turn: first the chunks of their trips, then their small objects. LSN 1 is the bucket's.
  uint64_t get_lsn(uint64_t vehicle, uint64_t round) const {
    return 2 + (round * vehicle_count_) + vehicle - first_vehicle_;
  }

  std::vector<Sample> list_samples() const {
    std::vector<Sample> samples;
    samples.reserve(dataset_.chunks_per_trip + (vehicle_count_ * dataset_.get_sample_count_per_vehicle()));
    for (uint64_t index = 0; index < dataset_.chunks_per_trip; ++index) {
      samples.push_back(
          {Dataset::make_trip_key(first_vehicle_), get_lsn(first_vehicle_, 0), get_lsn(first_vehicle_, index), index});
    }
    for (uint64_t vehicle = first_vehicle_; vehicle < first_vehicle_ + vehicle_count_; ++vehicle) {
      for (uint64_t index = 0; index < dataset_.get_objects_per_vehicle(); index += dataset_.sample_interval) {
        const uint64_t lsn = get_lsn(vehicle, dataset_.chunks_per_trip + index);
        samples.push_back({Dataset::make_object_key(vehicle, index), lsn, lsn, 0});
      }
    }
    return samples;
  }

  Task<Result<void>> write_samples() {
    const std::vector<Sample> samples = list_samples();
    const size_t segment_count = std::min(dataset_.segments_per_range, samples.size());
    for (size_t index = 0; index < segment_count; ++index) {
      const size_t first = index * samples.size() / segment_count;
      const size_t end = (index + 1) * samples.size() / segment_count;
      ZS_CO_TRY(co_await write_segment(std::span(samples).subspan(first, end - first)));
    }
    co_return {};
  }

  Task<Result<void>> write_segment(std::span<const Sample> samples) {
    ZS_CO_ASSIGN(AllocatedSegment allocated, co_await writer_.get_allocator().allocate_segment(pb::SEGMENT_KIND_LOG));
    pb::Segment& segment = allocated.segment;
    while (!samples.empty()) {
      AppendRecordsRequest request;
      BufferChain payload;
      for (; !samples.empty() && payload.size() < kMaxBatchBytes; samples = samples.subspan(1)) {
        payload.append(encode_sample(samples.front(), segment, request.records));
      }
      std::vector<Task<Result<WithPayload<SpaceResponse>>>> calls;
      for (const pb::Replica& replica : segment.replicas()) {
        request.replica = replica;
        calls.push_back(
            services_.targets.call_target(replica.target_id(), kAppendBulkRecords, request, kAppendTimeout, payload));
      }
      for (const auto& reply : co_await when_all(std::move(calls))) ZS_CO_TRY(reply);
    }
    writer_.get_allocator().seal_segment(segment);
    writer_.add_segment(segment);
    segment_ids_.push_back(segment.segment_id());
    co_return {};
  }

  // Makes `sample` the next record of `segment`, and returns its payload.
  BufferChain encode_sample(const Sample& sample, pb::Segment& segment, RecordList& records) {
    Payload payload = pool_.make_payload(dataset_.get_content(sample.key), sample.chunk_index);
    pb::LogRecord record;
    record.set_epoch(RangeWriter::kEpoch);
    record.set_key(make_index_key(bucket_.bucket_id(), sample.key));
    *record.mutable_chunk()->mutable_id() = make_stream_id(sample.version);
    record.mutable_chunk()->set_offset(sample.chunk_index * dataset_.chunk_bytes);
    const RecordFields fields{
        .lsn = sample.lsn,
        .content_tag = compute_content_tag(record.key(), sample.version, 0, record.chunk().offset()),
        .record_number = segment.record_limit(),
        .payload_length = static_cast<uint32_t>(payload.bytes.size()),
        .payload_crc32c = payload.crc32c};
    records.add_record(fields, record.SerializeAsString());
    sample_locations_[sample.lsn] = {segment.segment_id(), fields.record_number, fields.payload_length};
    segment.set_record_limit(fields.record_number + 1);
    return std::move(payload.bytes);
  }

  // Divides the rounds evenly among the segments. A chunk outside the sample gets a number above every stored record's.
  RecordLocation get_location(uint64_t vehicle, uint64_t round, bool is_sample) const {
    if (is_sample) return sample_locations_.at(get_lsn(vehicle, round));
    const uint64_t round_count = dataset_.chunks_per_trip + dataset_.get_objects_per_vehicle();
    const uint64_t rounds_per_segment = (round_count + segment_ids_.size() - 1) / segment_ids_.size();
    return {segment_ids_[round / rounds_per_segment],
            static_cast<uint32_t>(sample_locations_.size() + get_lsn(vehicle, round % rounds_per_segment)),
            static_cast<uint32_t>(dataset_.chunk_bytes)};
  }

  void add_trip(ObjectIndex& index, uint64_t vehicle) const {
    const std::string key = make_index_key(bucket_.bucket_id(), Dataset::make_trip_key(vehicle));
    pb::ObjectInfo trip;
    trip.set_version(get_lsn(vehicle, 0));
    trip.set_size(dataset_.chunks_per_trip * dataset_.chunk_bytes);
    trip.set_modified_ms(bucket_.created_ms());
    trip.set_is_appended(true);
    index.put_object(key, trip);
    for (uint64_t round = 0; round < dataset_.chunks_per_trip; ++round) {
      index.put_chunk(key, {.version = trip.version()}, round * dataset_.chunk_bytes,
                      get_location(vehicle, round, vehicle == first_vehicle_));
    }
  }

  // The MD5 and the CRC32 are hashes of the key: they take the space of real digests, but do not match the content.
  void add_small_objects(ObjectIndex& index, uint64_t vehicle) const {
    pb::ObjectInfo object;
    object.set_size(dataset_.chunk_bytes);
    object.mutable_checksum()->set_algorithm(pb::CHECKSUM_CRC32);
    for (uint64_t object_index = 0; object_index < dataset_.get_objects_per_vehicle(); ++object_index) {
      const std::string key = make_index_key(bucket_.bucket_id(), Dataset::make_object_key(vehicle, object_index));
      const uint64_t round = dataset_.chunks_per_trip + object_index;
      const auto digest = std::bit_cast<std::array<char, 16>>(XXH3_128bits(key.data(), key.size()));
      object.set_version(get_lsn(vehicle, round));
      object.set_modified_ms(bucket_.created_ms() - static_cast<int64_t>(object.version()));
      object.set_md5(digest.data(), digest.size());
      object.mutable_checksum()->set_value(digest.data(), sizeof(uint32_t));
      index.put_object(key, object);
      index.put_chunk(key, {.version = object.version()}, 0,
                      get_location(vehicle, round, object_index % dataset_.sample_interval == 0));
    }
  }

  SegmentServices& services_;
  const Dataset& dataset_;
  const pb::Bucket& bucket_;
  const uint64_t first_vehicle_;
  const uint64_t vehicle_count_;
  const ContentPool pool_{dataset_.chunk_bytes, dataset_.chunk_bytes};
  RangeWriter writer_;
  std::vector<SegmentId> segment_ids_;                   // Of the log segments.
  std::map<uint64_t, RecordLocation> sample_locations_;  // By LSN.
};

}  // namespace

BulkLoad make_bulk_load(const Dataset& dataset) {
  const auto build_range = [&dataset](SegmentServices& services, const pb::Bucket& bucket,
                                      uint64_t range_index) -> Task<Result<pb::RangeRoot>> {
    RangeBuilder builder(services, dataset, bucket, range_index);
    co_return co_await builder.build_root();
  };
  return {dataset.bucket, dataset.get_bucket_id(), dataset.range_count, build_range};
}

}  // namespace zonestore::bench
