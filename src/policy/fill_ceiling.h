#pragma once

#include "protocol/controller.pb.h"

namespace zonestore {

// Above this ratio of live bytes to capacity, GC's cost rises steeply.
inline constexpr double kFillCeiling = 0.9;

inline uint64_t get_usable_bytes(const pb::ClusterSpace& space) {
  return space.capacity_bytes() - space.unplaceable_bytes();
}

// Whether all live data with its full redundancy would exceed kFillCeiling.
inline bool exceeds_fill_ceiling(const pb::ClusterSpace& space) {
  return static_cast<double>(space.live_bytes() + space.missing_bytes()) >
         kFillCeiling * static_cast<double>(get_usable_bytes(space));
}

// True if a complete repair leaves most of the space that is not live to ingest. It then runs at any fill.
inline bool is_repair_small(const pb::ClusterSpace& space) {
  return space.live_bytes() + (3 * space.missing_bytes()) <= get_usable_bytes(space);
}

// True if the third copies would leave too little to ingest.
inline bool lacks_repair_space(const pb::ClusterSpace& space) {
  return !is_repair_small(space) && exceeds_fill_ceiling(space);
}

// A write needs three targets, so one or two empty targets relieve the others only through moves of replicas.
inline bool are_moves_urgent(const pb::ClusterSpace& space) {
  return exceeds_fill_ceiling(space) || space.gc().is_out_of_space() || space.gc().has_space_backlog();
}

}  // namespace zonestore
