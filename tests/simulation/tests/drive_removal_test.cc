#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

class DriveRemovalTest : public RebuildTest {
 protected:
  DriveRemovalTest() : RebuildTest({.target_count = 3, .failure_domain_count = 3, .drive_count = 2}) {}
};

TEST_F(DriveRemovalTest, IsStoredWhenTheCommandReturns) {
  append_chunks(3);
  Node& target = *cluster.get_nodes(Role::kTarget).front();
  const std::string& name = target.process.get_name();
  AdminClient& admin = cluster.get_admin_client();
  const pb::ClusterStatus status = run_task(admin.get_status()).value();
  const uint64_t drive_id =
      std::ranges::find(status.nodes(), name, &pb::ClusterStatus::Node::name)->drives(1).drive_id();
  ASSERT_TRUE(run_task(admin.drain_node(name, drive_id)));
  simulator.run_for(60s);
  ASSERT_TRUE(run_task(admin.remove_node(name, drive_id)));
  target.attached_drive_count = 1;
  lose_coordinator();
  ASSERT_EQ(get_rebuild_error(), "");
  expect_complete_trip();
}

}  // namespace
}  // namespace zonestore::simulation
