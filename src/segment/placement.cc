#include "segment/placement.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "base/probe.h"
#include "segment/member_sets.h"

namespace zonestore {
namespace {

// Bounds the number of consecutive segments that a target receives after it was unusable.
constexpr double kMaxPassLag = 8;
// Half of the imbalance, in passes, that a range accepts before it uses a second layer of triples.
constexpr double kLayerPenalty = 3;
// The imbalance at which it leaves the bounded set, which may be unable to balance targets of unequal sizes.
constexpr double kUnboundedPenalty = 23;
// A target that is 1% emptier than the mean receives 4% more segments, within bounds that prevent a hot spot.
constexpr double kFillGain = 4;
constexpr double kMinWeightFactor = 0.1;
constexpr double kMaxWeightFactor = 2;
// Added to both sides of the live data ratio, so that a thread with few segments does not react to rounding.
constexpr double kLiveZonePrior = 16;
// A range with fewer segments per triple of a layer uses only some of the targets.
constexpr double kSegmentsPerAssignment = 96;
// Weights balance the targets only if each is in enough assigned triples of all ranges. Further triples would leave GC
// fewer victims on each (journal/zone-supply.md).
constexpr double kAssignmentsPerTarget = 8;
constexpr double kMinAssignmentCount = 4;
constexpr double kMaxBalancingAssignmentCount = 9;
// Building a layer takes time in proportion to the square of the target count, so one call builds few.
constexpr uint64_t kAssignmentLayerCount = 6;
constexpr size_t kTargetPairsPerCall = 250'000;
constexpr size_t kMinInheritedSegmentCount = 24;  // Per triple.
// The unit of AssignedTriples::SurplusFunction is the largest of a fraction of the target's zones, a fraction of the
// mean free zones, which the cluster map rounds, and a count. Standby segments delay the feedback, so a smaller one
// oscillates.
constexpr double kSurplusUnitFraction = 0.005;
constexpr double kSurplusUnitFreeFraction = 0.1;
constexpr double kSurplusUnitZoneCount = 8;
constexpr double kMaxSurplusUnitCountFraction = 0.01;  // On a small target, that count would exceed all its garbage.
// A target with more than this multiple of the mean free fraction gets a discount on its pass, so that ranges leave
// their layers for the partners of a failed target.
constexpr double kFreeRatioThreshold = 1.5;
constexpr double kPassesPerFreeRatio = 8;
// From this size on, no target gets more than kMaxShareRatio times its share. In a smaller cluster, an empty target is
// so much of the capacity that filling it matters more than its load.
constexpr size_t kMinLargeTargetCount = 24;
constexpr double kMaxShareRatio = 1.7;
// The same for the weight of an assigned triple. It is lower, because an empty target also gains assigned triples.
constexpr double kMaxAssignmentWeightRatio = 1.3;
constexpr double kAssignmentCountCorrection = 24;
// An empty target gets at most this multiple of its share of new members.
constexpr int kComparedSetCount = 4;
// A lost member of one set is replaced on this many targets. With one, a busy destination would block the set's repair.
constexpr size_t kSubstituteCount = 3;

// Returns a value in (0, 1].
double draw_uniform(Runtime& runtime) {
  return std::ldexp(static_cast<double>((runtime.generate_random() >> 11) + 1), -53);
}

template <typename Candidate>
const Candidate* find_candidate(const std::vector<Candidate>& candidates, uint32_t target_id) {
  const auto candidate = std::ranges::lower_bound(candidates, target_id, {}, &Candidate::target_id);
  return candidate != candidates.end() && candidate->target_id == target_id ? &*candidate : nullptr;
}

bool contains_domain(const auto& candidates, uint32_t domain_index) {
  return std::ranges::any_of(candidates, [&](const auto& other) { return other.domain_index == domain_index; });
}

bool has_enough_domains(const auto& candidates, std::optional<uint32_t> ignored_target_id = std::nullopt) {
  std::set<uint32_t> domains;
  for (const auto& candidate : candidates) {
    if (candidate.target_id != ignored_target_id) domains.insert(candidate.domain_index);
    if (domains.size() == kReplicaCount) return true;
  }
  return false;
}

// GC frees a zone on a preferred target right after it takes one, so only such a target may lend it.
pb::ZoneClass get_required_class(const PlacementHint& hint, uint32_t target_id) {
  const bool is_preferred = std::ranges::count(hint.preferred_targets, target_id) > 0;
  return is_preferred ? hint.zone_class : std::max(hint.zone_class, pb::ZONE_CLASS_OVERFLOW);
}

// Returns up to `member_count` candidates in different failure domains: the preferred ones, and then those of the set.
template <typename Candidate>
std::vector<Candidate> select_member_set(const std::vector<Candidate>& candidates,
                                         std::span<const uint32_t> preferred_ids, uint64_t seed, size_t member_count) {
  std::vector<std::optional<std::tuple<bool, double, size_t>>> ranks;  // The lowest of each failure domain.
  for (size_t index = 0; const Candidate& candidate : candidates) {
    const std::tuple rank(std::ranges::count(preferred_ids, candidate.target_id) == 0,
                          compute_set_rank(seed, candidate.target_id, candidate.total_zone_count), index++);
    ranks.resize(std::max<size_t>(ranks.size(), candidate.domain_index + 1));
    ranks[candidate.domain_index] = std::min(rank, ranks[candidate.domain_index].value_or(rank));
  }
  std::erase(ranks, std::nullopt);
  const auto end = ranks.begin() + static_cast<ptrdiff_t>(std::min(member_count, ranks.size()));
  std::ranges::partial_sort(ranks, end);
  std::vector<Candidate> members;
  for (const auto& rank : std::span(ranks.begin(), end)) members.push_back(candidates[std::get<2>(rank.value())]);
  return members;
}

// Removes the targets that would refuse or lend the zone, fullest first, and then the avoided ones, as long as three
// failure domains remain.
void remove_avoided_targets(auto& candidates, const PlacementHint& hint, const TargetMonitor& targets) {
  std::vector<std::tuple<bool, uint32_t, uint32_t>> full_targets;
  for (const auto& candidate : candidates) {
    const uint32_t target_id = candidate.target_id;
    if (targets.get_zones().has_zone(target_id, get_required_class(hint, target_id))) continue;
    full_targets.emplace_back(targets.get_zones().has_zone(target_id, hint.zone_class), candidate.free_zone_count,
                              target_id);
  }
  std::ranges::sort(full_targets);
  std::vector<uint32_t> target_ids;
  std::ranges::copy(std::views::elements<2>(full_targets), std::back_inserter(target_ids));
  target_ids.insert(target_ids.end(), hint.avoided_targets.begin(), hint.avoided_targets.end());
  for (const uint32_t target_id : target_ids) {
    if (!has_enough_domains(candidates, target_id)) continue;
    std::erase_if(candidates, [&](const auto& candidate) { return candidate.target_id == target_id; });
  }
}

// Adds the candidates with the lowest passes to `chosen`, until it spans three failure domains.
template <typename Candidate>
void complete_triple(std::vector<Candidate>& chosen, const std::vector<Candidate>& candidates) {
  while (chosen.size() < kReplicaCount) {
    chosen.push_back(std::ranges::min(candidates, {}, [&](const Candidate& candidate) {
      return std::pair(contains_domain(chosen, candidate.domain_index), candidate.pass);
    }));
  }
}

std::unexpected<Error> make_unknown_domain_error(uint32_t target_id) {
  return make_error(ErrorCode::kUnavailable, "the failure domain of target_id={} is unknown", target_id);
}

}  // namespace

Result<TargetTriple> Placement::choose_targets(PlacementState& state, const PlacementHint& hint) {
  Candidates candidates = list_candidates(state);
  if (!has_enough_domains(candidates)) {
    ZS_PROBE("placement.too_few_domains");
    return make_error(ErrorCode::kUnavailable,
                      "fewer than {} failure domains are usable: writable_domain_count={}, responsive_target_count={}",
                      kReplicaCount, count_writable_domains(), candidates.size());
  }
  const double mean_stride = 1.0 / static_cast<double>(candidates.size());
  remove_avoided_targets(candidates, hint, targets_);

  Candidates chosen;
  if (hint.deferred_target_id) {
    const TripleMember* member = find_candidate(members_, *hint.deferred_target_id);
    if (member == nullptr) return make_unknown_domain_error(*hint.deferred_target_id);
    chosen.push_back({.target_id = member->target_id, .domain_index = member->domain_index});
  }
  for (const uint32_t target_id : hint.preferred_targets) {
    const Candidate* candidate = find_candidate(candidates, target_id);
    if (candidate != nullptr && chosen.size() < kReplicaCount && !contains_domain(chosen, candidate->domain_index)) {
      chosen.push_back(*candidate);
    } else if (!hint.allows_substitutes && !targets_.is_suspected(target_id)) {
      return make_error(ErrorCode::kNoSpace, "the preferred target_id={} has no zone", target_id);
    }
  }
  // A preferred target receives data that it already holds, which does not count toward its share.
  const size_t preferred_count = chosen.size();
  if (chosen.empty() && hint.avoided_targets.empty()) chosen = choose_assigned_triple(candidates, state);
  if (chosen.empty()) {
    if (members_.size() >= kMinLargeTargetCount) remove_recent_targets(candidates, state);
    chosen = choose_bounded_triple(candidates, state.layer_seed);
    for (const Candidate& candidate : chosen)
      state.earliest_passes[candidate.target_id] = state.mean_pass + (candidate.fair_stride / kMaxShareRatio);
  }
  complete_triple(chosen, candidates);

  TargetTriple triple{};
  std::ranges::transform(chosen, triple.begin(), &Candidate::target_id);
  for (const Candidate& candidate : std::span(chosen).subspan(preferred_count)) {
    state.passes[candidate.target_id] += candidate.stride;
    state.mean_pass += mean_stride;
  }
  return triple;
}

Result<TargetIds> Placement::choose_members(PlacementState& state, const PlacementHint& hint) {
  const uint32_t member_count = hint.coding.value().data_count() + hint.coding.value().parity_count();
  Candidates candidates = list_candidates(state);
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return std::ranges::count(hint.avoided_targets, candidate.target_id) > 0 ||
           !accepts_member(*view_.find_target(candidate.target_id), get_required_class(hint, candidate.target_id));
  });
  Candidates best;
  double best_weight = 0;
  for (int count = 0; count < kComparedSetCount; ++count) {
    const uint64_t seed = runtime_.generate_random() %
                          get_member_set_count(std::max<size_t>(members_.size(), member_count), member_count);
    Candidates members = select_member_set(candidates, hint.preferred_targets, seed, member_count);
    if (members.size() < member_count) {
      return make_error(ErrorCode::kNoSpace, "domain_count={} with a free zone is below member_count={}",
                        members.size(), member_count);
    }
    double weight = 0;
    for (const Candidate& member : members) weight += member.fair_stride / member.stride;
    if (weight <= best_weight) continue;
    best = std::move(members);
    best_weight = weight;
  }
  // The data members serve all reads.
  TargetIds target_ids;
  for (const Candidate& member : best) {
    target_ids.push_back(member.target_id);
    std::swap(target_ids.back(), target_ids[runtime_.generate_random() % target_ids.size()]);
  }
  return target_ids;
}

