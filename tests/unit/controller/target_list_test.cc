#include "cluster/target_list.h"

#include "cluster/coordinator_keys.h"
#include "protocol/target_methods.h"
#include "unit/controller/controller_fixture.h"

namespace zonestore {
namespace {

class TargetListTest : public ControllerFixture {
 protected:
  void deliver_only_to(std::set<std::string> names) {
    network_.select_fault = [names = std::move(names)](const std::string&, const std::string& receiver,
                                                       uint16_t method_id) {
      return method_id == kStoreTargetList.id && !names.contains(receiver) ? Fault::kDropRequest : Fault::kNone;
    };
  }

  pb::TargetListRecord read_list_record() {
    pb::TargetListRecord record;
    EXPECT_TRUE(record.ParseFromString(runtime_.run_task(coordinator_.read_key(kTargetListKey)).value().value));
    return record;
  }

  bool wait_until_joined(const std::string& name, Duration timeout = 5s) {
    return wait_until([&] { return get_view().get_replica_state(make_replica(name)) == ReplicaState::kHealthy; },
                      timeout);
  }
};

TEST_F(TargetListTest, TargetJoinsOnceThreeDomainsListIt) {
  start_cluster({});
  deliver_only_to({"target-0", "target-1"});
  start_target("added", "added");
  EXPECT_FALSE(wait_until_joined("added"));
  EXPECT_EQ(get_node_state("added"), "joining");
  deliver_only_to({"target-2"});
  EXPECT_TRUE(wait_until_joined("added"));
}

TEST_F(TargetListTest, ReplacementJoinsOnceTheLastSurvivorListsIt) {
  start_cluster({.target_count = 3});
  kill_node("target-0");
  kill_node("target-1");
  start_target("added", "added");
  EXPECT_TRUE(wait_until_joined("added"));
}

TEST_F(TargetListTest, ControllerThatCannotDeliverTheListResigns) {
  start_cluster({.target_count = 3, .controller_count = 3});
  network_.select_fault = [controller = get_active_controller()](const std::string& sender, const std::string& receiver,
                                                                 uint16_t) {
    return sender == controller && receiver == "target-0" ? Fault::kDropRequest : Fault::kNone;
  };
  kill_node("target-2");
  start_target("added", "added");
  EXPECT_TRUE(wait_until_joined("added", 15s));
}

TEST_F(TargetListTest, ReplacementJoinsWhileNoOtherNodeConnectsToARunningTarget) {
  start_cluster({.target_count = 3, .controller_count = 3});
  network_.select_fault = [](const std::string& sender, const std::string& receiver, uint16_t) {
    return sender != receiver && receiver == "target-0" ? Fault::kDropRequest : Fault::kNone;
  };
  bool is_halted = true;
  uint64_t stored_version = 0;
  targets_.at("target-0")
      ->get_dispatcher()
      .register_handler(kStoreTargetList,
                        [&](const pb::StoreTargetListRequest& request) -> Result<pb::StoreTargetListResponse> {
                          if (is_halted) return make_error(ErrorCode::kUnavailable, "the cluster is halted");
                          stored_version = request.list().version();
                          return {};
                        });
  kill_node("target-2");
  start_target("added", "added");
  EXPECT_FALSE(wait_until_joined("added", 30s));
  is_halted = false;
  EXPECT_TRUE(wait_until_joined("added", 10s));
  EXPECT_EQ(stored_version, read_list_record().list().version());
}

TEST_F(TargetListTest, FirstListOmitsATargetThatStartsWithTheController) {
  start_cluster({.gateway_count = 1});
  kill_node("gateway-0");
  kill_node("controller-0");
  // The etcd of 0.2.0 has no list.
  ASSERT_TRUE(runtime_.run_task(coordinator_.commit_transaction({.writes = {{.key = kTargetListKey}}})));
  start_controller("controller-0");
  start_target("spare", "spare");
  runtime_.run_for(10s);
  EXPECT_EQ(read_list_record().list().target_ids_size(), shape_.target_count);
  EXPECT_EQ(get_node_state("spare"), "joining");
}

// A controller of 0.2.0 lets an unlisted target store replicas.
TEST_F(TargetListTest, ReplicasOfAnUnlistedTargetAreLostOnceItsDrivesFail) {
  start_cluster({});
  deliver_only_to({});
  start_target("added", "added");
  ASSERT_FALSE(wait_until_joined("added"));
  const pb::Replica replica = make_replica("added");
  for (pb::DriveReport& drive : *targets_.at("added")->report.mutable_drives()) drive.set_state(pb::DRIVE_STATE_FAILED);
  runtime_.run_for(2s);
  EXPECT_EQ(get_view().get_replica_state(replica), ReplicaState::kLost);
  EXPECT_EQ(get_node_state("added"), "joining");
}

TEST_F(TargetListTest, TargetsThatStartTogetherShareVersions) {
  start_cluster({.target_count = 320});
  for (int index = 320; index < 1000; ++index) {
    start_target(fmt::format("target-{}", index), fmt::format("rack-{}", index % 10));
    runtime_.run_for(2ms);
  }
  ASSERT_TRUE(wait_until_joined("target-999"));
  const pb::TargetListRecord record = read_list_record();
  EXPECT_EQ(record.list().target_ids_size(), 1000);
  EXPECT_LT(record.list().version(), 15);
  EXPECT_LT(record.list().ByteSizeLong(), 16 << 10);
  RecordProperty("version", std::to_string(record.list().version()));
  RecordProperty("list_bytes", std::to_string(record.list().ByteSizeLong()));
  TargetNames names;
  add_listed_targets(names, record.list());
  EXPECT_EQ(names.size(), 1000);
}

}  // namespace
}  // namespace zonestore
