#include "controller/root_partition.h"

#include <gmock/gmock.h>

#include "protocol/cluster_version.h"
#include "protocol/keys.h"

namespace zonestore {
namespace {

using testing::ElementsAre;

pb::RangeRoot make_root(std::string_view start, std::string_view end, uint64_t epoch, uint64_t lsn) {
  pb::RangeRoot root;
  *root.mutable_interval() = *root.add_manifests()->mutable_interval() = make_interval(start, end);
  root.set_epoch(epoch);
  root.set_sequence(10 * epoch);
  root.set_checkpoint_lsn(lsn);
  root.set_committed_lsn(lsn);
  return root;
}

std::vector<std::string> format_manifest_intervals(const pb::RangeRoot& root) {
  std::vector<std::string> intervals;
  for (const auto& manifest : root.manifests()) {
    intervals.push_back(manifest.interval().start() + "-" + manifest.interval().end());
  }
  return intervals;
}

TEST(RootPartitionTest, MergeConcatenatesManifestsAndTakesMaximumOfEachCounter) {
  const std::vector parents = {make_root("", "m", 7, 100), make_root("m", "", 3, 900)};
  const pb::RangeRoot merged = derive_root(parents, make_interval("", ""), 1);
  EXPECT_THAT(format_manifest_intervals(merged), ElementsAre("-m", "m-"));
  EXPECT_EQ(merged.epoch(), 7);
  EXPECT_EQ(merged.sequence(), 70);
  EXPECT_EQ(merged.checkpoint_lsn(), 900);
  EXPECT_EQ(merged.committed_lsn(), 900);
}

TEST(RootPartitionTest, MergeTakesTheLatestClusterVersion) {
  std::vector parents = {make_root("", "c", 1, 1), make_root("c", "m", 1, 1), make_root("m", "", 1, 1)};
  EXPECT_FALSE(derive_root(parents, make_interval("", ""), 1).has_cluster_version());
  raise_cluster_version(parents[0], {.number = 2, .finalization_time_ms = 20});
  raise_cluster_version(parents[1], {.number = 2, .finalization_time_ms = 10});
  EXPECT_EQ(decode_cluster_version(derive_root(parents, make_interval("", ""), 1).cluster_version()),
            ClusterVersion(2, 20));
}

TEST(RootPartitionTest, SplitNarrowsManifestsAndDropsThoseOutsideInterval) {
  const std::vector parents = {make_root("", "m", 1, 1), make_root("m", "", 1, 1)};
  const std::vector merged = {derive_root(parents, make_interval("", ""), 1)};
  EXPECT_THAT(format_manifest_intervals(derive_root(merged, make_interval("", "c"), 2)), ElementsAre("-c"));
  EXPECT_THAT(format_manifest_intervals(derive_root(merged, make_interval("c", "t"), 3)), ElementsAre("c-m", "m-t"));
  EXPECT_THAT(format_manifest_intervals(derive_root(merged, make_interval("m", ""), 4)), ElementsAre("m-"));
}

}  // namespace
}  // namespace zonestore