size_t Placement::count_member_domains(pb::ZoneClass zone_class) const {
  std::set<std::string_view> domains;
  for (const auto& [target_id, target] : view_.get_targets()) {
    if (is_usable(target) && accepts_member(target, zone_class)) domains.insert(target.failure_domain);
  }
  return domains.size();
}

std::optional<uint32_t> Placement::choose_replacement(std::span<const uint32_t> kept_target_ids,
                                                      WeightFunction get_weight) {
  std::vector<std::string_view> kept_domains;
  uint64_t seed = 0;
  for (const uint32_t target_id : kept_target_ids) {
    const TargetInfo* target = view_.find_target(target_id);
    if (target == nullptr) return std::nullopt;
    kept_domains.push_back(target->failure_domain);
    seed += XXH3_64bits(&target_id, sizeof(target_id));
  }
  std::vector<std::pair<const TargetInfo*, double>> weights;
  for (const auto& [target_id, target] : view_.get_targets()) {
    if (!is_usable(target) || std::ranges::count(kept_domains, target.failure_domain) > 0) continue;
    if (const double weight = get_weight(target); weight > 0) weights.emplace_back(&target, weight);
  }
  if (kept_target_ids.size() >= kReplicaCount && weights.size() > kSubstituteCount) {
    std::ranges::partial_sort(weights, weights.begin() + kSubstituteCount, {}, [&](const auto& entry) {
      return compute_set_rank(seed, entry.first->target_id, entry.first->total_zone_count);
    });
    weights.resize(kSubstituteCount);
  }
  std::optional<uint32_t> chosen_id;
  double total_weight = 0;
  for (const auto& [target, weight] : weights) {
    total_weight += weight;
    if (draw_uniform(runtime_) * total_weight <= weight) chosen_id = target->target_id;
  }
  return chosen_id;
}

