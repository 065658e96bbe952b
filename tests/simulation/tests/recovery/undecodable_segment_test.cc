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

  // The other coded segment may have members on the same targets. Each data member has three chunks.
  int count_lost_chunks(const std::set<Node*>& lost_targets) {
    int count = 0;
    for (const auto& [segment_id, segment_members] : list_coded_segments()) {
      std::vector<uint32_t> lost_indexes;
      for (const auto& [index, member] : segment_members) {
        if (lost_targets.contains(member.target)) lost_indexes.push_back(index);
      }
      if (lost_indexes.size() <= kPolicy.parity_count) continue;
      for (const uint32_t index : lost_indexes) count += index < kPolicy.data_count ? 3 : 0;
    }
    return count;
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
  const int lost_count = count_lost_chunks({members.at(0).target, members.at(4).target, members.at(5).target});
  stop_members({0, 4, 5});
  simulator.run_for(40s);
  EXPECT_EQ(probe_counts["coding.rewrite_requested"], 0);
  for (const uint32_t index : {0, 4, 5})
    ASSERT_TRUE(run_task(cluster.get_admin_client().declare_lost(members.at(index).target->process.get_name())));
  simulator.run_for(40s);
  const int readable_count = count_readable_objects();
  EXPECT_EQ(readable_count, kChunkCount - lost_count);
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
