#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "segment/target_triples.h"

namespace zonestore {

// The few triples that a range writes to if it has too few segments to spread them over a whole layer. Other ranges
// share each target, and all weight their triples by free zones, which keeps the targets evenly filled.
class AssignedTriples {
 public:
  // Weights do not correct a larger surplus or deficit of one target, so an assigned triple is replaced.
  static constexpr double kReplacementSurplus = 4;

  // How far a target's free zones are above the median, in units that change a triple's weight by a factor of e.
  // Nothing if the target is unusable.
  using SurplusFunction = absl::FunctionRef<std::optional<double>(uint32_t target_id)>;
  // Returns the triples of a random target, preferably an empty one.
  using ProposalFunction = absl::FunctionRef<std::vector<TargetTriple>()>;

  // Replaces assigned triples with the first elements of `triples`. Returns false if the range has no assigned triples.
  bool inherit_triples(std::span<const CountedTriple> triples);
  // Returns the triple of the next segment, or nothing if neither an assigned triple nor a proposal is usable. No
  // assigned triple is chosen more often than `max_weight_ratio` times the mean, because every range reacts to the same
  // surplus.
  std::optional<TargetTriple> choose_triple(size_t assignment_count, double max_weight_ratio,
                                            SurplusFunction get_surplus, ProposalFunction propose_triples);
  std::vector<TargetTriple> list_triples() const;

 private:
  struct Assignment {
    TargetTriple triple{};
    double credit = 0;  // Of smooth weighted round robin.
    double usage = 0;   // A decaying count of its segments.
  };

  size_t count_usable_assignments(SurplusFunction get_surplus) const;
  void add_assignment(std::span<const TargetTriple> proposals, SurplusFunction get_surplus);
  void review_assignments(size_t assignment_count, SurplusFunction get_surplus, ProposalFunction propose_triples);

  std::vector<Assignment> assignments_;
  size_t choice_count_ = 0;
};

}  // namespace zonestore
