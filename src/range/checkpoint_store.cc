#include "range/checkpoint_store.h"

#include "base/log.h"
#include "range/committed_state.h"
#include "segment/record_reader.h"

namespace zonestore {
namespace {

// The segments of one epoch are adjacent and share an interval, whose two keys would be most of a manifest.
void clear_repeated_intervals(pb::Manifest& manifest) {
  const pb::KeyInterval* previous = nullptr;
  for (pb::Segment& segment : *manifest.mutable_segments()) {
    const pb::KeyInterval* interval = segment.mutable_interval();
    if (previous != nullptr && previous->start() == interval->start() && previous->end() == interval->end()) {
      segment.clear_interval();
    } else {
      previous = interval;
    }
  }
}

void restore_repeated_intervals(pb::Manifest& manifest) {
  for (int index = 1; index < manifest.segments_size(); ++index) {
    if (!manifest.segments(index).has_interval())
      *manifest.mutable_segments(index)->mutable_interval() = manifest.segments(index - 1).interval();
  }
}

}  // namespace

CheckpointStore::CheckpointStore(SegmentServices& services, SegmentAllocator& allocator,
                                 std::function<CommittedState&()> get_state)
    : services_(services),
      allocator_(allocator),
      get_state_(std::move(get_state)),
      writer_(services, allocator, std::bind_front(&CheckpointStore::put_segment, this)),
      merge_writer_(services, allocator, std::bind_front(&CheckpointStore::put_segment, this)) {
  merge_writer_.set_zone_class(pb::ZONE_CLASS_LOG);
}

void CheckpointStore::put_segment(const pb::Segment& segment) { get_state_().get_segment_table().put_segment(segment); }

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
      ZS_CO_ASSIGN(const pb::Segment* segment, get_state_().find_segment(location.segment_id));
      batch.segments.push_back(*segment);
    }
    batch.records.push_back(
        {.segment_index = entry->second, .record_number = location.record_number, .length = location.length});
  }
  co_return co_await services_.reader.read_records(std::move(batch));
}

Task<Result<pb::ManifestReference>> CheckpointStore::write_manifest(pb::Manifest manifest, pb::ManifestPart part) {
  // The caller has just copied the segment table, which takes as long as encoding it.
  constexpr int kSegmentsPerStep = 1024;
  if (manifest.segments_size() > kSegmentsPerStep) co_await services_.runtime.wait_for_step();
  manifest.set_format_version(kManifestFormatVersion);
  clear_repeated_intervals(manifest);
  BufferChain bytes = Buffer::copy_from(manifest.SerializeAsString());
  part.set_manifest_id(services_.runtime.generate_random());
  part.set_part_count((bytes.size() + kMaxRecordPayloadSize - 1) / kMaxRecordPayloadSize);
  std::vector<RecordData> records;
  while (!bytes.empty()) {
    part.set_part_index(records.size());
    records.push_back({.metadata = part.SerializeAsString(),
                       .payload = bytes.take_prefix(std::min(bytes.size(), kMaxRecordPayloadSize))});
  }
  ZS_CO_ASSIGN(const std::vector<RecordLocation> locations, co_await writer_.write_records(std::move(records)));

  pb::ManifestReference reference;
  for (const RecordLocation& location : locations) {
    if (reference.segments().empty() || reference.segments().rbegin()->segment_id() != location.segment_id) {
      ZS_CO_ASSIGN(const pb::Segment* segment, get_state_().find_segment(location.segment_id));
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
  pb::Manifest manifest;
  if (!manifest.ParseFromString(bytes))
    co_return make_error(ErrorCode::kCorruption, "malformed manifest of size={}", bytes.size());
  if (manifest.format_version() != kManifestFormatVersion) {
    co_return make_error(ErrorCode::kNotImplemented,
                         "the manifest has format_version={}, but this gateway reads {}: upgrade it",
                         manifest.format_version(), kManifestFormatVersion);
  }
  restore_repeated_intervals(manifest);
  co_return manifest;
}

std::vector<std::pair<uint64_t, SegmentId>> CheckpointStore::list_closed_segments() const {
  std::vector<std::pair<uint64_t, SegmentId>> segments;
  for (const auto& [segment_id, segment] : get_state_().get_segments()) {
    if (segment.kind() != pb::SEGMENT_KIND_CHECKPOINT || allocator_.is_pinned(segment_id)) continue;
    const SegmentUsage usage = get_state_().get_index().get_segment_usage(segment_id);
    const uint64_t mean_bytes = usage.payload_bytes / std::max<uint64_t>(usage.record_count, 1);
    segments.emplace_back(usage.record_count * get_record_footprint(0, mean_bytes, segment.block_size()), segment_id);
  }
  std::ranges::sort(segments);
  return segments;
}

void CheckpointStore::discard_segment(SegmentId segment_id) {
  allocator_.discard_segment(get_state_().get_segments().at(segment_id));
  get_state_().get_segment_table().remove_segment(segment_id);
}

}  // namespace zonestore
