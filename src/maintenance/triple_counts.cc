#include "maintenance/triple_counts.h"

namespace zonestore {
namespace {

// A main triple has at least the largest segment count divided by this.
constexpr size_t kMainTripleDivisor = 5;
// Data moves only to targets that have at least this share of the spare zones of its current ones.
constexpr double kMinSpareZoneRatio = 0.5;

}  // namespace

void TripleCounts::finish_scan() {
  main_triples_.clear();
  for (const auto& [triple, count] : std::exchange(next_counts_, {})) main_triples_.push_back({triple, count});
  if (main_triples_.empty()) return;
  std::ranges::sort(main_triples_, std::greater(), &CountedTriple::segment_count);
  const size_t max_count = main_triples_.front().segment_count;
  std::erase_if(main_triples_,
                [&](const CountedTriple& entry) { return entry.segment_count * kMainTripleDivisor < max_count; });
}

StreamKey TripleCounts::choose_destination(const pb::Segment& victim) const {
  const StreamKey own = make_stream_key(context_, victim);
  if (own.deferred_target_id || std::ranges::count(main_triples_, own.target_ids, &CountedTriple::triple) > 0)
    return own;
  SpaceMonitor& space = context_.space;
  const double min_zone_count = kMinSpareZoneRatio * count_spare_zones(space, own);
  StreamKey best = own;
  std::pair<std::ptrdiff_t, double> best_rank;
  for (const auto& [triple, segment_count] : main_triples_) {
    const std::pair rank{std::ranges::count_if(triple, std::bind_front(has_target, std::cref(victim))),
                         count_spare_zones(space, {.target_ids = triple})};
    if (rank > best_rank && rank.second > min_zone_count &&
        std::ranges::all_of(triple, std::bind_front(&SpaceMonitor::accepts_copies, &space))) {
      best = {.target_ids = triple};
      best_rank = rank;
    }
  }
  return best;
}

}  // namespace zonestore
