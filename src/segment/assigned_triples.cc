#include "segment/assigned_triples.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <utility>

namespace zonestore {
namespace {

constexpr size_t kMinUsableCount = 3;   // The log's standbys must survive any two failures.
constexpr size_t kReviewInterval = 16;  // In segments.
constexpr double kMaxWeightExponent = 20;
constexpr double kUsageDecay = 0.95;  // Per review.

std::optional<double> sum_surplus(const TargetTriple& triple, AssignedTriples::SurplusFunction get_surplus) {
  double sum = 0;
  for (const uint32_t target_id : triple) {
    const std::optional<double> surplus = get_surplus(target_id);
    if (!surplus) return std::nullopt;
    sum += *surplus;
  }
  return sum;
}

// Returns the highest limit that is at most `max_ratio` times the mean of the weights, once it is applied to them.
// Requires: `weights` is not empty, all are positive, and max_ratio > 1.
double compute_weight_limit(std::vector<double> weights, double max_ratio) {
  std::ranges::sort(weights);
  const auto count = static_cast<double>(weights.size());
  double lower_sum = 0;
  double limited_count = count;
  for (const double weight : weights) {
    if (weight * count > max_ratio * (lower_sum + (limited_count * weight)))
      return max_ratio * lower_sum / (count - (max_ratio * limited_count));
    lower_sum += weight;
    --limited_count;
  }
  return weights.back();
}

}  // namespace

bool AssignedTriples::inherit_triples(std::span<const CountedTriple> triples) {
  for (size_t index = 0; index < std::min(triples.size(), assignments_.size()); ++index) {
    assignments_[index].triple = triples[index].triple;
    assignments_[index].usage = static_cast<double>(triples[index].segment_count);
  }
  return !assignments_.empty();
}

std::optional<TargetTriple> AssignedTriples::choose_triple(size_t assignment_count, double max_weight_ratio,
                                                           SurplusFunction get_surplus,
                                                           ProposalFunction propose_triples) {
  for (size_t count = assignments_.size(); count < assignment_count; ++count)
    add_assignment(propose_triples(), get_surplus);
  if (++choice_count_ % kReviewInterval == 0) review_assignments(assignment_count, get_surplus, propose_triples);
  if (count_usable_assignments(get_surplus) < kMinUsableCount && assignments_.size() < 2 * assignment_count)
    add_assignment(propose_triples(), get_surplus);

  std::vector<Assignment*> usable_assignments;
  std::vector<double> weights;
  for (Assignment& assignment : assignments_) {
    const std::optional<double> surplus = sum_surplus(assignment.triple, get_surplus);
    if (!surplus) continue;
    usable_assignments.push_back(&assignment);
    weights.push_back(std::exp(std::clamp(*surplus, -kMaxWeightExponent, kMaxWeightExponent)));
  }
  if (weights.empty()) return std::nullopt;
  const double weight_limit = compute_weight_limit(weights, max_weight_ratio);
  for (double& weight : weights) weight = std::min(weight, weight_limit);
  const double total_weight = std::reduce(weights.begin(), weights.end());
  for (size_t index = 0; index < weights.size(); ++index)
    usable_assignments[index]->credit += weights[index] / total_weight;
  Assignment* chosen = std::ranges::max(usable_assignments, {}, &Assignment::credit);
  --chosen->credit;
  ++chosen->usage;
  return chosen->triple;
}

// Adds the usable proposal that shares the fewest targets with the assigned triples, and among those the emptiest.
void AssignedTriples::add_assignment(std::span<const TargetTriple> proposals, SurplusFunction get_surplus) {
  std::optional<std::tuple<std::ptrdiff_t, double, TargetTriple>> best;
  for (const TargetTriple& triple : proposals) {
    const std::optional<double> surplus = sum_surplus(triple, get_surplus);
    if (!surplus || std::ranges::count(assignments_, triple, &Assignment::triple) > 0) continue;
    const auto overlap_count = std::ranges::count_if(assignments_, [&](const Assignment& assignment) {
      return std::ranges::find_first_of(triple, assignment.triple) != triple.end();
    });
    if (!best || std::pair(overlap_count, -*surplus) < std::pair(std::get<0>(*best), std::get<1>(*best)))
      best = {overlap_count, -*surplus, triple};
  }
  // With equal credits, a slightly higher weight would make one target next in every range.
  const double credit = std::remainder(std::numbers::phi * static_cast<double>(assignments_.size() + choice_count_), 1);
  if (best) assignments_.push_back({.triple = std::get<TargetTriple>(*best), .credit = credit});
}

void AssignedTriples::review_assignments(size_t assignment_count, SurplusFunction get_surplus,
                                         ProposalFunction propose_triples) {
  const auto is_too_full = [&](uint32_t target_id) {
    return get_surplus(target_id).value_or(0) < -kReplacementSurplus;
  };
  // A second assigned triple on an empty target would let its share of ingest grow for as long as it is empty.
  const auto needs_assignment = [&](uint32_t target_id) {
    return get_surplus(target_id) > kReplacementSurplus &&
           std::ranges::none_of(assignments_, [&](const Assignment& assignment) {
             return std::ranges::count(assignment.triple, target_id) > 0;
           });
  };
  std::vector<TargetTriple> proposals = propose_triples();
  if (std::ranges::none_of(assignments_, [&](const Assignment& assignment) {
        return std::ranges::any_of(assignment.triple, is_too_full);
      })) {
    std::erase_if(proposals,
                  [&](const TargetTriple& triple) { return std::ranges::none_of(triple, needs_assignment); });
  }
  const auto previous_count = std::ssize(assignments_);
  add_assignment(proposals, get_surplus);
  // GC has to move the data of a former assigned triple over the network, so the least used one goes.
  const auto added_count = std::ssize(assignments_) - previous_count;
  while (assignments_.size() >
         (count_usable_assignments(get_surplus) > kMinUsableCount ? assignment_count : (2 * assignment_count) - 1)) {
    assignments_.erase(
        std::ranges::min_element(assignments_.begin(), assignments_.end() - added_count, {}, &Assignment::usage));
  }
  for (Assignment& assignment : assignments_) assignment.usage *= kUsageDecay;
}

size_t AssignedTriples::count_usable_assignments(SurplusFunction get_surplus) const {
  return std::ranges::count_if(assignments_, [&](const Assignment& assignment) {
    return sum_surplus(assignment.triple, get_surplus).has_value();
  });
}

std::vector<TargetTriple> AssignedTriples::list_triples() const {
  std::vector<TargetTriple> triples(assignments_.size());
  std::ranges::transform(assignments_, triples.begin(), &Assignment::triple);
  return triples;
}

}  // namespace zonestore
