#include <gtest/gtest.h>

#include "segment/placement.h"
#include "support/segment_services_fixture.h"

namespace zonestore {
namespace {

// The data of one range on one triple of the lost target.
struct Backlog {
  std::vector<uint32_t> source_ids;
  double size = 1;
};

// Returns the speed of the whole repair, in units of one source's. Each source divides its rate among its copies.
double compute_speedup(std::vector<Backlog> backlogs) {
  constexpr double kTimeStep = 0.05;
  const auto total_size = static_cast<double>(backlogs.size());
  double time = 0;
  while (!backlogs.empty()) {
    std::map<uint32_t, int> copy_counts;
    for (const Backlog& backlog : backlogs) {
      for (const uint32_t source_id : backlog.source_ids) ++copy_counts[source_id];
    }
    for (Backlog& backlog : backlogs) {
      for (const uint32_t source_id : backlog.source_ids) backlog.size -= kTimeStep / copy_counts[source_id];
    }
    std::erase_if(backlogs, [](const Backlog& backlog) { return backlog.size <= 0; });
    time += kTimeStep;
  }
  return total_size / time;
}

class RepairSourcesTest : public testing::Test, protected SegmentServicesFixture {};

// 101 TB in 30 minutes are 56 GB/s, and a source can spare about 1 GB/s.
TEST_F(RepairSourcesTest, TargetsOfTheProductionShapeHaveEnough) {
  constexpr uint32_t kRangeCount = 2300;
  for (uint32_t index = 0; index < 320; ++index) view.add_target(index % 8, 96'000);
  placement.set_range_count(kRangeCount);
  std::map<uint32_t, std::vector<Backlog>> backlogs;
  for (uint32_t index = 0; index < kRangeCount; ++index) {
    PlacementState state{.layer_seed = runtime.generate_random()};
    ASSERT_TRUE(placement.choose_targets(state));
    for (const TargetTriple& triple : state.assigned_triples.list_triples()) {
      for (const uint32_t target_id : triple)
        std::erase(backlogs[target_id].emplace_back(std::vector(triple.begin(), triple.end())).source_ids, target_id);
    }
  }
  std::vector<double> speedups;
  for (uint32_t target_id = 1; target_id <= 320; target_id += 5)
    speedups.push_back(compute_speedup(backlogs[target_id]));
  std::ranges::sort(speedups);
  RecordProperty("median_speedup", std::to_string(speedups[speedups.size() / 2]));
  RecordProperty("min_speedup", std::to_string(speedups.front()));
  EXPECT_GE(speedups.front(), 56);
}

}  // namespace
}  // namespace zonestore
