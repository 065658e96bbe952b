#include "format/manifest_codec.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>

// Concatenated protobuf messages parse as one, so a manifest can be divided between any two fields.
namespace zonestore {
namespace {

constexpr int kEncodedSegmentsPerStep = 128;
constexpr int kDecodedBytesPerStep = 64 << 10;  // A failover waits for these steps.

// Returns the size of the first fields that total at least kDecodedBytesPerStep, or else that of `bytes`.
int measure_decoding_step(std::string_view bytes) {
  const auto size = static_cast<int>(bytes.size());
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()), size);
  while (input.CurrentPosition() < kDecodedBytesPerStep) {
    if (!google::protobuf::internal::WireFormatLite::SkipField(&input, input.ReadTag())) return size;
  }
  return input.CurrentPosition();
}

}  // namespace

Task<BufferChain> encode_manifest(Runtime& runtime, pb::Manifest manifest,
                                  const std::map<SegmentId, pb::Segment>& segments,
                                  std::vector<SegmentId> omitted_ids) {
  manifest.set_format_version(kManifestFormatVersion);
  BufferChain bytes;
  // The segments of one epoch are adjacent and share an interval, whose two keys would be most of a manifest.
  std::optional<pb::KeyInterval> previous;
  for (auto entry = segments.begin(); entry != segments.end();) {
    const SegmentId segment_id = entry->first;
    const pb::Segment& segment = (entry++)->second;
    if (std::ranges::count(omitted_ids, segment_id) > 0) continue;
    pb::Segment& copy = *manifest.add_segments() = segment;
    if (previous && previous->start() == segment.interval().start() && previous->end() == segment.interval().end()) {
      copy.clear_interval();
    } else {
      previous = *copy.mutable_interval();
    }
    if (manifest.segments_size() < kEncodedSegmentsPerStep) continue;
    bytes.append(Buffer::copy_from(manifest.SerializeAsString()));
    manifest.Clear();
    co_await runtime.wait_for_step();
    entry = segments.upper_bound(segment_id);
  }
  bytes.append(Buffer::copy_from(manifest.SerializeAsString()));
  co_return bytes;
}

Task<Result<pb::Manifest>> decode_manifest(Runtime& runtime, std::string bytes) {
  pb::Manifest manifest;
  int segment_index = 1;
  for (std::string_view remaining = bytes; !remaining.empty();) {
    const int size = measure_decoding_step(remaining);
    if (!manifest.MergeFromString(std::string(remaining.substr(0, size))))
      co_return make_error(ErrorCode::kCorruption, "malformed manifest of size={}", bytes.size());
    for (; segment_index < manifest.segments_size(); ++segment_index) {
      if (!manifest.segments(segment_index).has_interval())
        *manifest.mutable_segments(segment_index)->mutable_interval() = manifest.segments(segment_index - 1).interval();
    }
    remaining.remove_prefix(size);
    if (!remaining.empty()) co_await runtime.yield();
  }
  if (manifest.format_version() != kManifestFormatVersion) {
    co_return make_error(ErrorCode::kNotImplemented,
                         "the manifest has format_version={}, but this gateway reads {}: upgrade it",
                         manifest.format_version(), kManifestFormatVersion);
  }
  co_return manifest;
}

}  // namespace zonestore