void Placement::inherit_triples(PlacementState& state, std::span<const CountedTriple> triples) {
  while (!triples.empty() && triples.back().segment_count < kMinInheritedSegmentCount)
    triples = triples.first(triples.size() - 1);
  if (triples.empty() || !has_enough_domains(members_)) state.compared_layer_count = SIZE_MAX;
  if (state.compared_layer_count == 0 && state.assigned_triples.inherit_triples(triples))
    state.compared_layer_count = SIZE_MAX;
  const auto count_segments = [&](uint64_t layer_seed) {
    size_t total = 0;
    for (const auto& [triple, count] : triples)
      total += std::ranges::count(get_layer(layer_seed), triple) > 0 ? count : 0;
    return total;
  };
  for (size_t pair_count = 0; pair_count < kTargetPairsPerCall && state.compared_layer_count < layers_.size();
       pair_count += members_.size() * members_.size()) {
    const uint64_t layer_seed = state.compared_layer_count++;
    if (count_segments(layer_seed) > count_segments(state.layer_seed)) state.layer_seed = layer_seed;
  }
}

size_t Placement::count_writable_domains() const {
  std::set<std::string_view> domains;
  for (const auto& [target_id, target] : view_.get_targets()) {
    if (is_writable(target)) domains.insert(target.failure_domain);
  }
  return domains.size();
}

