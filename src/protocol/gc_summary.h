#pragma once

#include "protocol/controller.pb.h"

namespace zonestore {

inline void add_gc_summary(pb::GcSummary& total, const pb::GcSummary& summary) {
  total.set_reclaimable_bytes(total.reclaimable_bytes() + summary.reclaimable_bytes());
  total.set_deleted_trip_bytes(total.deleted_trip_bytes() + summary.deleted_trip_bytes());
  total.set_is_out_of_space(total.is_out_of_space() || summary.is_out_of_space());
  total.set_has_space_backlog(total.has_space_backlog() || summary.has_space_backlog());
  total.set_has_stalled_writes(total.has_stalled_writes() || summary.has_stalled_writes());
}

}  // namespace zonestore
