#include "range_builder.h"

#include <algorithm>

#include "base/log.h"
#include "index/encoding.h"
#include "index/index.pb.h"
#include "range/checkpoint_store.h"
#include "range/content_tag.h"
#include "range/range_state.h"

namespace zonestore::bench {
namespace {

constexpr uint64_t kEpoch = uint64_t{1} << 20;
constexpr uint64_t kSequence = uint64_t{1} << 32;
constexpr uint64_t kEntriesPerSlice = 400'000;
constexpr size_t kMaxBatchBytes = size_t{1} << 20;
constexpr Duration kAppendTimeout = 30s;

class RangeBuilder {
 public:
  RangeBuilder(SegmentServices& services, const Dataset& dataset, const pb::Bucket& bucket, uint64_t range_index)
      : services_(services),
        dataset_(dataset),
        bucket_(bucket),
        interval_(dataset.get_range_interval(range_index)),
        first_vehicle_(dataset.get_first_vehicle(range_index)),
        vehicle_count_(dataset.get_first_vehicle(range_index + 1) - first_vehicle_) {}

  Task<Result<pb::RangeRoot>> build_root() {
    ZS_CO_TRY(co_await write_samples());
    ZS_CO_ASSIGN(pb::Manifest manifest, co_await write_index());
    state_.save_tables(manifest);
    pb::ManifestPart part;
    part.set_checkpoint_lsn(get_lsn(first_vehicle_, dataset_.chunks_per_trip + dataset_.get_objects_per_vehicle()));
    pb::RangeRoot root;
    ZS_CO_ASSIGN(*root.add_manifests(), co_await store_.write_manifest(std::move(manifest), part));
    for (const pb::Segment& segment : root.manifests(0).segments()) store_.retire_segment(segment.segment_id());
    *root.mutable_manifests(0)->mutable_interval() = *root.mutable_interval() = interval_;
    root.set_range_id(range_id_);
    root.set_epoch(kEpoch);
    root.set_recovered_epoch(kEpoch);
    root.set_sequence(kSequence);
    root.set_checkpoint_lsn(part.checkpoint_lsn());
    root.set_committed_lsn(part.checkpoint_lsn());
    co_return root;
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
    ZS_CO_ASSIGN(AllocatedSegment allocated, co_await allocator_.allocate_segment(pb::SEGMENT_KIND_LOG));
    pb::Segment& segment = allocated.segment;
    while (!samples.empty()) {
      pb::AppendRecordsRequest request;
      BufferChain payload;
      for (; !samples.empty() && payload.size() < kMaxBatchBytes; samples = samples.subspan(1)) {
        payload.append(encode_sample(samples.front(), segment, *request.add_records()));
      }
      std::vector<Task<Result<WithPayload<pb::AppendRecordsResponse>>>> calls;
      for (const pb::Replica& replica : segment.replicas()) {
        *request.mutable_replica() = replica;
        calls.push_back(
            services_.targets.call_target(replica.target_id(), kAppendBulkRecords, request, kAppendTimeout, payload));
      }
      for (const auto& reply : co_await when_all(std::move(calls))) ZS_CO_TRY(reply);
    }
    allocator_.seal_segment(segment);
    state_.get_segment_table().put_segment(segment);
    segment_ids_.push_back(segment.segment_id());
    co_return {};
  }

