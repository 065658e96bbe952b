
#include "cluster/coordinator_keys.h"
#include "simulation/tests/known_issue.h"
#include "simulation/tests/rebuild_fixture.h"

namespace zonestore::simulation {
namespace {

// Without one of the three targets, the drives cannot log a change of the buckets.
class TwoDomainCatalogTest : public RebuildTest {
 protected:
  TwoDomainCatalogTest() : RebuildTest({.target_count = 3, .failure_domain_count = 3}) {
    run_task(create_bucket(kTemporaryBucket));
    append_chunks(1);
    simulator.run_for(5s);
  }

  Task<Result<void>> clear_settings() {
    return cluster.call_gateway<void>([](GatewayThread thread) {
      return thread.service.update_bucket(
          kTemporaryBucket, [](pb::BucketSettings& settings) { settings.Clear(); }, nullptr);
    });
  }

  Result<uint64_t> get_settings_version(std::string name) {
    return run_task(cluster.call_gateway<uint64_t>([name](GatewayThread thread) -> Task<Result<uint64_t>> {
      ZS_CO_ASSIGN(const auto bucket, co_await thread.service.get_bucket(name));
      co_return bucket->settings_version();
    }));
  }

  Result<size_t> count_buckets() {
    return run_task(cluster.call_gateway<size_t>([](GatewayThread thread) -> Task<Result<size_t>> {
      ZS_CO_ASSIGN(const auto buckets, co_await thread.service.list_buckets());
      co_return buckets.size();
    }));
  }

  void run_until_etcd_changes() {
    const std::string definition = read_value(make_bucket_key(kTemporaryBucket));
    ASSERT_TRUE(simulator.run_until([&] { return read_value(make_bucket_key(kTemporaryBucket)) != definition; }, 1s));
  }

  void set_target_links(LinkState state) {
    for (const Node* gateway : cluster.get_nodes(Role::kGateway))
      cluster.get_network().set_link_state(gateway->process, target.process, state);
    simulator.run_for(10s);
  }

  void disconnect_target() { set_target_links(LinkState::kDropping); }

  void restart_gateways() {
    for (Node* gateway : cluster.get_nodes(Role::kGateway)) gateway->process.crash_process();
    start_nodes(cluster.get_nodes(Role::kGateway));
  }

  void expect_only_changed_settings_refused() {
    target.process.crash_process();
    for (int count = 0; count < 2; ++count) {
      expect_complete_trip();
      EXPECT_EQ(get_settings_version(kMainBucket), 0);
      EXPECT_EQ(count_buckets(), 2);
      EXPECT_TRUE(has_error(get_settings_version("absent"), ErrorCode::kNoSuchBucket));
      EXPECT_TRUE(run_task(client.get_object({kTemporaryBucket, "absent"})).has_error(ErrorCode::kNoSuchKey));
      EXPECT_FALSE(get_settings_version(kTemporaryBucket));
      restart_gateways();
    }
  }

  Node& target = *cluster.get_nodes(Role::kTarget).front();
  TaskScope scope;
};

TEST_F(TwoDomainCatalogTest, ChangesAfterTheFaultHaveNoEffect) {
  target.process.crash_process();
  simulator.run_for(3s);
  EXPECT_FALSE(run_task(clear_settings()));
  EXPECT_FALSE(run_task(client.execute_bucket_request(kTemporaryBucket, RequestKind::kDelete)).is_definite());
  EXPECT_EQ(get_settings_version(kTemporaryBucket), 0);
  EXPECT_EQ(count_buckets(), 2);
}

TEST_F(TwoDomainCatalogTest, FaultBeforeTheCatalogVersionIsLoggedStopsNoOtherRead) {
  start_task(scope, [&]() -> Task<> { co_await clear_settings(); });
  run_until_etcd_changes();
  disconnect_target();
  expect_only_changed_settings_refused();
}

TEST_F(TwoDomainCatalogTest, FaultBeforeTheDefinitionIsLoggedStopsNoOtherRead) {
  start_task(scope, [&]() -> Task<> { co_await clear_settings(); });
  run_until_etcd_changes();
  run_until_probe("bucket.recording_started", [](Process&) {});
  disconnect_target();
  expect_only_changed_settings_refused();
}

TEST_F(TwoDomainCatalogTest, RemovalThatARebuildCouldUndoIsNotVisible) {
  start_task(scope,
             [&]() -> Task<> { co_await client.execute_bucket_request(kTemporaryBucket, RequestKind::kDelete); });
  run_until_etcd_changes();
  disconnect_target();
  target.process.crash_process();
  for (int count = 0; count < 2; ++count) {
    expect_complete_trip();
    EXPECT_EQ(get_settings_version(kMainBucket), 0);
    EXPECT_FALSE(count_buckets());
    EXPECT_FALSE(has_error(get_settings_version(kTemporaryBucket), ErrorCode::kNoSuchBucket));
    restart_gateways();
  }
}

using CatalogKnownIssueTest = TwoDomainCatalogTest;

TEST_F(CatalogKnownIssueTest, InterruptedChangeStopsReadsOfTheSettings) {
  start_task(scope, [&]() -> Task<> { co_await clear_settings(); });
  run_until_etcd_changes();
  disconnect_target();
  const Result<uint64_t> version = get_settings_version(kTemporaryBucket);
  EXPECT_KNOWN_ISSUE("bugs/refused-bucket-change-stops-reads.md", EXPECT_TRUE(version) << version.error().message,
                     "the bucket is not yet recorded on the drives");
  set_target_links(LinkState::kConnected);
  EXPECT_TRUE(get_settings_version(kTemporaryBucket));
}

TEST_F(CatalogKnownIssueTest, InterruptedRemovalStopsListBuckets) {
  start_task(scope,
             [&]() -> Task<> { co_await client.execute_bucket_request(kTemporaryBucket, RequestKind::kDelete); });
  run_until_etcd_changes();
  disconnect_target();
  const Result<size_t> bucket_count = count_buckets();
  EXPECT_KNOWN_ISSUE("bugs/refused-bucket-change-stops-reads.md",
                     EXPECT_TRUE(bucket_count) << bucket_count.error().message,
                     "cannot confirm that etcd has the current buckets");
  set_target_links(LinkState::kConnected);
  EXPECT_TRUE(count_buckets());
}

}  // namespace
}  // namespace zonestore::simulation
