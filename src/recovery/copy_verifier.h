#pragma once

#include <optional>

#include "segment/segment_allocator.h"

namespace zonestore {

// A range that cannot finish its recovery, its first checkpoint or its close may need the very failure domain or
// capacity that a stale drive occupies. This class supplies the evidence on which the controller erases that drive.
class CopyVerifier {
 public:
  explicit CopyVerifier(SegmentServices& services) : services_(services) {}

  // Asks the targets whether each of the `segments` of which `root` is the primary range has a full-length replica,
  // without reported damage, on a healthy drive. Does nothing while has_verified_copies().
  Task<> verify_copies(pb::RangeRoot root, SegmentMap segments);

  // Returns whether that has succeeded since the last change of the topology.
  bool has_verified_copies() const { return verified_topology_version_ == services_.view.get_topology_version(); }

 private:
  SegmentServices& services_;
  std::optional<uint64_t> verified_topology_version_;
};

}  // namespace zonestore
