#pragma once

#include <vector>

#include "maintenance/coded_writer.h"
#include "maintenance/output_key.h"
#include "maintenance/segment_releaser.h"
#include "maintenance/victim_table.h"

namespace zonestore {

// The victims of one evacuation. A checkpoint segment is the only victim of its group.
struct VictimGroup {
  std::vector<pb::Segment> victims;
  OutputKey key;
  size_t output_count = 0;     // In zones of records. A coded output has several.
  double zone_count = 0;       // What one copy of this range's live records fills.
  size_t requested_count = 0;  // The first victims, whose survivors are copied even if that frees no space.
  bool is_conversion = false;  // It is only worth copying into a coded segment.
};

// Moves the live records out of victims, into replicated or coded segments. It releases no victim.
class Evacuator {
 public:
  Evacuator(const MaintenanceContext& context, SharedSegments& shared, const SegmentReleaser& releaser,
            VictimTable& table)
      : context_(context), shared_(shared), releaser_(releaser), table_(table) {}

  Task<Result<void>> evacuate_victims(const VictimGroup& group);
  // Gives three new copies to the records of `segment` whose backing replica is in segment `backing_id`.
  // Requires: `segment` is not shared.
  Task<Result<void>> remove_backing_extents(pb::Segment segment, SegmentId backing_id);

 private:
  Task<Result<void>> evacuate_chunks(const VictimGroup& group);
  bool frees_first_victim(const VictimGroup& group) const;
  Task<Result<void>> write_coded_segment(CodingPolicy policy, std::vector<ListedVictim> victims);

  const MaintenanceContext& context_;
  SharedSegments& shared_;
  const SegmentReleaser& releaser_;
  VictimTable& table_;
  Semaphore allocation_mutex_{1};
  uint32_t max_block_size_ = 0;  // Of the zones that coded outputs have received.
};

}  // namespace zonestore
