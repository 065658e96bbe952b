#pragma once

#include <deque>
#include <optional>
#include <set>

#include "maintenance/evacuator.h"
#include "maintenance/victim_scanner.h"

namespace zonestore {

// Forms the groups of victims that GC evacuates together, and activates their victims. Any group may be empty.
class GroupBuilder {
 public:
  GroupBuilder(const MaintenanceContext& context, VictimTable& table, const TripleCounts& triples)
      : context_(context), table_(table), triples_(triples) {}

  void set_candidates(Candidates candidates) { candidates_ = std::move(candidates); }
  bool has_candidates() const { return !candidates_.victims.empty(); }

  // Returns nothing if no group may start.
  std::optional<VictimGroup> take_best_group(const std::multiset<OutputKey>& running_keys);
  // Removes requests until one does not fit in the group.
  VictimGroup take_requested_group(std::deque<SegmentId>& requested_ids);
  bool has_conversion() { return !find_conversion().empty(); }
  VictimGroup take_conversion_group();
  // The result is empty if `segment` is being evacuated, or no target is writable.
  VictimGroup make_rewrite_group(pb::Segment segment, const OutputKey& key);

 private:
  struct PlannedGroup {
    CandidateMap::iterator entry;
    std::vector<Victim> victims;
    size_t output_count = 0;
  };

  std::optional<PlannedGroup> find_best_group(const std::multiset<OutputKey>& running_keys);
  std::vector<Victim> list_admitted_victims(const CandidateMap::value_type& entry) const;
  double count_new_shared_victims(const OutputKey& key) const;
  VictimGroup take_group(const PlannedGroup& planned);
  std::vector<SegmentId> find_conversion();
  size_t count_output_zones(const pb::Segment& leader) const;
  void add_victim(VictimGroup& group, const pb::Segment& segment);
  void fill_last_output(VictimGroup& group);

  const MaintenanceContext& context_;
  VictimTable& table_;
  const TripleCounts& triples_;
  Candidates candidates_;
};

}  // namespace zonestore
