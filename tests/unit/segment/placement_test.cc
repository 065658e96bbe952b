#include "segment/placement.h"

#include <gmock/gmock.h>

#include <set>

#include "support/segment_services_fixture.h"

namespace zonestore {
namespace {

using testing::AnyOf;
using testing::Contains;
using testing::Not;

class PlacementTest : public testing::Test, protected SegmentServicesFixture {
 protected:
  void add_domains(const std::vector<size_t>& target_counts) {
    for (size_t domain_index = 0; domain_index < target_counts.size(); ++domain_index) {
      for (size_t count = 0; count < target_counts[domain_index]; ++count) view.add_target(domain_index, 1000);
    }
  }

  // Each segment uses a zone of its targets. Returns the distinct triples.
  std::set<TargetTriple> place_segments(size_t segment_count, Placement& used_placement) {
    std::set<TargetTriple> triples;
    for (size_t count = 0; count < segment_count; ++count) {
      TargetTriple triple = used_placement.choose_targets(state).value();
      std::set<std::string> domains;
      for (const uint32_t target_id : triple) {
        domains.insert(view.find_target(target_id)->failure_domain);
        --view.edit_target(target_id).free_zone_count;
      }
      EXPECT_EQ(domains.size(), 3);
      std::ranges::sort(triple);
      triples.insert(triple);
    }
    return triples;
  }

  void expect_even_fill(double fill, double tolerance) const {
    for (const auto& [target_id, target] : view.get_targets()) {
      EXPECT_NEAR(1 - (static_cast<double>(target.free_zone_count) / target.total_zone_count), fill, tolerance)
          << target_id;
    }
  }

  PlacementState state;
};

TEST_F(PlacementTest, RangeUsesDisjointTriplesOfEqualTargets) {
  add_domains(std::vector<size_t>(12, 1));
  EXPECT_EQ(place_segments(2000, placement).size(), 4);
  expect_even_fill(0.5, 0.002);
}

TEST_F(PlacementTest, EveryLayerPartitionsDomainsOfTwoTargets) {
  add_domains(std::vector<size_t>(6, 2));
  for (uint32_t layer_index = 0; layer_index < get_layer_count(12); ++layer_index) {
    state = {.layer_seed = layer_index};
    EXPECT_EQ(place_segments(200, placement).size(), 4) << layer_index;
  }
}

TEST_F(PlacementTest, RangeUsesFiveTriplesOfEightTargets) {
  add_domains(std::vector<size_t>(8, 1));
  EXPECT_EQ(place_segments(2000, placement).size(), 5);
  expect_even_fill(0.75, 0.005);
}

TEST_F(PlacementTest, SmallRangesUseFewTriplesAndTogetherFillEvenly) {
  constexpr size_t kRangeCount = 60;
  add_domains(std::vector<size_t>(8, 15));
  placement.set_range_count(kRangeCount);
  std::vector<PlacementState> states(kRangeCount);
  for (PlacementState& range_state : states) range_state.layer_seed = runtime.generate_random();
  std::vector<std::set<TargetTriple>> triples(kRangeCount);
  for (size_t count = 0; count < 36'000; ++count) {
    std::swap(state, states[count % kRangeCount]);
    triples[count % kRangeCount].merge(place_segments(1, placement));
    std::swap(state, states[count % kRangeCount]);
  }
  // A layer has 40 triples.
  EXPECT_THAT(triples, testing::Each(testing::SizeIs(testing::Le(16))));
  expect_even_fill(0.9, 0.05);
}

TEST_F(PlacementTest, FillsUnequalDomainsEvenly) {
  add_domains({5, 4, 3, 2, 1, 1});
  place_segments(4800, placement);
  expect_even_fill(0.9, 0.02);
}

TEST_F(PlacementTest, FillsUnequalTargetsEvenly) {
  for (size_t index = 0; index < 10; ++index) view.add_target(index, index < 5 ? 500 : 1500);
  place_segments(3000, placement);
  expect_even_fill(0.9, 0.02);
}

TEST_F(PlacementTest, PrefersTargetWithLessLiveDataAtEqualFreeSpace) {
  add_domains(std::vector<size_t>(6, 1));
  placement.set_live_zones({{1, 700}, {2, 850}, {3, 850}, {4, 850}, {5, 850}, {6, 850}});
  place_segments(100, placement);
  for (uint32_t target_id = 2; target_id <= 6; ++target_id) {
    EXPECT_LT(view.find_target(1)->free_zone_count + 10, view.find_target(target_id)->free_zone_count);
  }
}

TEST_F(PlacementTest, SkipsSuspectedDrainingAndDownTargets) {
  add_domains(std::vector<size_t>(6, 1));
  monitor.suspect_target(1);
  view.edit_target(2).is_draining = true;
  view.edit_target(3).is_up = false;
  EXPECT_THAT(place_segments(20, placement), testing::ElementsAre(TargetTriple{4, 5, 6}));
}

TEST_F(PlacementTest, FailsWithTwoDomains) {
  add_domains({3, 3});
  const auto triple = placement.choose_targets(state);
  ASSERT_TRUE(has_error(triple, ErrorCode::kUnavailable));
  EXPECT_THAT(triple.error().message, testing::HasSubstr("writable_domain_count=2"));
}

TEST_F(PlacementTest, AvoidsEarlierTargetsFirst) {
  add_domains(std::vector<size_t>(5, 1));
  EXPECT_THAT(placement.choose_targets(state, {.avoided_targets = {4, 2, 1}}).value(), Not(Contains(AnyOf(4, 2))));
}

TEST_F(PlacementTest, UsesPreferredTargetsUnlessFull) {
  add_domains(std::vector<size_t>(9, 1));
  const PlacementHint hint{.preferred_targets = {2, 5, 7}};
  EXPECT_THAT(placement.choose_targets(state, hint).value(), testing::ElementsAre(2, 5, 7));
  view.edit_target(5).free_zone_count = 0;
  EXPECT_THAT(placement.choose_targets(state, hint).value(), testing::ElementsAre(2, 7, Not(5)));
}

TEST_F(PlacementTest, ReplacementIsInAnotherDomainAndHasSpace) {
  add_domains({2, 2, 2});
  const std::vector<uint32_t> kept_targets{1, 3};
  const auto choose_below = [&](uint32_t id_limit) {
    return placement.choose_replacement(kept_targets,
                                        [&](const TargetInfo& target) { return target.target_id < id_limit; });
  };
  EXPECT_EQ(choose_below(6), 5);
  EXPECT_EQ(choose_below(5), std::nullopt);
}

TEST(TargetTriplesTest, RemovingOneOf320TargetsChangesFewTriples) {
  std::vector<TripleMember> members(320);
  for (uint32_t index = 0; index < members.size(); ++index) members[index] = {index, index % 8};
  size_t triple_count = 0;
  size_t changed_count = 0;
  for (uint32_t layer_index = 0; layer_index < get_layer_count(members.size()); ++layer_index) {
    const auto before = build_triple_layer(members, layer_index);
    std::set<TargetTriple> triples(before.begin(), before.end());
    triple_count += triples.size();
    for (const TargetTriple& triple : build_triple_layer(std::span(members).subspan(1), layer_index))
      triples.erase(triple);
    changed_count += triples.size();
  }
  RecordProperty("triple_count", static_cast<int>(triple_count));
  RecordProperty("changed_count", static_cast<int>(changed_count));
  // The durability budget: three simultaneous losses of targets destroy data in under a third of a percent of the
  // cases.
  EXPECT_LT(triple_count, 17'500);
  EXPECT_LT(changed_count, triple_count / 5);
}

}  // namespace
}  // namespace zonestore
