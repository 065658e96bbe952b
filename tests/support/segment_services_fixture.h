#pragma once

#include "segment/segment_services.h"
#include "support/manual_runtime.h"
#include "support/memory_network.h"
#include "support/static_cluster_view.h"

namespace zonestore {

// The SegmentServices of one gateway thread, on a virtual clock and an in-memory network.
struct SegmentServicesFixture {
  ManualRuntime runtime;
  MemoryNetwork network{runtime};
  StaticClusterView view;
  TargetMonitor monitor{runtime, network.get_transport("gateway"), view};
  Placement placement{runtime, view, monitor};
  RecordReader reader{runtime, view, monitor};
  SegmentServices services{runtime, view, monitor, placement, reader};
};

}  // namespace zonestore
