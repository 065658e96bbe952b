#include "simulation/tests/known_issue.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

using testing::Contains;
using testing::Not;

constexpr Duration kGracePeriod = 20s;

// One target of the trip runs, at least at times, but its replicas cannot be relied on.
class MissingCopiesTest : public ScenarioTest {
 protected:
  explicit MissingCopiesTest(size_t target_count = 6)
      : ScenarioTest({.target_count = target_count, .controller{.restart_grace_period = kGracePeriod}}) {
    append_chunks(10);
    simulator.run_for(5s);
    holders = locate_trip();
  }

  pb::ClusterStatus fetch_status() { return run_task(cluster.get_admin_client().get_status()).value(); }

  std::string fetch_faulty_target_state() {
    const pb::ClusterStatus status = fetch_status();
    return std::ranges::find(status.nodes(), holders[0]->process.get_name(), &pb::ClusterStatus::Node::name)->state();
  }

  void set_links(Role peer_role, LinkState state) {
    for (const Node* peer : cluster.get_nodes(peer_role)) {
      cluster.get_network().set_link_state(holders[0]->process, peer->process, state);
      cluster.get_network().set_link_state(peer->process, holders[0]->process, state);
    }
  }

  // The requests make the gateways test their links.
  void run_with_requests(Duration duration) {
    for (const Duration end_time = simulator.get_time() + duration; simulator.get_time() < end_time;) {
      std::ignore = run_task(client.get_object(trip, {}, {.timeout = 1s}));
      simulator.run_for(500ms);
    }
  }

  // The faulty target still has its fault, so only a repair can have left a usable copy.
  void expect_trip_to_survive_two_more_losses() {
    EXPECT_THAT(locate_trip(), testing::AllOf(testing::SizeIs(3), Not(Contains(holders[0]))));
    EXPECT_EQ(fetch_status().under_replicated_segments(), 0);
    for (Node* target : holders) target->process.crash_process();
    expect_complete_trip();
  }

  std::vector<Node*> holders;
};

TEST_F(MissingCopiesTest, EmptyTargetThatCannotRegisterIsRepairedLikeADeadOne) {
  set_links(Role::kController, LinkState::kDropping);
  simulator.run_for(3s);
  destroy_target(*holders[0]);
  holders[0]->process.start_process();
  simulator.run_for(4s);
  EXPECT_EQ(fetch_faulty_target_state(), "down");
  EXPECT_GT(fetch_status().under_replicated_segments(), 0);
  simulator.run_for(kGracePeriod + 5s);
  expect_trip_to_survive_two_more_losses();
}

TEST_F(MissingCopiesTest, UnheardTargetIsRepairedAndServesAgainOnceItIsHeard) {
  set_links(Role::kController, LinkState::kDropping);
  simulator.run_for(12s);
  EXPECT_EQ(fetch_faulty_target_state(), "unreachable");
  EXPECT_GT(fetch_status().under_replicated_segments(), 0);
  simulator.run_for(kGracePeriod + 5s);
  EXPECT_EQ(fetch_faulty_target_state(), "lost");
  EXPECT_THAT(locate_trip(), testing::AllOf(testing::SizeIs(3), Not(Contains(holders[0]))));
  set_links(Role::kController, LinkState::kConnected);
  simulator.run_for(10s);
  EXPECT_EQ(fetch_status().health(), "ok");
}

TEST_F(MissingCopiesTest, TargetThatNoControllerHasHeardInItsTermIsRepaired) {
  set_links(Role::kController, LinkState::kDropping);
  Process& controller = cluster.get_nodes(Role::kController).front()->process;
  controller.crash_process();
  controller.start_process();
  simulator.run_for(kGracePeriod + 20s);
  expect_trip_to_survive_two_more_losses();
}

TEST_F(MissingCopiesTest, UnreachableTargetIsRepaired) {
  set_links(Role::kGateway, LinkState::kDropping);
  run_with_requests(10s);
  EXPECT_EQ(fetch_faulty_target_state(), "unreachable");
  EXPECT_GT(fetch_status().under_replicated_segments(), 0);
  run_with_requests(kGracePeriod);
  expect_trip_to_survive_two_more_losses();
}