void Placement::refresh_members() {
  if (topology_version_ == view_.get_topology_version() && members_.size() == view_.get_targets().size()) return;
  topology_version_ = view_.get_topology_version();
  std::map<std::string_view, uint32_t> domain_indexes;
  std::vector<TripleMember> members;
  for (const auto& [target_id, target] : view_.get_targets()) {
    members.push_back({target_id, domain_indexes.emplace(target.failure_domain, domain_indexes.size()).first->second});
  }
  if (members == members_) return;
  members_ = std::move(members);
  layers_.assign(get_layer_count(members_.size()), {});
}

const std::vector<TargetTriple>& Placement::get_layer(uint64_t layer_seed) {
  const uint32_t layer_index = layer_seed % layers_.size();
  if (layers_[layer_index].empty()) layers_[layer_index] = build_triple_layer(members_, layer_index);
  return layers_[layer_index];
}

Placement::Candidates Placement::list_candidates(PlacementState& state) {
  refresh_members();
  Candidates candidates;
  uint32_t member_index = 0;
  for (const auto& [target_id, target] : view_.get_targets()) {
    if (is_usable(target)) {
      const auto [pass, is_new] = state.passes.try_emplace(target_id);
      pass->second = is_new ? state.mean_pass + draw_uniform(runtime_)
                            : std::max(pass->second, state.mean_pass - kMaxPassLag - draw_uniform(runtime_));
      candidates.push_back({.target_id = target_id,
                            .member_index = member_index,
                            .domain_index = members_[member_index].domain_index,
                            .free_zone_count = targets_.get_zones().get_usable_zone_count(target),
                            .total_zone_count = target.total_zone_count,
                            .pass = pass->second});
    }
    ++member_index;
  }
  assign_strides(candidates);
  return candidates;
}

