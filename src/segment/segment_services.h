#pragma once

#include <vector>

#include "cluster/cluster_view.h"
#include "runtime/runtime.h"
#include "segment/placement.h"
#include "segment/record_reader.h"
#include "segment/target_monitor.h"

namespace zonestore {

// What the ranges of one gateway thread share. It outlives them.
struct SegmentServices {
  Runtime& runtime;
  ClusterView& view;
  TargetMonitor& targets;
  Placement& placement;
  RecordReader& reader;
  uint64_t scrub_id = 0;  // See pb::Directives.
  bool is_scrub_shallow = false;
  std::vector<uint64_t> retaining_drive_ids{};
};

}  // namespace zonestore
