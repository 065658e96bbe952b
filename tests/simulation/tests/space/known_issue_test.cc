// Expected failures. Each test fails once its bug is fixed; then remove its EXPECT_KNOWN_ISSUE and move it.

#include <ranges>

#include "format/zone_header.h"
#include "simulation/tests/high_fill_fixture.h"
#include "simulation/tests/known_issue.h"
#include "simulation/tests/scenario_fixture.h"

namespace zonestore::simulation {
namespace {

// Every segment needs all three targets.
class ThreeDomainKnownIssueTest : public ScenarioTest {
 protected:
  ThreeDomainKnownIssueTest() : ScenarioTest({.target_count = 3, .failure_domain_count = 3}) {}

  // Returns the error of the last attempt, or an empty string if an attempt within kMaxWait has a definite outcome.
  std::string retry_request(const ObjectName& name, RequestKind kind) {
    for (const Duration deadline = simulator.get_time() + kMaxWait;; simulator.run_for(100ms)) {
      const Response response = run_task(client.execute_request(name, {.kind = kind}));
      if (response.is_definite()) return "";
      if (simulator.get_time() >= deadline) return response.error.value_or(Error()).message;
    }
  }

  std::string describe_problems() {
    const pb::ClusterStatus status = run_task(cluster.get_admin_client().get_status()).value();
    std::string problems;
    for (const auto& problem : status.problems()) problems += problem.code() + ": " + problem.description() + '\n';
    return problems;
  }

  std::vector<ObjectName> fill_cluster() {
    for (std::vector<ObjectName> names;;) {
      const ObjectName name{kMainBucket, std::to_string(simulator.get_random().draw_bits())};
      const Request put{.kind = RequestKind::kPut, .body = make_body(client.allocate_id(), 8000)};
      if (run_task(client.execute_request(name, put)).has_error(ErrorCode::kNoSpace)) return names;
      names.push_back(name);
    }
  }

  Node& target = *cluster.get_nodes(Role::kTarget).front();
};

TEST_F(ThreeDomainKnownIssueTest, FailoverWithTwoDomainsStopsReadsOfTheLastWrite) {
  append_chunks(1);
  Node& owner = get_gateway(/*is_owner=*/true);
  owner.process.crash_process();
  owner.process.start_process();
  target.process.crash_process();
  const std::string read_error = retry_request(trip, RequestKind::kRead);
  EXPECT_KNOWN_ISSUE("bugs/failover-needs-three-domains.md", EXPECT_EQ(read_error, ""),
                     "the key's last write still needs three copies");
  target.process.start_process();
  expect_complete_trip();
}

TEST_F(ThreeDomainKnownIssueTest, FaultsWhileTheLogHoldsTheLastZoneStopDeletes) {
  const std::vector<ObjectName> names = fill_cluster();
  simulator.run_for(5s);
  disable_empty_zones(target, /*kept_count=*/1);
  // A running target would still grant the offline zones, and GC could take the last one before the log.
  target.process.crash_process();
  target.process.start_process();
  simulator.run_for(5s);
  bool holds_last_zone = false;
  simulator.on_probe = [&](Process&, std::string_view name) { holds_last_zone |= name == "log.last_zone_borrowed"; };
  TaskScope scope;
  start_task(scope, [&]() -> Task<> {
    for (size_t index = 1; index < names.size() && !holds_last_zone; index += 2)
      co_await client.execute_request(names[index], {.kind = RequestKind::kDelete});
  });
  run_task(scope.join_tasks());
  simulator.on_probe = nullptr;
  ASSERT_TRUE(holds_last_zone);
  for (Node* gateway : cluster.get_nodes(Role::kGateway)) {
    gateway->process.crash_process();
    gateway->process.start_process();
  }
  Node& wiped_target = *cluster.get_nodes(Role::kTarget).back();
  destroy_target(wiped_target);
  wiped_target.process.start_process();
  EXPECT_EQ(retry_request(names.front(), RequestKind::kRead), "");
  const std::string delete_error = retry_request(names.front(), RequestKind::kDelete);
  // An owner cannot refuse a delete that is in its log already, so only the status then has the reason.
  const bool is_in_log = delete_error.contains("no reply");
  const std::string reason = is_in_log ? describe_problems() : delete_error;
  // Either the recovery or, after it, the log lacks a zone.
  const bool is_log_stalled = is_in_log || delete_error.contains("log is stalled");
  const char* expected_reason = is_log_stalled ? "have free zones" : "has free_zone_count=0";
  EXPECT_KNOWN_ISSUE("bugs/offline-zones-stop-deletes.md", EXPECT_EQ(delete_error, "") << reason, expected_reason);
}

TEST_F(ThreeDomainKnownIssueTest, OfflineZonesStopDeletesOnAFullCluster) {
  std::vector<ObjectName> names = fill_cluster();
  simulator.run_for(5s);
  disable_empty_zones(target, /*kept_count=*/0);
  // In key order, the deletes empty no segment until the end.
  std::ranges::sort(names, {}, &ObjectName::key);
  const auto is_deleted = [&](const ObjectName& name) { return retry_request(name, RequestKind::kDelete).empty(); };
  const bool are_all_deleted = std::ranges::all_of(names, is_deleted);
  const pb::ClusterStatus status = run_task(cluster.get_admin_client().get_status()).value();
  EXPECT_THAT(status.problems(),
              testing::Contains(testing::Property(&pb::ClusterStatus::Problem::remedy,
                                                  testing::HasSubstr("Add drives until three failure domains"))));
  EXPECT_KNOWN_ISSUE("bugs/offline-zones-stop-deletes.md", EXPECT_TRUE(are_all_deleted) << describe_problems(),
                     "fewer than three responsive failure domains have free zones");
}

// All but 16 empty zones of the first target go offline while it runs.
class OfflineEmptyZonesKnownIssueTest : public ScenarioTest {
 protected:
  OfflineEmptyZonesKnownIssueTest() : ScenarioTest({.target_count = 4, .failure_domain_count = 4}) {
    append_chunks(1);
    simulator.run_for(60s);
    disable_empty_zones(*targets[0], /*kept_count=*/16);
  }

