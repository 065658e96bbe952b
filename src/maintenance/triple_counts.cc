#include "maintenance/triple_counts.h"

namespace zonestore {
namespace {

// A main triple is assigned to the range, or has this many segments, or the largest count divided by
// kMainTripleDivisor.
constexpr size_t kMainTripleSegmentCount = 16;
constexpr size_t kMainTripleDivisor = 5;

}  // namespace

void TripleCounts::finish_scan() {
  std::vector<CountedTriple> triples;
  for (const auto& [triple, count] : std::exchange(next_counts_, {})) triples.push_back({triple, count});
  std::ranges::sort(triples, std::greater(), &CountedTriple::segment_count);
  PlacementState& state = context_.range.get_allocator().get_placement_state();
  context_.placement.inherit_triples(state, triples);

  main_triples_ = state.assigned_triples.list_triples();
  for (const auto& [triple, count] : triples) {
    if (count < kMainTripleSegmentCount && count * kMainTripleDivisor < triples.front().segment_count) break;
    if (std::ranges::count(main_triples_, triple) == 0) main_triples_.push_back(triple);
  }
}

OutputKey TripleCounts::choose_destination(const pb::Segment& victim) const {
  const OutputKey own = make_output_key(context_, victim);
  if (own.deferred_target_id || std::ranges::count(main_triples_, own.target_ids) > 0) return own;
  SpaceMonitor& space = context_.space;
  const double max_pressure = sum_pressures(space, own.target_ids) + kMaxAddedPressure;
  OutputKey best = own;
  std::pair<std::ptrdiff_t, double> best_rank;
  for (const TargetTriple& triple : main_triples_) {
    const auto local_count = std::ranges::count_if(triple, std::bind_front(has_target, std::cref(victim)));
    if (local_count < best_rank.first) continue;
    const std::pair rank{local_count, max_pressure - sum_pressures(space, triple)};
    if (rank > best_rank && rank.second > 0 && count_spare_zones(space, {.target_ids = triple}) > 0 &&
        std::ranges::all_of(triple, std::bind_front(&SpaceMonitor::accepts_copies, &space))) {
      best = {.target_ids = triple};
      best_rank = rank;
    }
  }
  return best;
}

}  // namespace zonestore
