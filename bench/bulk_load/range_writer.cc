#include "bulk_load/range_writer.h"

#include <algorithm>

#include "base/log.h"
#include "index/encoding.h"
#include "index/index.pb.h"
#include "protocol/keys.h"

namespace zonestore::bench {
namespace {

constexpr uint64_t kSequence = uint64_t{1} << 32;
constexpr uint64_t kEntriesPerSlice = 400'000;

}  // namespace

void RangeWriter::add_segment(const pb::Segment& segment) { state_.get_segment_table().put_segment(segment); }

Task<Result<pb::RangeRoot>> RangeWriter::write_checkpoint(ObjectGroups groups, uint64_t checkpoint_lsn) {
  ZS_CO_ASSIGN(pb::Manifest manifest, co_await write_index(groups));
  pb::ManifestPart part;
  part.set_checkpoint_lsn(checkpoint_lsn);
  pb::RangeRoot root;
  ZS_CO_ASSIGN(*root.add_manifests(), co_await store_.write_manifest(std::move(manifest), part));
  for (const pb::Segment& segment : root.manifests(0).segments()) store_.retire_segment(segment.segment_id());
  *root.mutable_manifests(0)->mutable_interval() = *root.mutable_interval() = interval_;
  root.set_range_id(range_id_);
  root.set_epoch(kEpoch);
  root.set_recovered_epoch(kEpoch);
  root.set_sequence(kSequence);
  root.set_checkpoint_lsn(checkpoint_lsn);
  root.set_committed_lsn(checkpoint_lsn);
  co_return root;
}

Task<Result<IndexCheckpoint>> RangeWriter::write_slice(const ObjectGroups& groups, uint64_t first_index,
                                                       uint64_t end_index) {
  const auto get_key = [&](uint64_t index) { return make_index_key(bucket_.bucket_id(), groups.get_prefix(index)); };
  const pb::KeyInterval interval = make_interval(first_index == 0 ? interval_.start() : get_key(first_index),
                                                 end_index == groups.count ? interval_.end() : get_key(end_index));
  ObjectIndex index(services_.runtime, store_, interval);
  if (const std::string key = make_index_key(bucket_.bucket_id(), ""); contains_key(interval, key)) {
    pb::ObjectInfo definition;
    definition.set_version(1);
    definition.set_attributes(bucket_.SerializeAsString());
    index.put_object(key, definition);
  }
  for (uint64_t group_index = first_index; group_index < end_index; ++group_index) {
    groups.add_entries(index, group_index);
    co_await services_.runtime.yield();
  }
  index.freeze_mutations();
  co_return co_await index.write_checkpoint();
}

// The slices have disjoint intervals, so their tables form one run and nothing is merged.
Task<Result<pb::Manifest>> RangeWriter::write_index(const ObjectGroups& groups) {
  const uint64_t groups_per_slice = std::max<uint64_t>(kEntriesPerSlice / groups.entries_per_group, 1);
  pb::IndexState state;
  pb::IndexState::Run& run = *state.add_runs();
  std::set<SegmentId> segment_ids;
  for (uint64_t index = 0; index < groups.count; index += groups_per_slice) {
    ZS_CO_ASSIGN(const IndexCheckpoint slice,
                 co_await write_slice(groups, index, std::min(index + groups_per_slice, groups.count)));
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

}  // namespace zonestore::bench