  // Returns the error of the last attempt, or an empty string if an attempt within kMaxWait succeeds.
  std::string overwrite_object() {
    for (const Duration deadline = simulator.get_time() + kMaxWait;; simulator.run_for(100ms)) {
      const uint64_t id = client.allocate_id();
      const Request put{.kind = RequestKind::kPut, .writer_id = id, .body = make_body(id, kChunkSize)};
      const Response response = run_task(client.execute_request({kMainBucket, "object"}, put));
      if (!response.error) return "";
      if (simulator.get_time() >= deadline) return response.error->message;
    }
  }

  static bool has_open_checkpoint_zone(const Node* target) {
    const SimulatedMedia& drive = target->drives.front();
    return std::ranges::any_of(std::views::iota(0U, drive.get_zone_table().get_geometry().zone_count), [&](ZoneId id) {
      if (!drive.get_zone_table().get_zone_info(id).is_active()) return false;
      const Result<pb::ZoneHeader> header = decode_zone_header(drive.read_durable_bytes(id).view());
      return header && header->replica().kind() == pb::SEGMENT_KIND_CHECKPOINT;
    });
  }

  // When the first target has no empty zone left, crashes another that holds the open checkpoint segment.
  // Returns the first error of overwrite_object().
  std::string overwrite_during_crash() {
    const ZoneTable& zones = targets[0]->drives.front().get_zone_table();
    const auto is_empty = [&](ZoneId zone_id) { return zones.get_zone_info(zone_id).state == ZoneState::kEmpty; };
    constexpr int kPutCount = 150;
    for (int index = 0; index < kPutCount; ++index) {
      if (std::ranges::none_of(std::views::iota(0U, zones.get_geometry().zone_count), is_empty)) break;
      EXPECT_EQ(overwrite_object(), "");
    }
    crashed_target = *std::find_if(targets.begin() + 1, targets.end() - 1, has_open_checkpoint_zone);
    crashed_target->process.crash_process();
    std::string error;
    for (int index = 0; index < kPutCount && error.empty(); ++index) error = overwrite_object();
    return error;
  }

