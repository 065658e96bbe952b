#include <gmock/gmock.h>

#include <boost/dynamic_bitset.hpp>
#include <set>

#include "support/segment_services_fixture.h"

namespace zonestore {
namespace {

class MemberPlacementTest : public testing::Test, protected SegmentServicesFixture {
 protected:
  void set_code(uint32_t data_count, uint32_t parity_count) {
    hint.coding.emplace().set_data_count(data_count);
    hint.coding->set_parity_count(parity_count);
  }

  // Each segment uses a zone of its targets. Returns the distinct sets, each in ascending order.
  std::set<TargetIds> place_segments(size_t segment_count) {
    std::set<TargetIds> sets;
    for (size_t count = 0; count < segment_count; ++count) {
      TargetIds target_ids = placement.choose_members(state, hint).value();
      std::set<std::string> domains;
      for (const uint32_t target_id : target_ids) {
        domains.insert(view.find_target(target_id)->failure_domain);
        --view.edit_target(target_id).free_zone_count;
      }
      EXPECT_EQ(domains.size(),
                hint.coding.value_or(pb::Coding()).data_count() + hint.coding.value_or(pb::Coding()).parity_count());
      std::ranges::sort(target_ids);
      sets.insert(target_ids);
    }
    return sets;
  }

  double compute_fill_spread() const {
    std::set<double> free_fractions;
    for (const auto& [target_id, target] : view.get_targets())
      free_fractions.insert(static_cast<double>(target.free_zone_count) / target.total_zone_count);
    return *free_fractions.rbegin() - *free_fractions.begin();
  }

  // Returns the share of the losses of four targets that take four members of one set.
  double estimate_fatal_share(const std::set<TargetIds>& sets) {
    constexpr int kSampleCount = 200'000;
    std::vector masks(view.get_targets().size(), boost::dynamic_bitset<>(sets.size()));
    for (size_t index = 0; const TargetIds& target_ids : sets) {
      for (const uint32_t target_id : target_ids) masks[target_id - 1].set(index);
      ++index;
    }
    int fatal_count = 0;
    for (int count = 0; count < kSampleCount; ++count) {
      std::set<size_t> indexes;
      while (indexes.size() < 4) indexes.insert(runtime.generate_random() % masks.size());
      boost::dynamic_bitset<> common = masks[*indexes.begin()];
      for (const size_t index : indexes) common &= masks[index];
      fatal_count += common.any() ? 1 : 0;
    }
    return static_cast<double>(fatal_count) / kSampleCount;
  }

  PlacementState state;
  PlacementHint hint{.zone_class = pb::ZONE_CLASS_OVERFLOW};
};

TEST_F(MemberPlacementTest, FewLossesOfFourTargetsAreFatalInTheProductionShape) {
  for (uint32_t index = 0; index < 320; ++index) view.add_target(index % 20, 1000);
  set_code(9, 3);
  const std::set<TargetIds> sets = place_segments(20'000);
  const double fatal_share = estimate_fatal_share(sets);
  RecordProperty("set_count", static_cast<int>(sets.size()));
  RecordProperty("fatal_share", std::to_string(fatal_share));
  RecordProperty("fill_spread", std::to_string(compute_fill_spread()));
  EXPECT_LT(fatal_share, 0.006);
  EXPECT_LT(compute_fill_spread(), 0.04);
}

TEST_F(MemberPlacementTest, FillsTwelveTargetsEvenly) {
  for (uint32_t index = 0; index < 12; ++index) view.add_target(index, 256);
  set_code(8, 2);
  place_segments(260);
  RecordProperty("fill_spread", std::to_string(compute_fill_spread()));
  EXPECT_LT(compute_fill_spread(), 0.02);
}

TEST_F(MemberPlacementTest, FillsTargetsOfUnequalSizesEvenly) {
  for (uint32_t index = 0; index < 12; ++index) view.add_target(index, index % 2 == 0 ? 500 : 1500);
  set_code(4, 2);
  place_segments(1700);
  RecordProperty("fill_spread", std::to_string(compute_fill_spread()));
  EXPECT_LT(compute_fill_spread(), 0.02);
}

TEST_F(MemberPlacementTest, EachSetHasOneSubstituteForATargetThatIsDown) {
  for (uint32_t index = 0; index < 24; ++index) view.add_target(index, 1'000'000);
  set_code(9, 3);
  view.edit_target(1).is_up = false;
  const std::set<TargetIds> sets = place_segments(5000);
  EXPECT_LE(sets.size(), 160 * 24 / 12);
  EXPECT_THAT(sets, testing::Each(testing::Not(testing::Contains(1))));
}

TEST_F(MemberPlacementTest, RepairsOfOneSetUseThreeTargets) {
  for (uint32_t index = 0; index < 320; ++index) view.add_target(index % 20, 1000);
  const std::array<uint32_t, 5> kept_ids{1, 2, 3, 4, 5};
  std::set<uint32_t> target_ids;
  for (int count = 0; count < 200; ++count)
    target_ids.insert(placement.choose_replacement(kept_ids, [](const TargetInfo&) { return 1; }).value_or(0));
  EXPECT_EQ(target_ids.size(), 3);
  const auto get_weight = [&](const TargetInfo& target) { return target_ids.contains(target.target_id) ? 0 : 1; };
  EXPECT_TRUE(placement.choose_replacement(kept_ids, get_weight));
}

TEST_F(MemberPlacementTest, OnlyAPreferredTargetLendsAZone) {
  for (uint32_t index = 0; index < 12; ++index) view.add_target(index, 1000);
  set_code(2, 2);
  for (const uint32_t target_id : {1, 2, 3}) {
    while (monitor.get_zones().has_zone(target_id, pb::ZONE_CLASS_OVERFLOW))
      --view.edit_target(target_id).free_zone_count;
    ASSERT_TRUE(monitor.get_zones().has_zone(target_id, pb::ZONE_CLASS_RECLAIM));
  }
  hint.zone_class = pb::ZONE_CLASS_RECLAIM;
  hint.preferred_targets = {1, 2};
  for (int count = 0; count < 50; ++count) {
    EXPECT_THAT(placement.choose_members(state, hint).value(),
                testing::AllOf(testing::IsSupersetOf({1, 2}), testing::Not(testing::Contains(3))));
  }
}

}  // namespace
}  // namespace zonestore
