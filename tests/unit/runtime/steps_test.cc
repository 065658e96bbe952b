#include "runtime/steps.h"

#include <gtest/gtest.h>

#include <set>

#include "support/manual_runtime.h"

namespace zonestore {
namespace {

TEST(StepsTest, SortsAnyNumberOfElements) {
  ManualRuntime runtime;
  for (const size_t count : {0, 1, 512, 513, 5001}) {
    std::vector<uint64_t> values(count);
    std::ranges::generate(values, [&] { return runtime.generate_random() % 1000; });
    std::vector expected = values;
    std::ranges::sort(expected);
    runtime.run_task(sort_in_steps(runtime, std::span(values)));
    EXPECT_EQ(values, expected);
  }
}

TEST(StepsTest, OtherTasksRunDuringADestruction) {
  ManualRuntime runtime;
  const auto element = std::make_shared<int>();
  std::set<int64_t> element_counts;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    for (;; co_await runtime.yield()) element_counts.insert(element.use_count() - 1);
  });
  runtime.run_task(destroy_in_steps(runtime, std::vector(30, element), /*elements_per_step=*/10));
  element_counts.erase(0);
  EXPECT_EQ(element_counts, (std::set<int64_t>{10, 20, 30}));
  EXPECT_EQ(element.use_count(), 1);
}

}  // namespace
}  // namespace zonestore
