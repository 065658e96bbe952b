#include "segment/home_triples.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace zonestore {
namespace {

constexpr size_t kMinUsableCount = 3;   // The log's standbys must survive any two failures.
constexpr size_t kReviewInterval = 16;  // In segments.
// Weights do not correct a larger surplus or deficit of one target, so a home is replaced.
constexpr double kReplacementSurplus = 4;
constexpr double kMaxWeightExponent = 20;
constexpr double kUsageDecay = 0.95;  // Per review.

std::optional<double> sum_surplus(const TargetTriple& triple, HomeTriples::SurplusFunction get_surplus) {
  double sum = 0;
  for (const uint32_t target_id : triple) {
    const std::optional<double> surplus = get_surplus(target_id);
    if (!surplus) return std::nullopt;
    sum += *surplus;
  }
  return sum;
}

}  // namespace

void HomeTriples::inherit_triples(std::span<const CountedTriple> triples) {
  for (size_t index = 0; index < std::min(triples.size(), homes_.size()); ++index) {
    homes_[index] = {.triple = triples[index].triple, .usage = static_cast<double>(triples[index].segment_count)};
  }
}

std::optional<TargetTriple> HomeTriples::choose_triple(size_t home_count, SurplusFunction get_surplus,
                                                       ProposalFunction propose_triples) {
  for (size_t count = homes_.size(); count < home_count; ++count) add_home(propose_triples(), get_surplus);
  if (++choice_count_ % kReviewInterval == 0) review_homes(home_count, get_surplus, propose_triples);
  if (count_usable_homes(get_surplus) < kMinUsableCount && homes_.size() < 2 * home_count)
    add_home(propose_triples(), get_surplus);

  const auto get_weight = [&](const Home& home) {
    const std::optional<double> surplus = sum_surplus(home.triple, get_surplus);
    return surplus ? std::exp(std::clamp(*surplus, -kMaxWeightExponent, kMaxWeightExponent)) : 0;
  };
  double total_weight = 0;
  for (const Home& home : homes_) total_weight += get_weight(home);
  Home* chosen = nullptr;
  for (Home& home : homes_) {
    if (get_weight(home) == 0) continue;
    home.credit += get_weight(home) / total_weight;
    if (chosen == nullptr || home.credit > chosen->credit) chosen = &home;
  }
  if (chosen == nullptr) return std::nullopt;
  --chosen->credit;
  ++chosen->usage;
  return chosen->triple;
}

// Adds the usable proposal that shares the fewest targets with the homes, and among those the emptiest.
void HomeTriples::add_home(std::span<const TargetTriple> proposals, SurplusFunction get_surplus) {
  std::optional<std::tuple<std::ptrdiff_t, double, TargetTriple>> best;
  for (const TargetTriple& triple : proposals) {
    const std::optional<double> surplus = sum_surplus(triple, get_surplus);
    if (!surplus || std::ranges::count(homes_, triple, &Home::triple) > 0) continue;
    const auto overlap_count = std::ranges::count_if(
        homes_, [&](const Home& home) { return std::ranges::find_first_of(triple, home.triple) != triple.end(); });
    if (!best || std::pair(overlap_count, -*surplus) < std::pair(std::get<0>(*best), std::get<1>(*best)))
      best = {overlap_count, -*surplus, triple};
  }
  if (best) homes_.push_back({std::get<TargetTriple>(*best)});
}

void HomeTriples::review_homes(size_t home_count, SurplusFunction get_surplus, ProposalFunction propose_triples) {
  const auto is_too_full = [&](uint32_t target_id) {
    return get_surplus(target_id).value_or(0) < -kReplacementSurplus;
  };
  const auto is_too_empty = [&](uint32_t target_id) { return get_surplus(target_id) > kReplacementSurplus; };
  std::vector<TargetTriple> proposals = propose_triples();
  if (std::ranges::none_of(homes_, [&](const Home& home) { return std::ranges::any_of(home.triple, is_too_full); })) {
    std::erase_if(proposals, [&](const TargetTriple& triple) { return std::ranges::none_of(triple, is_too_empty); });
  }
  const auto previous_count = std::ssize(homes_);
  add_home(proposals, get_surplus);
  // GC has to move the data of a former home over the network, so the least used one goes.
  const auto added_count = std::ssize(homes_) - previous_count;
  while (homes_.size() > (count_usable_homes(get_surplus) > kMinUsableCount ? home_count : (2 * home_count) - 1)) {
    homes_.erase(std::ranges::min_element(homes_.begin(), homes_.end() - added_count, {}, &Home::usage));
  }
  for (Home& home : homes_) home.usage *= kUsageDecay;
}

size_t HomeTriples::count_usable_homes(SurplusFunction get_surplus) const {
  return std::ranges::count_if(homes_,
                               [&](const Home& home) { return sum_surplus(home.triple, get_surplus).has_value(); });
}

std::vector<TargetTriple> HomeTriples::list_triples() const {
  std::vector<TargetTriple> triples(homes_.size());
  std::ranges::transform(homes_, triples.begin(), &Home::triple);
  return triples;
}

}  // namespace zonestore