void Placement::assign_strides(Candidates& candidates) const {
  const auto get_live_zones = [&](const Candidate& candidate) {
    const auto entry = live_zones_.find(candidate.target_id);
    return entry == live_zones_.end() ? 0.0 : entry->second;
  };
  double total_zones = 0;
  double free_zones = 0;
  double live_zones = 0;
  for (const Candidate& candidate : candidates) {
    total_zones += candidate.total_zone_count;
    free_zones += candidate.free_zone_count;
    live_zones += get_live_zones(candidate);
  }
  const bool is_large = members_.size() >= kMinLargeTargetCount;
  double total_weight = 0;
  for (Candidate& candidate : candidates) {
    const double capacity = candidate.total_zone_count;
    const double expected_live_zones = live_zones * capacity / total_zones;
    const double live_deficit =
        (expected_live_zones - get_live_zones(candidate)) / (expected_live_zones + kLiveZonePrior);
    candidate.free_surplus = (candidate.free_zone_count / capacity) - (free_zones / total_zones);
    const double weight = capacity * std::clamp(1 + (kFillGain * (live_deficit + candidate.free_surplus)),
                                                kMinWeightFactor, kMaxWeightFactor);
    candidate.stride = 1 / weight;
    candidate.fair_stride = total_zones / capacity / static_cast<double>(candidates.size());
    total_weight += weight;
    const double free_ratio = candidate.free_zone_count / capacity * total_zones / std::max(1.0, free_zones);
    if (!is_large) candidate.pass -= kPassesPerFreeRatio * std::clamp(free_ratio - kFreeRatioThreshold, 0.0, 1.0);
  }
  for (Candidate& candidate : candidates) candidate.stride *= total_weight / static_cast<double>(candidates.size());
}

// Bounds each target's share of this range's segments, as long as three failure domains remain.
void Placement::remove_recent_targets(Candidates& candidates, PlacementState& state) {
  // An absent target would otherwise be next in every range when it returns.
  for (const auto& [target_id, target] : view_.get_targets()) {
    if (!is_writable(target)) state.earliest_passes[target_id] = state.mean_pass + draw_uniform(runtime_);
  }
  std::erase_if(state.earliest_passes, [&](const auto& entry) { return entry.second <= state.mean_pass; });
  Candidates remaining = candidates;
  std::erase_if(remaining,
                [&](const Candidate& candidate) { return state.earliest_passes.contains(candidate.target_id); });
  if (has_enough_domains(remaining)) candidates = std::move(remaining);
}