TEST_F(MissingCopiesTest, DriveThatFailsEveryReadIsReported) {
  for (SimulatedMedia& drive : holders[0]->drives) drive.get_faults().read_failure_probability = 1;
  run_with_requests(kGracePeriod + 10s);
  const auto is_failed_drive = testing::Property(&pb::ClusterStatus::Problem::code, "drive_failed");
  EXPECT_KNOWN_ISSUE("unreadable-drive-gets-repairs.md",
                     EXPECT_THAT(fetch_status().problems(), Contains(is_failed_drive)), "drive_failed");
}

TEST_F(MissingCopiesTest, CrashLoopDoesNotRestartTheGracePeriod) {
  for (int count = 0; count < 5; ++count) {
    holders[0]->process.crash_process();
    simulator.run_for(kGracePeriod / 2);
    holders[0]->process.start_process();
    simulator.run_for(1s);
  }
  expect_trip_to_survive_two_more_losses();
}

TEST_F(MissingCopiesTest, TimeInServiceRestoresTheGracePeriod) {
  simulator.on_probe = [](Process&, std::string_view name) { EXPECT_NE(name, "repair.committed"); };
  for (int count = 0; count < 3; ++count) {
    holders[0]->process.crash_process();
    simulator.run_for(kGracePeriod * 3 / 4);
    EXPECT_EQ(fetch_faulty_target_state(), "down");
    holders[0]->process.start_process();
    simulator.run_for(kGracePeriod);
  }
}

class ThreeTargetMissingCopiesTest : public MissingCopiesTest {
 protected:
  ThreeTargetMissingCopiesTest() : MissingCopiesTest(/*target_count=*/3) {}
};

TEST_F(ThreeTargetMissingCopiesTest, UnheardTargetStaysInServiceBecauseWritesNeedIt) {
  set_links(Role::kController, LinkState::kDropping);
  simulator.run_for(3 * kGracePeriod);
  append_chunks(10);
  expect_complete_trip();
}

class FourTargetMissingCopiesTest : public MissingCopiesTest {
 protected:
  FourTargetMissingCopiesTest() : MissingCopiesTest(/*target_count=*/4) {}
};

TEST_F(FourTargetMissingCopiesTest, UnheardTargetReturnsToServiceWhenWritesNeedIt) {
  set_links(Role::kController, LinkState::kDropping);
  simulator.run_for(3 * kGracePeriod);
  EXPECT_EQ(fetch_faulty_target_state(), "lost");
  holders[1]->process.crash_process();
  simulator.run_for(5s);
  append_chunks(10);
  expect_complete_trip();
}

// Targets that the controller cannot reach, while all other nodes reach them.
class UnheardTargetsTest : public ScenarioTest {
 protected:
  // More than one target holds, and less than two hold.
  static constexpr int kLargeChunkCount = 300;

  // The last failure domain has one target, and the others have two.
  UnheardTargetsTest()
      : ScenarioTest(
            {.target_count = 7, .failure_domain_count = 4, .controller{.restart_grace_period = kGracePeriod}}) {
    append_chunks(10);
    simulator.run_for(5s);
  }

  pb::ClusterStatus fetch_status() { return run_task(cluster.get_admin_client().get_status()).value(); }

  int64_t count_lost_targets() {
    return std::ranges::count(fetch_status().nodes(), "lost", &pb::ClusterStatus::Node::state);
  }

  void cut_controller_links(const std::vector<Node*>& targets) {
    for (const Node* target : targets) {
      cluster.get_network().set_link_state(target->process, controller, LinkState::kDropping);
      cluster.get_network().set_link_state(controller, target->process, LinkState::kDropping);
    }
  }

