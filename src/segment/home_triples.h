#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "segment/target_triples.h"

namespace zonestore {

// The few triples that a range writes to if it has too few segments to spread them over a whole layer. Other ranges
// share each target, and all weight their triples by free zones, which keeps the targets evenly filled.
class HomeTriples {
 public:
  // Weights do not correct a larger surplus or deficit of one target, so a home is replaced.
  static constexpr double kReplacementSurplus = 4;

  // How far a target's free zones are above the median, in units that change a triple's weight by a factor of e.
  // Nothing if the target is unusable.
  using SurplusFunction = absl::FunctionRef<std::optional<double>(uint32_t target_id)>;
  // Returns the triples of a random target, preferably an empty one.
  using ProposalFunction = absl::FunctionRef<std::vector<TargetTriple>()>;

  // Replaces homes with the first elements of `triples`. Returns false if the range has no homes.
  bool inherit_triples(std::span<const CountedTriple> triples);
  // Returns the triple of the next segment, or nothing if neither a home nor a proposal is usable. No home is
  // chosen more often than `max_weight_ratio` times the mean, because every range reacts to the same surplus.
  std::optional<TargetTriple> choose_triple(size_t home_count, double max_weight_ratio, SurplusFunction get_surplus,
                                            ProposalFunction propose_triples);
  std::vector<TargetTriple> list_triples() const;

 private:
  struct Home {
    TargetTriple triple{};
    double credit = 0;  // Of smooth weighted round robin.
    double usage = 0;   // A decaying count of its segments.
  };

  size_t count_usable_homes(SurplusFunction get_surplus) const;
  void add_home(std::span<const TargetTriple> proposals, SurplusFunction get_surplus);
  void review_homes(size_t home_count, SurplusFunction get_surplus, ProposalFunction propose_triples);

  std::vector<Home> homes_;
  size_t choice_count_ = 0;
};

}  // namespace zonestore