// Returns nothing if ranges are large enough to use every target.
Placement::Candidates Placement::choose_assigned_triple(const Candidates& candidates, PlacementState& state) {
  double zone_count = 0;
  for (const auto& [target_id, target] : view_.get_targets()) zone_count += target.total_zone_count;
  const double filled_count = std::floor(zone_count / kReplicaCount / range_count_ / kSegmentsPerAssignment);
  const auto target_count = static_cast<double>(members_.size());
  // A layer balances exactly, which is worth more triples.
  if (target_count <= 5 * std::max(kMaxBalancingAssignmentCount, filled_count)) return {};
  const double balancing_count = std::round(kAssignmentsPerTarget * target_count / kReplicaCount / range_count_);
  const auto assignment_count = static_cast<size_t>(
      std::max(filled_count, std::clamp(balancing_count, kMinAssignmentCount, kMaxBalancingAssignmentCount)));

  // With the mean, an empty failure domain would make all other targets look too full.
  std::vector<double> surpluses(candidates.size());
  std::ranges::transform(candidates, surpluses.begin(), &Candidate::free_surplus);
  const auto median = surpluses.begin() + (std::ssize(surpluses) / 2);
  std::ranges::nth_element(surpluses, median);
  // With few ranges, the count of assigned triples differs much between targets, and weights must correct that.
  const double assignment_probability =
      static_cast<double>(kReplicaCount * assignment_count) / static_cast<double>(members_.size());
  const double correction = kAssignmentCountCorrection / (assignment_probability * range_count_);
  const auto get_surplus = [&](uint32_t target_id) -> std::optional<double> {
    const Candidate* candidate = find_candidate(candidates, target_id);
    if (candidate == nullptr) return std::nullopt;
    const double capacity = candidate->total_zone_count;
    const double difference = candidate->free_surplus - *median;
    const double median_free_fraction = (candidate->free_zone_count / capacity) - difference;
    const double surplus =
        difference / std::max({kSurplusUnitFraction, kSurplusUnitFreeFraction * median_free_fraction,
                               std::min(kSurplusUnitZoneCount / capacity, kMaxSurplusUnitCountFraction)});
    // Only as many ranges favour a nearly empty target as have an assigned triple on an average one.
    const bool may_favour = std::ldexp(XXH32(&target_id, sizeof(target_id), state.layer_seed), -32) <
                            assignment_probability * (1 + correction);
    return surplus > AssignedTriples::kReplacementSurplus && !may_favour ? 0 : surplus;
  };
  const auto propose_triples = [&] {
    // Not the emptiest of all targets, because many ranges would adopt it at once.
    constexpr int kSampleCount = 4;
    const Candidate* emptiest = nullptr;
    for (int count = 0; count < kSampleCount; ++count) {
      const Candidate& sample = candidates[runtime_.generate_random() % candidates.size()];
      if (emptiest == nullptr || get_surplus(sample.target_id) > get_surplus(emptiest->target_id)) emptiest = &sample;
    }
    std::vector<TargetTriple> triples;
    const uint64_t offset = runtime_.generate_random();
    // Overlapping triples fill small targets unevenly. So ranges share as few layers as the targets' size requires, and
    // use the others for a target that those leave too empty, such as the partner of a failed one.
    const bool is_too_empty = get_surplus(emptiest->target_id) > AssignedTriples::kReplacementSurplus;
    const uint64_t layer_count =
        is_too_empty ? layers_.size()
                     : std::clamp<uint64_t>(static_cast<uint64_t>(emptiest->total_zone_count / kSegmentsPerAssignment),
                                            1, layers_.size());
    for (uint64_t index = 0; index < kAssignmentLayerCount; ++index) {
      const uint64_t layer_seed = state.layer_seed + ((offset + index) % kAssignmentLayerCount);
      triples.push_back(get_layer(layer_seed % layer_count)[emptiest->member_index]);
    }
    return triples;
  };
  Candidates chosen;
  if (const std::optional<TargetTriple> triple = state.assigned_triples.choose_triple(
          assignment_count, kMaxAssignmentWeightRatio + correction, get_surplus, propose_triples)) {
    for (const uint32_t target_id : *triple) chosen.push_back(*find_candidate(candidates, target_id));
  }
  return chosen;
}

// Returns the cheapest among the triples of the range's layer, and those of the target with the lowest pass.
Placement::Candidates Placement::choose_bounded_triple(const Candidates& candidates, uint64_t layer_seed) {
  Candidates best;
  complete_triple(best, candidates);
  const uint32_t member_index = best.front().member_index;
  double min_pass_sum = 0;
  for (const Candidate& candidate : best) min_pass_sum += candidate.pass;
  double best_cost = min_pass_sum + kUnboundedPenalty;
  Candidates members;
  const auto consider_triple = [&](const TargetTriple& triple, double cost) {
    members.clear();
    for (const uint32_t target_id : triple) {
      const Candidate* candidate = find_candidate(candidates, target_id);
      if (candidate == nullptr) return;
      members.push_back(*candidate);
      cost += candidate->pass;
    }
    if (cost >= best_cost) return;
    best = members;
    best_cost = cost;
  };
  for (const TargetTriple& triple : get_layer(layer_seed)) consider_triple(triple, 0);
  for (size_t rank = 1; rank < layers_.size(); ++rank) {
    const double penalty = kLayerPenalty * (1 + std::sqrt(rank));
    if (penalty + min_pass_sum >= best_cost) break;
    consider_triple(get_layer(layer_seed + rank)[member_index], penalty);
  }
  return best;
}

}  // namespace zonestore
