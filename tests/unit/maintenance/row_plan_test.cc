#include "maintenance/row_plan.h"

#include <gmock/gmock.h>

#include <random>

#include "format/row_codec.h"
#include "support/manual_runtime.h"

namespace zonestore {
namespace {

constexpr uint32_t kBlockSize = 4096;
constexpr uint64_t kProductionCapacity = uint64_t{1} << 30;

class RowPlanTest : public testing::Test {
 protected:
  // The survivors belong to `key_count` objects in turn, as in a log.
  void add_survivors(size_t count, size_t key_count, const std::function<uint32_t()>& draw_length) {
    for (size_t added = 0; added < count; ++added) {
      const auto index = static_cast<uint32_t>(survivors.size());
      survivors.push_back({.chunk = {.key = fmt::format("trip-{:06}", index % key_count),
                                     .offset = index / key_count,
                                     .location = {1, index, draw_length()}},
                           .metadata_size = 80});
    }
  }

  // Also checks what must hold for every plan.
  RowPlan make_plan(uint32_t data_count, uint64_t capacity_bytes) {
    RowPlan plan = runtime.run_task(plan_rows(runtime, survivors, {data_count, capacity_bytes, kBlockSize}));
    EXPECT_EQ(plan.records.size(), data_count * plan.row_count);
    EXPECT_LT(plan.records.size() - plan.survivor_count, data_count);
    std::vector<int> use_counts(plan.survivor_count);
    uint64_t parity_bytes = 0;
    for (uint32_t row_index = 0; row_index < plan.row_count; ++row_index) {
      size_t metadata_size = 0;
      uint32_t length = 0;
      for (uint32_t member_index = 0; member_index < data_count; ++member_index) {
        const RowPlan::Record& record = plan.records[(member_index * plan.row_count) + row_index];
        use_counts.at(record.survivor_index) += record.is_repeat ? 0 : 1;
        metadata_size = std::max(metadata_size, survivors[record.survivor_index].metadata_size);
        length = std::max(length, survivors[record.survivor_index].chunk.location.length);
      }
      parity_bytes += get_packed_footprint(kHeaderCellOverhead + metadata_size, length, kBlockSize);
    }
    EXPECT_EQ(std::ranges::count(use_counts, 1), plan.survivor_count);
    EXPECT_EQ(plan.parity_bytes, parity_bytes);
    EXPECT_LE(parity_bytes, capacity_bytes);
    return plan;
  }

  // The fraction of the data members' capacity that the planned survivors fill.
  double get_fill(const RowPlan& plan, uint64_t capacity_bytes) const {
    double bytes = 0;
    for (const Survivor& survivor : std::span(survivors).first(plan.survivor_count))
      bytes += static_cast<double>(survivor.get_footprint(kBlockSize));
    return bytes * plan.row_count / static_cast<double>(plan.records.size() * capacity_bytes);
  }

  uint32_t draw_uniform_length() { return 1 + (random() % kMaxRecordPayloadSize); }

  ManualRuntime runtime;
  std::mt19937 random{1};
  std::vector<Survivor> survivors;
};

TEST_F(RowPlanTest, EachMemberGetsARunOfKeysAndRepeatsCompleteTheLastRow) {
  add_survivors(7, /*key_count=*/2, [] { return 1000; });
  std::vector<int> indexes;
  for (const auto& [index, is_repeat] : make_plan(3, 1 << 20).records) indexes.push_back(is_repeat ? -1 : index);
  EXPECT_THAT(indexes, testing::ElementsAre(0, 2, 5, 4, 6, -1, 1, 3, -1));
}

TEST_F(RowPlanTest, PlansNothingIfNoSurvivorFits) {
  EXPECT_EQ(make_plan(4, 1 << 20).row_count, 0);
  add_survivors(3, /*key_count=*/1, [] { return 60'000; });
  EXPECT_EQ(make_plan(4, 50'000).row_count, 0);
}

TEST_F(RowPlanTest, EndsBeforeMetadataWhoseParityWouldNotFitInARecord) {
  add_survivors(10, /*key_count=*/1, [] { return 1000; });
  survivors[3].metadata_size = kMaxCodedMetadataSize;
  survivors[6].metadata_size = kMaxCodedMetadataSize + 1;
  EXPECT_EQ(make_plan(4, 1 << 20).survivor_count, 6);
}

TEST_F(RowPlanTest, RandomPlansFitAndTakeEverySurvivorThatHasAmpleSpace) {
  for (int iteration = 0; iteration < 500; ++iteration) {
    survivors.clear();
    add_survivors(random() % 200, /*key_count=*/5, [&] { return 1 + (draw_uniform_length() >> (random() % 12)); });
    for (Survivor& survivor : survivors) survivor.metadata_size = random() % 2000;
    const uint32_t data_count = 2 + (random() % 13);
    make_plan(data_count, random() % (1 << 20));
    EXPECT_EQ(make_plan(data_count, 64 << 20).survivor_count, survivors.size());
  }
}

TEST_F(RowPlanTest, FillsProductionZonesWithChunksOfOneSizeInLongRuns) {
  add_survivors(160'000, /*key_count=*/500, [] { return 64 << 10; });
  const RowPlan plan = make_plan(9, kProductionCapacity);
  EXPECT_GT(get_fill(plan, kProductionCapacity), 0.998);  // The header cells take 0.12%.
  size_t run_count = 1;
  for (size_t number = 1; number < plan.records.size(); ++number) {
    const auto get_key = [&](size_t index) { return survivors[plan.records[index].survivor_index].chunk.key; };
    run_count += get_key(number) != get_key(number - 1) ? 1 : 0;
  }
  EXPECT_LE(run_count, 500 + (2 * 9));
}

TEST_F(RowPlanTest, PadsUniformSizesByFewPercentInProductionZones) {
  add_survivors(220'000, /*key_count=*/500, [&] { return draw_uniform_length(); });
  EXPECT_GT(get_fill(make_plan(9, kProductionCapacity), kProductionCapacity), 0.96);
}

TEST_F(RowPlanTest, LimitsTheRecordCountOfSmallChunks) {
  add_survivors(kMaxCodedRecordCount + 1000, /*key_count=*/5000, [] { return 4096; });
  EXPECT_EQ(make_plan(9, kProductionCapacity).survivor_count, kMaxCodedRecordCount);
}

}  // namespace
}  // namespace zonestore
