#include "range/segment_table.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "protocol/committed_records.h"

namespace zonestore {

bool is_valid_transition(SegmentState from, SegmentState to) {
  using enum SegmentState;
  switch (from) {
    case kClosed:  // Recovery inherits retired segments.
      return to == kStandby || to == kSpare || to == kRetired || to >= kUninstalled;
    case kStandby:
    case kSpare:
      return to == kReserving || to == kRetired;
    case kReserving:
      return to == kOpen || to == kRetired;
    case kOpen:
      return to == kFull || to == kRetired;
    case kFull:
      return to == kRetired;
    case kRetired:
      return to == kDisposable || to == kClosed;
    case kDisposable:
      return to == kClosed;
    case kUninstalled:
    case kIndex:
    case kManifest:
      return to == kClosed || to >= kIndex;
  }
  return false;
}

Result<const pb::Segment*> SegmentTable::find_segment(SegmentId segment_id) const {
  const auto entry = segments_.find(segment_id);
  if (entry == segments_.end())
    return make_error(ErrorCode::kInternal, "segment={:016x} is not in the segment table", segment_id);
  return &entry->second;
}

void SegmentTable::put_segment(const pb::Segment& segment) {
  pb::Segment& entry = segments_.try_emplace(segment.segment_id(), segment).first->second;
  if (segment.replica_version() > entry.replica_version()) {
    *entry.mutable_replicas() = segment.replicas();
    *entry.mutable_backing_extents() = segment.backing_extents();
    entry.set_replica_version(segment.replica_version());
  }
  if (segment.chunk_count() > entry.chunk_count()) {
    entry.set_chunk_count(segment.chunk_count());
    entry.set_chunk_metadata_bytes(segment.chunk_metadata_bytes());
  }
  if (std::pair(segment.record_limit(), count_committed_records(segment)) >
      std::pair(entry.record_limit(), count_committed_records(entry))) {
    *entry.mutable_skipped_bounds() = segment.skipped_bounds();
  }
  if (segment.record_limit() > entry.record_limit()) {
    entry.set_record_limit(segment.record_limit());
    entry.set_data_time_ms(segment.data_time_ms());
    if (segment.replica_version() == entry.replica_version())
      *entry.mutable_backing_extents() = segment.backing_extents();
  }
}

void SegmentTable::put_segment(pb::Segment&& segment) {
  if (const auto [entry, is_new] = segments_.try_emplace(segment.segment_id()); is_new) {
    entry->second = std::move(segment);
  } else {
    put_segment(std::as_const(segment));
  }
}

void SegmentTable::add_record(RecordLocation location, size_t metadata_size) {
  const auto entry = segments_.find(location.segment_id);
  if (entry == segments_.end()) return;
  pb::Segment& segment = entry->second;
  add_committed_records(segment, location.record_number, location.record_number + 1);
  if (location.length == 0) return;
  segment.set_chunk_count(segment.chunk_count() + 1);
  segment.set_chunk_metadata_bytes(segment.chunk_metadata_bytes() + metadata_size);
}

void SegmentTable::set_state(SegmentId segment_id, SegmentState state) {
  ZS_CHECK(is_valid_transition(get_state(segment_id), state), "segment={:016x} cannot go from state={} to state={}",
           segment_id, std::to_underlying(get_state(segment_id)), std::to_underlying(state));
  if (state == SegmentState::kClosed) {
    states_.erase(segment_id);
  } else {
    states_[segment_id] = state;
  }
}

bool SegmentTable::is_in_root(SegmentId segment_id) const {
  const SegmentState state = get_state(segment_id);
  return state != SegmentState::kClosed && state != SegmentState::kUninstalled && state != SegmentState::kIndex;
}

void SegmentTable::install_checkpoint(const pb::ManifestReference& manifest,
                                      std::span<const SegmentId> index_segment_ids) {
  erase_if(states_, [](const auto& entry) { return entry.second >= SegmentState::kUninstalled; });
  for (const SegmentId segment_id : index_segment_ids) set_state(segment_id, SegmentState::kIndex);
  for (const pb::Segment& segment : manifest.segments()) set_state(segment.segment_id(), SegmentState::kManifest);
}

void SegmentTable::abandon_checkpoint() {
  erase_if(states_, [](const auto& entry) { return entry.second == SegmentState::kUninstalled; });
}

}  // namespace zonestore
