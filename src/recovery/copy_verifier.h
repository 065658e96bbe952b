#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "segment/segment_allocator.h"

namespace zonestore {

// A range that cannot finish its recovery, its first checkpoint or its close may need the very failure domain or
// capacity that a stale drive occupies. This class supplies the evidence on which the controller readmits or
// erases that drive.
class CopyVerifier {
 public:
  // Returns false only if the range's index is known not to refer to the segment.
  using ReferenceCheck = std::function<Task<bool>(SegmentId)>;
  // The evidence of a scrub that may depend on undecided records.
  struct Assumptions {
    std::vector<SegmentId> released_ids;  // They have no intact copy, and may have been released.
    // They have an intact copy only with a replica that an undecided repair adds. See predict_table_entry().
    std::set<SegmentId> repaired_ids;
  };
  // Succeeds once the assumptions also hold after every later recovery.
  using Confirmation = std::function<Task<Result<void>>(const Assumptions&)>;

  CopyVerifier(SegmentServices& services, ReferenceCheck may_be_referenced)
      : services_(services), may_be_referenced_(std::move(may_be_referenced)) {}

  // Asks the targets whether each of the `segments` of which `root` is the primary range has a copy in full-length
  // replicas without reported damage on healthy drives, or may have been released. Does nothing while
  // has_verified_copies().
  Task<> verify_copies(pb::RangeRoot root, SegmentMap segments);

  // Returns whether that has succeeded since the last change of the topology.
  bool has_verified_copies() const { return verified_topology_version_ == services_.view.get_topology_version(); }

  // Like verify_copies() for the segments that lack a replica, but a copy counts only once its target has read every
  // record, and a release only if the range does not refer to the segment. An erasure requires this evidence.
  // A shallow scrub, which a readmission requires, reads no record and accepts a damaged copy of full length.
  // A scrub for retaining drives also covers their segments, and reads a copy only if there are not two.
  // Does nothing unless needs_scrub(). It uses `segments` only before it first suspends.
  Task<> scrub_copies(pb::RangeRoot root, const SegmentMap& segments, Confirmation confirm_assumptions = {});
  // Has `replicas` read, and returns whether earlier calls had already done that. A summary that was fetched after
  // those calls lists only intact records.
  Task<bool> scrub_tail_replicas(std::vector<pb::Replica> replicas);
  // Whether scrub_tail_replicas() has found that the replica's records will outlast a restart of its target.
  bool has_intact_header(const pb::Replica& replica) const;
  // See pb::RangeReport.
  uint64_t get_scrub_id() const {
    return scrubbed_topology_version_ == services_.view.get_topology_version() ? scrub_id_ : 0;
  }
  bool needs_scrub() const { return services_.scrub_id != 0 && services_.scrub_id != get_scrub_id(); }

 private:
  SegmentServices& services_;
  ReferenceCheck may_be_referenced_;
  std::optional<uint64_t> verified_topology_version_;
  uint64_t scrub_id_ = 0;
  uint64_t scrubbed_topology_version_ = 0;
  // Whether the zone header is intact, by scrub id and replica id.
  std::map<std::pair<uint64_t, uint64_t>, bool> scrubbed_tail_replicas_;
};

// Returns the entry that follows `previous` once a record puts `segment`. If that record is undecided, its new replicas
// come last, as CopyVerifier::Assumptions requires. Those that it replaces become empty, because it may also be kept.
pb::Segment predict_table_entry(const pb::Segment& previous, pb::Segment segment, bool is_committed);

}  // namespace zonestore
