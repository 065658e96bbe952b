#include "cluster/placeable_space.h"

#include <gtest/gtest.h>

#include <map>

namespace zonestore {
namespace {

TEST(PlaceableSpaceTest, WideSegmentsCannotUseTheSurplusOfLargeDomains) {
  const std::map<int, double> sizes{{0, 30}, {1, 30}, {2, 30}, {3, 10}, {4, 10}, {5, 10}};
  EXPECT_EQ(compute_placeable_space(sizes), 40);
  EXPECT_EQ(compute_placeable_space(sizes, /*width=*/4.5), 20);
  EXPECT_EQ(compute_placeable_space(sizes, /*width=*/6), 10);
  EXPECT_EQ(compute_placeable_space(sizes, /*width=*/10), 10);
}

}  // namespace
}  // namespace zonestore
