#pragma once

#include "index/object_index.h"
#include "protocol/log.pb.h"
#include "segment/segment_services.h"
#include "segment/segment_writer.h"

namespace zonestore {

class CommittedState;

// Stores a range's index blocks and manifests in checkpoint segments, which it adds to the segment table.
class CheckpointStore : public BlockStore {
 public:
  // `state` is first used after construction, because its index is built on this store.
  CheckpointStore(SegmentServices& services, SegmentAllocator& allocator, CommittedState& state);

  Task<Result<std::vector<RecordLocation>>> write_blocks(std::vector<Buffer> blocks) override;
  Task<Result<std::vector<BufferChain>>> read_blocks(std::vector<RecordLocation> locations,
                                                     bool is_background) override;

  // Adds the closed buckets and the segment table, without `omitted_ids`, to `manifest`.
  // The caller sets the `checkpoint_lsn` and `root_sequence` of `part`, and the interval of the result.
  Task<Result<pb::ManifestReference>> write_manifest(pb::Manifest manifest, pb::ManifestPart part,
                                                     std::vector<SegmentId> omitted_ids = {});
  Task<Result<pb::Manifest>> read_manifest(pb::ManifestReference reference);
  // Loads the root's manifests and the block directories of their runs into the state. After an error, call it again.
  Task<Result<void>> load_checkpoint(pb::RangeRoot root);

  // The newest one in the manifests that were read or installed.
  const pb::CodingPolicy& get_coding_policy() const { return coding_policy_; }
  void record_coding_policy(const pb::CodingPolicy& policy) { keep_newer_policy(coding_policy_, policy); }

  void retire_segment(SegmentId segment_id) {
    writer_.retire_segment(segment_id);
    merge_writer_.retire_segment(segment_id);
  }
  void retire_open_segment() { writer_.retire_open_segment(); }
  // Returns the checkpoint segments to which nothing is being written, with the bytes that their current index blocks
  // occupy, fewest first.
  std::vector<std::pair<uint64_t, SegmentId>> list_closed_segments() const;
  // Resets the segment and removes it from the table. See SegmentAllocator::discard_segment().
  void discard_segment(SegmentId segment_id);
  uint64_t get_free_bytes() const { return writer_.get_free_bytes(); }
  void set_zone_class(pb::ZoneClass zone_class) { writer_.set_zone_class(zone_class); }
  // While it is set, blocks go to separate segments of ZONE_CLASS_LOG. Each step of a merge that borrows is followed by
  // a manifest, and among those its output could need more zones than its input.
  void set_merging(bool is_merging) { is_merging_ = is_merging; }
  uint64_t get_free_merge_bytes() const { return merge_writer_.get_free_bytes(); }
  void retire_merge_segment() { merge_writer_.retire_open_segment(); }
  void set_urgent(bool is_urgent) { writer_.set_urgent(is_urgent); }

 private:
  void put_segment(const pb::Segment& segment);

  SegmentServices& services_;
  SegmentAllocator& allocator_;
  CommittedState& state_;
  SegmentWriter writer_;
  SegmentWriter merge_writer_;
  bool is_merging_ = false;
  pb::CodingPolicy coding_policy_;
};

}  // namespace zonestore
