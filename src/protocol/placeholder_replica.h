#pragma once

#include <algorithm>

#include "protocol/segment.pb.h"

namespace zonestore {

// A placeholder represents a replica that a rebuild of etcd did not find, and whose target is unknown. It names a
// present target and a drive that no target has, so recovery and repair treat it as a replica on a lost drive.
inline constexpr uint64_t kPlaceholderDriveId = UINT64_MAX;

inline bool is_placeholder(const pb::Replica& replica) { return replica.drive_id() == kPlaceholderDriveId; }

inline size_t count_placeholders(const pb::Segment& segment) {
  return std::ranges::count_if(segment.replicas(), is_placeholder);
}

}  // namespace zonestore
