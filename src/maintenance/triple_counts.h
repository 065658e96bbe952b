#pragma once

#include <map>
#include <vector>

#include "format/redundancy_scheme.h"
#include "maintenance/output_key.h"

namespace zonestore {

// The triples that hold most of a range's segments. GC needs an open segment per triple, so it moves the data of the
// other triples, which hedges, repairs and earlier ranges leave behind, to these.
class TripleCounts {
 public:
  explicit TripleCounts(const MaintenanceContext& context) : context_(context) {}

  void add_segment(const pb::Segment& segment) {
    if (!RedundancyScheme(segment).is_coded()) ++next_counts_[get_target_triple(segment)];
  }
  // Replaces the main triples with those of the segments added since the last call.
  void finish_scan();

  OutputKey choose_destination(const pb::Segment& victim) const;

 private:
  const MaintenanceContext& context_;
  std::map<TargetTriple, size_t> next_counts_;
  std::vector<TargetTriple> main_triples_;
};

}  // namespace zonestore
