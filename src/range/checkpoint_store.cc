#include "range/checkpoint_store.h"

#include "base/log.h"
#include "format/manifest_codec.h"
#include "range/committed_state.h"
#include "segment/record_reader.h"

namespace zonestore {

CheckpointStore::CheckpointStore(SegmentServices& services, SegmentAllocator& allocator, CommittedState& state)
    : services_(services),
      allocator_(allocator),
      state_(state),
      writer_(services, allocator, std::bind_front(&CheckpointStore::put_segment, this)),
      merge_writer_(services, allocator, std::bind_front(&CheckpointStore::put_segment, this)) {
  merge_writer_.set_zone_class(pb::ZONE_CLASS_LOG);
}

void CheckpointStore::put_segment(const pb::Segment& segment) { state_.get_segment_table().put_segment(segment); }

Task<Result<std::vector<RecordLocation>>> CheckpointStore::write_blocks(std::vector<Buffer> blocks) {
  std::vector<RecordData> records;
  records.reserve(blocks.size());
  for (Buffer& block : blocks) records.push_back({.payload = std::move(block)});
  return (is_merging_ ? merge_writer_ : writer_).write_records(std::move(records));
}

Task<Result<std::vector<BufferChain>>> CheckpointStore::read_blocks(std::vector<RecordLocation> locations,
                                                                    bool is_background) {
  RecordBatch batch{.is_background = is_background, .search_all_targets = true};
  std::map<SegmentId, uint32_t> segment_indexes;
  for (const RecordLocation& location : locations) {
    const auto [entry, is_new] = segment_indexes.try_emplace(location.segment_id, batch.segments.size());
    if (is_new) {
      ZS_CO_ASSIGN(const pb::Segment* segment, state_.find_segment(location.segment_id));
      batch.segments.push_back(*segment);
    }
    batch.records.push_back(
        {.segment_index = entry->second, .record_number = location.record_number, .length = location.length});
  }
  co_return co_await services_.reader.read_records(std::move(batch));
}

Task<Result<pb::ManifestReference>> CheckpointStore::write_manifest(pb::Manifest manifest, pb::ManifestPart part,
                                                                    std::vector<SegmentId> omitted_ids) {
  // The table changes while it is encoded, so the bound must be computed first.
  pb::ManifestReference reference;
  reference.set_first_pending_segment_id(allocator_.find_first_pending_id(state_.get_segments()));
  state_.save_buckets(manifest);
  BufferChain bytes =
      co_await encode_manifest(services_.runtime, std::move(manifest), state_.get_segments(), std::move(omitted_ids));
  part.set_manifest_id(services_.runtime.generate_random());
  part.set_part_count((bytes.size() + kMaxRecordPayloadSize - 1) / kMaxRecordPayloadSize);
  std::vector<RecordData> records;
  while (!bytes.empty()) {
    part.set_part_index(records.size());
    records.push_back({.metadata = part.SerializeAsString(),
                       .payload = bytes.take_prefix(std::min(bytes.size(), kMaxRecordPayloadSize))});
  }
  ZS_CO_ASSIGN(const std::vector<RecordLocation> locations, co_await writer_.write_records(std::move(records)));

  for (const RecordLocation& location : locations) {
    if (reference.segments().empty() || reference.segments().rbegin()->segment_id() != location.segment_id) {
      ZS_CO_ASSIGN(const pb::Segment* segment, state_.find_segment(location.segment_id));
      *reference.add_segments() = *segment;
    }
    pb::RecordAddress& address = *reference.add_records();
    address.set_segment_id(location.segment_id);
    address.set_record_number(location.record_number);
    address.set_length(location.length);
  }
  co_return reference;
}

Task<Result<pb::Manifest>> CheckpointStore::read_manifest(pb::ManifestReference reference) {
  for (const pb::Segment& segment : reference.segments()) put_segment(segment);
  std::vector<RecordLocation> locations;
  for (const pb::RecordAddress& address : reference.records()) {
    locations.push_back({address.segment_id(), address.record_number(), address.length()});
  }
  ZS_CO_ASSIGN(const std::vector<BufferChain> parts,
               co_await read_blocks(std::move(locations), /*is_background=*/false));
  std::string bytes;
  for (const BufferChain& part : parts) bytes += part.to_string();
  ZS_CO_ASSIGN(pb::Manifest manifest, co_await decode_manifest(services_.runtime, std::move(bytes)));
  record_coding_policy(manifest.coding_policy());
  co_return manifest;
}

Task<Result<void>> CheckpointStore::load_checkpoint(pb::RangeRoot root) {
  SegmentTable& table = state_.get_segment_table();
  std::vector<IndexSource> sources;
  for (const pb::ManifestReference& reference : root.manifests()) {
    ZS_CO_ASSIGN(pb::Manifest manifest, co_await read_manifest(reference));
    state_.load_tables(manifest, reference.interval());
    for (const SegmentId segment_id : manifest.index_segment_ids())
      table.set_state(segment_id, std::max(table.get_state(segment_id), SegmentState::kIndex));
    for (const pb::Segment& segment : reference.segments())
      table.set_state(segment.segment_id(), SegmentState::kManifest);
    sources.push_back({.state = manifest.index_state(), .interval = reference.interval()});
  }
  co_return co_await state_.get_index().open_runs(std::move(sources));
}

std::vector<std::pair<uint64_t, SegmentId>> CheckpointStore::list_closed_segments() const {
  std::vector<std::pair<uint64_t, SegmentId>> segments;
  for (const auto& [segment_id, segment] : state_.get_segments()) {
    if (segment.kind() != pb::SEGMENT_KIND_CHECKPOINT || allocator_.is_pinned(segment_id)) continue;
    const SegmentUsage usage = state_.get_index().get_segment_usage(segment_id);
    const uint64_t mean_bytes = usage.payload_bytes / std::max<uint64_t>(usage.record_count, 1);
    segments.emplace_back(usage.record_count * get_record_footprint(0, mean_bytes, segment.block_size()), segment_id);
  }
  std::ranges::sort(segments);
  return segments;
}

void CheckpointStore::discard_segment(SegmentId segment_id) {
  allocator_.discard_segment(state_.get_segments().at(segment_id));
  state_.get_segment_table().remove_segment(segment_id);
}

}  // namespace zonestore
