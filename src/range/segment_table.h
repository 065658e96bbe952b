#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <span>
#include <utility>

#include "base/result.h"
#include "format/record_limits.h"
#include "protocol/segment.pb.h"
#include "range/age_classifier.h"

namespace zonestore {

// What the root and the checkpoint need of a segment. journal/space-management.md has the diagram.
enum class SegmentState : uint8_t {
  kClosed,  // Nothing. Only the index in memory, or work in progress, may refer to it.

  // Log segments that the root lists.
  kStandby,     // It has no zones, and serves read barriers.
  kSpare,       // A standby that lets the log survive two failures. It is taken only if no other can be.
  kReserving,   // Its targets have been asked for zones.
  kOpen,        // It has three zones, and takes records.
  kFull,        // It is the last one, and serves read barriers until there is another.
  kRetired,     // It takes no records, and leaves the root once a checkpoint covers its own.
  kDisposable,  // Retired, and no chunk can commit in it. It is reset when it leaves the root.

  // Checkpoint segments.
  kUninstalled,  // A manifest that the root does not name refers to its blocks. A rebuild of etcd may select that.
  kIndex,        // The root's manifest refers to its blocks.
  kManifest,     // The root names it, or may do so once an update is settled.
};

bool is_valid_transition(SegmentState from, SegmentState to);

// A range's segments and their states. The entries are checkpointed; each owner derives the states from the root.
class SegmentTable {
 public:
  const std::map<SegmentId, pb::Segment>& get_segments() const { return segments_; }
  Result<const pb::Segment*> find_segment(SegmentId segment_id) const;
  // Adds the entry, or takes the newer replicas and the higher record limit.
  void put_segment(const pb::Segment& segment);
  void put_segment(pb::Segment&& segment);
  // Counts the record in its segment's entry, if the table has that.
  void add_record(RecordLocation location, size_t metadata_size);
  // Keeps the state, because a replayed release may be newer than the manifest of a rebuilt root.
  void remove_segment(SegmentId segment_id) {
    segments_.erase(segment_id);
    age_classes_.erase(segment_id);
  }
  std::map<SegmentId, pb::Segment> take_segments() { return std::exchange(segments_, {}); }

  // It is not stored, so it is kAny except for the log segments of this epoch.
  AgeClass get_age_class(SegmentId segment_id) const {
    const auto entry = age_classes_.find(segment_id);
    return entry == age_classes_.end() ? AgeClass::kAny : entry->second;
  }
  void set_age_class(SegmentId segment_id, AgeClass age_class) { age_classes_[segment_id] = age_class; }

  SegmentState get_state(SegmentId segment_id) const {
    const auto entry = states_.find(segment_id);
    return entry == states_.end() ? SegmentState::kClosed : entry->second;
  }
  // Requires: the transition is valid.
  void set_state(SegmentId segment_id, SegmentState state);
  bool is_in_root(SegmentId segment_id) const;
  // The root now names only `manifest`, whose blocks are in `index_segment_ids`.
  void install_checkpoint(const pb::ManifestReference& manifest, std::span<const SegmentId> index_segment_ids);
  // Closes the segments that only an uninstalled manifest refers to.
  void abandon_checkpoint();

 private:
  std::map<SegmentId, pb::Segment> segments_;
  boost::unordered_flat_map<SegmentId, SegmentState> states_;  // Except kClosed.
  boost::unordered_flat_map<SegmentId, AgeClass> age_classes_;
};

}  // namespace zonestore
