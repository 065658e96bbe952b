#include "cluster/admin_client.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

using StatusFiguresTest = ScenarioTest;

TEST_F(StatusFiguresTest, FailuresNeitherRaiseFillNorChangeObjectCount) {
  constexpr uint64_t kObjectCount = 200;
  for (uint64_t index = 0; index < kObjectCount; ++index) put_object(std::to_string(index), kChunkSize);
  simulator.run_for(10s);
  const auto get_status = [&] { return run_task(cluster.get_admin_client().get_status()).value(); };
  const double fill = get_status().fill();
  ASSERT_GT(fill, 0);
  // The other targets really are fuller than the cluster was if the crashed one has fewer replicas than the mean.
  Node* target = locate_first_segment({kMainBucket, "0"}).front();
  double other_replica_count = 0;
  for (uint64_t index = 0; index < kObjectCount; ++index) {
    for (const Node* holder : locate_first_segment({kMainBucket, std::to_string(index)}))
      other_replica_count += holder == target ? 0 : 1;
  }
  const auto target_count = static_cast<double>(cluster.get_nodes(Role::kTarget).size());
  const double others_ratio = (other_replica_count / (target_count - 1)) / (3 * kObjectCount / target_count);
  for (Node* node : {&get_gateway(/*is_owner=*/true), target}) {
    const double expected_fill = node == target ? fill * std::max(1.0, others_ratio) : fill;
    node->process.crash_process();
    for (int sample_index = 0; sample_index < 1000; ++sample_index) {
      simulator.run_for(5ms);
      const pb::ClusterStatus status = get_status();
      uint64_t object_count = 0;
      for (const pb::ClusterStatus::Range& range : status.ranges()) object_count += range.object_count();
      ASSERT_EQ(object_count, kObjectCount);
      ASSERT_LT(status.fill(), 1.02 * expected_fill);
    }
  }
  EXPECT_NEAR(get_status().fill(), fill * others_ratio, 0.001 * fill);
}

}  // namespace
}  // namespace zonestore::simulation