  // The small failure domain is then one of three that the controller hears.
  void cut_links_of_large_domain() {
    const std::vector<Node*> targets = cluster.get_nodes(Role::kTarget);
    ASSERT_EQ(targets[0]->failure_domain, targets[4]->failure_domain);
    cut_controller_links({targets[0], targets[4]});
  }

  void restart_controller() {
    controller.crash_process();
    controller.start_process();
  }

  void expect_successful_appends(int count) {
    const uint64_t expected_size = trip_size + (count * kChunkSize);
    while (trip_size < expected_size && append_chunk().outcome == Outcome::kSucceeded) simulator.run_for(50ms);
    EXPECT_EQ(trip_size, expected_size) << "an append failed";
  }

  Process& controller = cluster.get_nodes(Role::kController).front()->process;
};

TEST_F(UnheardTargetsTest, StayInServiceIfTheHeardTargetsCannotStoreTheData) {
  expect_successful_appends(kLargeChunkCount);
  cut_links_of_large_domain();
  simulator.run_for(3 * kGracePeriod);
  EXPECT_EQ(count_lost_targets(), 0);
  expect_successful_appends(30);
  restart_controller();
  simulator.run_for(3 * kGracePeriod);
  expect_successful_appends(30);
}

TEST_F(UnheardTargetsTest, ReturnToServiceWhenAHeardDomainIsFull) {
  cut_links_of_large_domain();
  simulator.run_for(3 * kGracePeriod);
  EXPECT_EQ(count_lost_targets(), 2);
  expect_successful_appends(kLargeChunkCount);
  EXPECT_EQ(count_lost_targets(), 0);
  expect_complete_trip();

  ASSERT_EQ(run_task(client.execute_request(trip, {.kind = RequestKind::kDelete})).outcome, Outcome::kSucceeded);
  simulator.run_for(4 * kGracePeriod);
  EXPECT_EQ(count_lost_targets(), 2);
}

TEST_F(UnheardTargetsTest, ReturnToServiceWithoutAReportInTheCurrentTerm) {
  cut_links_of_large_domain();
  restart_controller();
  simulator.run_for(3 * kGracePeriod);
  EXPECT_KNOWN_ISSUE("bugs/unheard-target-stops-writes-beside-full-domain.md",
                     expect_successful_appends(kLargeChunkCount), "an append failed");
}

TEST_F(UnheardTargetsTest, SegmentWithOnlyUnheardReplicasIsReadableAndRepaired) {
  const std::vector<Node*> holders = locate_trip();
  cut_controller_links(holders);
  for (const Duration end_time = simulator.get_time() + 6 * kGracePeriod; simulator.get_time() < end_time;) {
    simulator.run_for(200ms);
    const pb::ClusterStatus status = fetch_status();
    ASSERT_EQ(status.unreadable_segments(), 0);
    ASSERT_NE(status.health(), "unavailable");
  }
  for (Node* target : holders) target->process.crash_process();
  expect_complete_trip();
}

TEST_F(UnheardTargetsTest, SegmentIsReadableWithoutAReportInTheCurrentTerm) {
  cut_controller_links(locate_trip());
  restart_controller();
  simulator.run_for(3 * kGracePeriod);
  expect_complete_trip();
  EXPECT_KNOWN_ISSUE("bugs/unheard-targets-count-as-unreadable.md", EXPECT_EQ(fetch_status().unreadable_segments(), 0),
                     "unreadable_segments");
}

TEST_F(UnheardTargetsTest, DoNotHideUnreadableSegments) {
  const std::vector<Node*> holders = locate_trip();
  const std::vector<Node*> targets = cluster.get_nodes(Role::kTarget);
  cut_controller_links(
      {*std::ranges::find_if(targets, [&](const Node* target) { return std::ranges::count(holders, target) == 0; })});
  simulator.run_for(2 * kGracePeriod);
  for (Node* target : holders) target->process.crash_process();
  simulator.run_for(10s);
  EXPECT_GT(fetch_status().unreadable_segments(), 0);
  for (Node* target : holders) target->process.start_process();
  expect_complete_trip();
}

}  // namespace
}  // namespace zonestore::simulation