  std::vector<Node*> targets = cluster.get_nodes(Role::kTarget);
  Node* crashed_target = nullptr;
};

TEST_F(OfflineEmptyZonesKnownIssueTest, WritesStopOnANearlyEmptyClusterUntilATargetReturns) {
  overwrite_during_crash();
  simulator.run_for(1min);
  const std::string error = overwrite_object();
  // Either the recovery or, after it, the log lacks a zone.
  const char* expected_reason = error.contains("failing over") ? "target0 has free_zone_count=0" : "have free zones";
  EXPECT_KNOWN_ISSUE("bugs/offline-zones-count-as-free.md", EXPECT_EQ(error, ""), expected_reason);
  expect_complete_trip();
  crashed_target->process.start_process();
  EXPECT_EQ(overwrite_object(), "");
}

TEST_F(OfflineEmptyZonesKnownIssueTest, WritesContinueIfARestartHasDetectedTheZones) {
  targets[0]->process.crash_process();
  targets[0]->process.start_process();
  simulator.run_for(5s);
  EXPECT_EQ(overwrite_during_crash(), "");
}

class LoadKnownIssueTest : public HighFillTest {
 protected:
  using HighFillTest::HighFillTest;

  void TearDown() override { EXPECT_EQ(simulator.get_violation().value_or(""), ""); }

  // Ends the load at the first excessive wait.
  void expect_excessive_wait(Duration duration, Duration put_interval) {
    TaskScope load;
    Process& process = cluster.get_client_process();
    process.deliver_input([&] { load.spawn(overwrite_objects(duration, put_interval)); });
    simulator.run_until([&] { return longest_wait > kMaxWait || load.empty(); }, 2 * duration);
    process.deliver_input([&] { load.cancel_tasks(); });
    EXPECT_KNOWN_ISSUE("bugs/long-waits-at-high-fill.md", EXPECT_LE(to_seconds(longest_wait), to_seconds(kMaxWait)),
                       "longest_wait");
  }
};

// Eight targets at 85%.
class HighFillKnownIssueTest : public LoadKnownIssueTest {
 protected:
  static constexpr Duration kPutInterval = 3300us;

  HighFillKnownIssueTest()
      : LoadKnownIssueTest(make_small_config(/*target_count=*/8, {.zone_count = 256, .zone_capacity_bytes = 512 << 10},
                                             /*gateway_count=*/2)) {
    run_task(fill_cluster(0.795));
    expect_fill_within_promise();
    expect_prompt_writes(3s, kPutInterval);
  }
};

// The clients repeat the writes of the outage.
TEST_F(HighFillKnownIssueTest, WritesWaitOverTenSecondsAfterAPowerLoss) {
  constexpr Duration kOutageDuration = 20s;
  for (Node& node : cluster.get_nodes()) cluster.cut_power(node);
  simulator.run_for(kOutageDuration);
  for (Node& node : cluster.get_nodes()) node.process.start_process();
  TaskScope backlog;
  cluster.get_client_process().deliver_input([&] {
    for (Duration time{}; time < kOutageDuration; time += kPutInterval)
      backlog.spawn(
          put_object(make_small_key(simulator.get_random().draw_integer(0, object_count - 1)), kSmallObjectSize));
  });
  expect_excessive_wait(20s, kPutInterval);
  cluster.get_client_process().deliver_input([&] { backlog.cancel_tasks(); });
}

// Twelve targets at 85%. Their 24 zones without live data hardly exceed their reserves.
class SmallTargetsKnownIssueTest : public LoadKnownIssueTest {
 protected:
  static constexpr Duration kPutInterval = 10ms;

  SmallTargetsKnownIssueTest()
      : LoadKnownIssueTest(make_small_config(/*target_count=*/12, {.zone_count = 160, .zone_capacity_bytes = 512 << 10},
                                             /*gateway_count=*/6)) {
    run_task(fill_cluster(0.795));
    expect_fill_within_promise();
    run_task(overwrite_objects(10s, kPutInterval));
    EXPECT_LE(to_seconds(longest_wait), to_seconds(kMaxWait / 2));
  }
};

TEST_F(SmallTargetsKnownIssueTest, WritesWaitOverTenSecondsWhileTwoTargetsAreDown) {
  for (const size_t index : {0, 1}) cluster.cut_power(*cluster.get_nodes(Role::kTarget)[index]);
  expect_excessive_wait(30s, kPutInterval);
}

}  // namespace
}  // namespace zonestore::simulation
