#include "simulation/tests/coded_fixture.h"

namespace zonestore::simulation {
namespace {

// One segment loses its first data member and both parity members, which is one failure more than it tolerates.
class UndecodableSegmentTest : public CodedSegmentTest {
 protected:
  UndecodableSegmentTest() {
    for (int index = 0; index < kChunkCount; ++index) put_object(make_key(index), kChunkSize);
    simulator.run_for(20s);
    members = list_coded_segments().begin()->second;
  }

  static std::string make_key(int index) { return fmt::format("key-{:02}", index); }

  void stop_members(std::initializer_list<uint32_t> member_indexes) {
    for (const uint32_t index : member_indexes) members.at(index).target->process.crash_process();
  }

  int count_readable_objects() {
    int count = 0;
    for (int index = 0; index < kChunkCount; ++index) {
      const Response response = run_task(client.get_object({kMainBucket, make_key(index)}, {}, {.timeout = 2s}));
      count += response.observation.bytes.size() == kChunkSize ? 1 : 0;
    }
    return count;
  }

  Members members;
};

TEST_F(UndecodableSegmentTest, ItsRemainingChunksGetNewCopiesOnceTheLossIsDeclared) {
  stop_members({0, 4, 5});
  simulator.run_for(40s);
  EXPECT_EQ(probe_counts["coding.rewrite_requested"], 0);
  for (const uint32_t index : {0, 4, 5})
    ASSERT_TRUE(run_task(cluster.get_admin_client().declare_lost(members.at(index).target->process.get_name())));
  simulator.run_for(40s);
  const int readable_count = count_readable_objects();
  EXPECT_GE(readable_count, kChunkCount - 6);
  EXPECT_LT(readable_count, kChunkCount);
  stop_members({1});
  simulator.run_for(10s);
  EXPECT_EQ(count_readable_objects(), readable_count);
}

TEST_F(UndecodableSegmentTest, RebuildReportsIt) {
  stop_members({0, 4, 5});
  options.ignores_missing_targets = true;
  options.target_timeout = 5s;
  lose_coordinator();
  for (const uint32_t index : {0, 4, 5}) members.at(index).target->process.crash_process();
  EXPECT_GE(expect_rebuild().undecodable_segment_count, 1);
}

}  // namespace
}  // namespace zonestore::simulation