  // Makes `sample` the next record of `segment`, and returns its payload.
  BufferChain encode_sample(const Sample& sample, pb::Segment& segment, pb::RecordHeader& header) {
    Payload payload = pool_.make_payload(dataset_.get_content(sample.key), sample.chunk_index);
    pb::LogRecord record;
    record.set_epoch(kEpoch);
    record.set_key(make_index_key(bucket_.bucket_id(), sample.key));
    *record.mutable_chunk()->mutable_id() = make_stream_id(sample.version);
    record.mutable_chunk()->set_offset(sample.chunk_index * dataset_.chunk_bytes);
    header.set_record_number(segment.record_limit());
    header.set_lsn(sample.lsn);
    header.set_content_tag(compute_content_tag(record.key(), sample.version, 0, record.chunk().offset()));
    header.set_payload_length(payload.bytes.size());
    header.set_payload_crc32c(payload.crc32c);
    header.set_metadata(record.SerializeAsString());
    sample_locations_[sample.lsn] = {segment.segment_id(), header.record_number(), header.payload_length()};
    segment.set_record_limit(header.record_number() + 1);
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

  Task<Result<IndexCheckpoint>> write_slice(uint64_t first_vehicle, uint64_t end_vehicle) {
    const auto get_key = [&](uint64_t vehicle) {
      return make_index_key(bucket_.bucket_id(), Dataset::make_vehicle_prefix(vehicle));
    };
    const pb::KeyInterval interval =
        make_interval(first_vehicle == first_vehicle_ ? interval_.start() : get_key(first_vehicle),
                      end_vehicle == first_vehicle_ + vehicle_count_ ? interval_.end() : get_key(end_vehicle));
    ObjectIndex index(services_.runtime, store_, interval);
    if (first_vehicle == 0) {
      pb::ObjectInfo definition;
      definition.set_version(1);
      definition.set_attributes(bucket_.SerializeAsString());
      index.put_object(make_index_key(bucket_.bucket_id(), ""), definition);
    }
    for (uint64_t vehicle = first_vehicle; vehicle < end_vehicle; ++vehicle) {
      add_small_objects(index, vehicle);
      add_trip(index, vehicle);
      co_await services_.runtime.yield();
    }
    index.freeze_mutations();
    co_return co_await index.write_checkpoint();
  }

  // The slices have disjoint intervals, so their tables form one run and nothing is merged.
  Task<Result<pb::Manifest>> write_index() {
    const uint64_t entries_per_vehicle = dataset_.chunks_per_trip + (2 * dataset_.get_objects_per_vehicle());
    const uint64_t vehicles_per_slice = std::max<uint64_t>(kEntriesPerSlice / entries_per_vehicle, 1);
    const uint64_t end_vehicle = first_vehicle_ + vehicle_count_;
    pb::IndexState state;
    pb::IndexState::Run& run = *state.add_runs();
    std::set<SegmentId> segment_ids;
    for (uint64_t vehicle = first_vehicle_; vehicle < end_vehicle; vehicle += vehicles_per_slice) {
      ZS_CO_ASSIGN(const IndexCheckpoint slice,
                   co_await write_slice(vehicle, std::min(vehicle + vehicles_per_slice, end_vehicle)));
      pb::IndexState slice_state;
      ZS_CO_ASSIGN(const std::string_view message, lsm::verify_trailer(slice.state));
      ZS_CHECK(slice_state.ParseFromString(std::string(message)) && slice_state.runs_size() == 1);
      run.MergeFrom(slice_state.runs(0));
      segment_ids.insert(slice.segment_ids.begin(), slice.segment_ids.end());
    }
    pb::Manifest manifest;
    manifest.set_index_state(state.SerializeAsString());
    lsm::append_trailer(*manifest.mutable_index_state());
    manifest.mutable_index_segment_ids()->Add(segment_ids.begin(), segment_ids.end());
    co_return manifest;
  }

  SegmentServices& services_;
  const Dataset& dataset_;
  const pb::Bucket& bucket_;
  const pb::KeyInterval interval_;
  const uint64_t first_vehicle_;
  const uint64_t vehicle_count_;
  const uint64_t range_id_ = services_.runtime.generate_random();
  const ContentPool pool_{dataset_.chunk_bytes, dataset_.chunk_bytes};
  SegmentAllocator allocator_{services_, range_id_, kEpoch, interval_};
  CheckpointStore store_{services_, allocator_, [this]() -> RangeState& { return state_; }};
  RangeState state_{services_.runtime, store_, interval_, {}};  // For its segment table.
  std::vector<SegmentId> segment_ids_;                          // Of the log segments.
  std::map<uint64_t, RecordLocation> sample_locations_;         // By LSN.
};

}  // namespace

Task<Result<pb::RangeRoot>> build_range(SegmentServices& services, const Dataset& dataset, const pb::Bucket& bucket,
                                        uint64_t range_index) {
  RangeBuilder builder(services, dataset, bucket, range_index);
  co_return co_await builder.build_root();
}

}  // namespace zonestore::bench
